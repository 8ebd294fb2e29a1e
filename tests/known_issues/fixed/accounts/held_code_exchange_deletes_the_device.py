"""Never late: a write to a device that lay unread for 2 s at a hung worker is refused, even over a connection that seems open.

An app exchanges its code at a paused worker. After 3 s it repeats the request at a second worker, and the end of the first
connection never arrives. It gets tokens, and is sent a to-device message. The first worker resumes. The device must stay.
"""

from ops import mail, run
from promises.client import Device
from sign_on_kit import authorize, cluster, exchange, held_at_paused_worker


async def main() -> list[str]:
    async with cluster() as (site, url):
        ann = await site.user("ann")
        form = await authorize(site, url, "ann", "PHONE")
        async with held_at_paused_worker(site, "token", form, hangs_up=False):
            phone = Device(site.session, url, ann.user, "PHONE", (await exchange(site, url, form))["access_token"])
            await phone.must("GET", "/account/whoami")
            await mail(ann, phone, "a room key")
        got, listed = await phone.call("GET", "/account/whoami"), await ann.call("GET", "/devices/PHONE")
        assert got.status in (200, 401), got
        return [f"the token gets {got.status}, and GET /devices/PHONE {listed.status}"] * (got.status != 200)


run(main)
