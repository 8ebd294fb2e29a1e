"""Each unread reply is counted in its thread.

Bob replies 5,050 times in one thread. With `--control` he does so 4,950 times.
"""

import asyncio

from common import CONTROL, run, say, section, serving, sync
from promises.client import Device

REPLIES, SENDERS = 4950 if CONTROL else 5050, 50


async def case(session):
    async with serving() as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        room = await bob.create_room()
        root = await say(bob, room)
        await ann.must("POST", f"/join/{room}", {})

        async def reply(sender):
            content = {"msgtype": "m.text", "body": "hello", "m.relates_to": {"rel_type": "m.thread", "event_id": root}}
            for number in range(REPLIES // SENDERS):
                await bob.insist("PUT", f"/rooms/{room}/send/m.room.message/{sender}-{number}", content)

        await asyncio.gather(*map(reply, range(SENDERS)))
        news = section(await sync(ann, None, {"timeline": {"unread_thread_notifications": True}}), room)
        counts = news["unread_thread_notifications"][root]
        return None if counts["notification_count"] == REPLIES else f"{REPLIES} replies give {counts}"


run(case)
