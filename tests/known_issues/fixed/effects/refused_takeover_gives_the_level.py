"""A `make_room_admin` or a forced join that is refused changes nothing (admin-api.md).

Bob is banned from Ann's room, and Cat blocks invites. Dan may be invited, and then has both the level and the invite.
"""

from cases import run
from forkcheck.common import escape
from lone import lone
from ops import in_room
from warden_kit import api, new_admin, try_api


async def case() -> str | None:
    async with lone() as site:
        admin = await new_admin(site)
        ann, bob, cat, dan = [await site.user(it) for it in ("ann", "bob", "cat", "dan")]
        room = await ann.create_room(room_version="11", preset="private_chat", invite=[admin.user])
        await admin.must("POST", in_room(room, "join"), {})
        await ann.must("POST", in_room(room, "ban"), {"user_id": bob.user})
        await cat.must("PUT", f"/user/{cat.user}/account_data/m.invite_permission_config", {"default_action": "block"})
        before = await ann.must("GET", in_room(room, "state"))
        for user in bob, cat:
            for path in f"/v1/rooms/{escape(room)}/make_room_admin", f"/v1/join/{escape(room)}":
                status = (await try_api(admin, "POST", path, {"user_id": user.user})).status
                after = await ann.must("GET", in_room(room, "state"))
                if status != 403 or {it["event_id"] for it in after} != {it["event_id"] for it in before}:
                    return f"{path} for {user.user} got {status}, and left {after}"
        await api(admin, "POST", f"/v1/rooms/{escape(room)}/make_room_admin", {"user_id": dan.user})
        levels = await ann.must("GET", in_room(room, "state/m.room.power_levels"))
        given = levels["users"].get(dan.user), (await ann.member(room, dan.user))["membership"]
        return None if given == (100, "invite") else f"Dan has {given}"


run(case)
