"""Unread counts follow the user's own push rules (sync.md).

Ann's room notifies of everything, but another rule silences answers to polls. Those must not count. With `--control` it silences
messages.
"""

import asyncio

from cases import CONTROL, run
from forkcheck.common import escape
from lone import lone
from ops import in_room

KIND = "m.room.message" if CONTROL else "org.matrix.msc3381.poll.response"


async def case() -> str | None:
    async with lone() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        await ann.must("POST", in_room(room := await bob.create_room(), "join"), {})
        await ann.must("PUT", f"/pushrules/global/room/{escape(room)}", {"actions": ["notify"]})
        rule = {"conditions": [{"kind": "event_match", "key": "type", "pattern": KIND}], "actions": []}
        await ann.must("PUT", "/pushrules/global/override/quiet", rule)
        await asyncio.sleep(2)
        await bob.must("PUT", in_room(room, f"send/{KIND}/1"), {"msgtype": "m.text", "body": "yes"})
        counts = (await ann.sync())["rooms"]["join"][room]["unread_notifications"]
        return f"she has {counts}" if counts["notification_count"] else None


run(case)
