"""Once: a retry gets the first answer, as that of a plain message does. A delayed event that got only a refusal must not be sent.

Bob schedules a message and loses the answer. A moderator mutes him for a moment, and he retries with the same transaction id.
He must get its `delay_id`, or else the message must never come. With `--control` he retries after the muting has ended.
"""

import asyncio

from admin_kit import NEAR
from fed import CONTROL, history, in_room, join, main, network, put


async def case() -> str | None:
    async with network(NEAR) as net:
        ann, bob = await net.user(NEAR, "ann"), await net.user(NEAR, "bob")
        room = await ann.create_room()
        await join(bob, room, NEAR)
        path, body = in_room(room, "delayed_event/m.room.message/t"), {"delay_ms": 4000, "content": {"body": "later"}}
        await bob.must("PUT", path, body)
        replies = {}
        for level in (-1, 0):
            await put(ann, room, "m.room.power_levels", {"users": {ann.user: 100, bob.user: level}})
            replies[level] = await bob.call("PUT", path, body) if (level == 0) == CONTROL else None
        reply = replies[0] or replies[-1]
        await asyncio.sleep(6)
        if reply.status != 200 and any(it["content"].get("body") == "later" for it in await history(ann, room)):
            return f"the only answer that Bob saw was {reply}, and the message was sent"
        return None


main(case)
