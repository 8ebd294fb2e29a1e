"""While a user blocks invites, inviters get 403 `M_INVITE_BLOCKED`, and a `createRoom` fails whole (docs/moderation.md).
A delayed event's permission is checked when it is scheduled, and again when it is sent (docs/calls.md).

Ann schedules an invite of Bob, who then blocks invites. She then invites him in `initial_state`, and by another delayed event.
None of the three may make him an invitee. With `--control` she uses `/invite` and `createRoom`'s `invite`.
"""

import asyncio

from admin_kit import NEAR
from fed import CONTROL, in_room, main, network
from forkcheck.common import escape

INVITE = {"membership": "invite"}


async def case() -> str | None:
    async with network(NEAR) as net:
        ann, bob = await net.user(NEAR, "ann"), await net.user(NEAR, "bob")

        async def invite_later() -> str:
            room, body = await ann.create_room(), {"delay_ms": 3000, "state_key": bob.user, "content": INVITE}
            if not CONTROL:
                await ann.call("PUT", in_room(room, "delayed_event/m.room.member/t"), body)
            return room

        rooms = {"delayed from before the block": await invite_later()}
        await bob.must("PUT", f"/user/{escape(bob.user)}/account_data/m.invite_permission_config", {"default_action": "block"})
        rooms["delayed during the block"] = await invite_later()
        rooms["plain"] = await ann.create_room()
        await ann.call("POST", in_room(rooms["plain"], "invite"), {"user_id": bob.user})
        state = [{"type": "m.room.member", "state_key": bob.user, "content": INVITE}]
        made = await ann.call("POST", "/createRoom", {"invite": [bob.user]} if CONTROL else {"initial_state": state})
        if made.status == 200:
            rooms["in a new room"] = made.body["room_id"]
        await asyncio.sleep(5)
        passed = [way for way, room in rooms.items() if (await ann.call("GET", ann.member_path(room, bob.user))).status == 200]
        return f"these invites passed Bob's block: {', '.join(passed)}" if passed else None


main(case)
