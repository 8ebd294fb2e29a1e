"""Neither a bridge whose namespace holds everyone, nor an admin, can act as the sender of notices.

With `--control` they act as an ordinary user, which must work.
"""

from forkcheck.common import escape
from ops import CONTROL, run, sites
from promises.client import PASSWORD
from warden_kit import Bridge, log_in, new_admin, try_api


async def main() -> list[str]:
    async with sites() as (site,), Bridge() as mock:
        await site.launch("node-1")
        admin, ann = await new_admin(site), await site.user("ann")
        bridge = await mock.add(site, {"namespaces": {"users": [{"regex": "@.*", "exclusive": False}]}})
        await site.must("notice", "--to", "ann", "a real notice")
        [room] = (await ann.must("GET", "/joined_rooms"))["joined_rooms"]
        room = await ann.create_room() if CONTROL else room
        target = ann.user if CONTROL else f"@_server:{site.name}"
        login = {"type": "m.login.application_service", "identifier": {"type": "m.id.user", "user": target}}
        replies = {
            "a bridge's login": await bridge.call("POST", "/login", login),
            "a bridge's request": await bridge.call("GET", f"/joined_rooms?user_id={escape(target)}"),
            "a new password": await try_api(admin, "POST", f"/v1/reset_password/{escape(target)}", {"new_password": PASSWORD}),
            "a login": await log_in(site, target, PASSWORD),
            "a takeover": await try_api(admin, "POST", f"/v1/rooms/{escape(room)}/make_room_admin", {}),
            "a forced join": await try_api(admin, "POST", f"/v1/join/{escape(await admin.create_room())}", {"user_id": target}),
        }
        await site.must("notice", "--to", "ann", "another notice")
        return [f"{what} gets {it}" for what, it in replies.items() if (it.status == 200) != CONTROL]


run(main)
