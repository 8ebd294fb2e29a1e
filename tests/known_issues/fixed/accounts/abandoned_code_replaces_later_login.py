"""Never late: a login that its client gave up on does not replace that device's later, acknowledged login.

An app exchanges its code at a paused worker, and hangs up after 3 s. It authorises again, as the same device, at a second
worker. The first resumes. The tokens that the app holds must still work.
"""

from ops import run
from promises.client import Device
from sign_on_kit import authorize, cluster, exchange, held_at_paused_worker


async def main() -> list[str]:
    async with cluster() as (site, url):
        ann = await site.user("ann")
        async with held_at_paused_worker(site, "token", await authorize(site, url, "ann", "PHONE")):
            tokens = await exchange(site, url, await authorize(site, url, "ann", "PHONE"))
            phone = Device(site.session, url, ann.user, "PHONE", tokens["access_token"])
            await phone.must("GET", "/account/whoami")
        got = await phone.call("GET", "/account/whoami")
        assert got.status in (200, 401), got
        return [f"the later login's token gets {got}"] * (got.status != 200)


run(main)
