"""Each unread mention is counted as a highlight.

Bob mentions Ann 5,050 times. With `--control` he does so 4,950 times.
"""

import asyncio

from common import CONTROL, run, section, serving, sync
from promises.client import Device

MENTIONS, SENDERS = 4950 if CONTROL else 5050, 50


async def case(session):
    async with serving() as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        room = await bob.create_room()
        await ann.must("POST", f"/join/{room}", {})

        async def mention(sender):
            for number in range(MENTIONS // SENDERS):
                path = f"/rooms/{room}/send/m.room.message/{sender}-{number}"
                await bob.insist("PUT", path, {"msgtype": "m.text", "body": "hello", "m.mentions": {"user_ids": [ann.user]}})

        await asyncio.gather(*map(mention, range(SENDERS)))
        counts = section(await sync(ann), room)["unread_notifications"]
        return None if counts["highlight_count"] == MENTIONS else f"{MENTIONS} mentions give {counts}"


run(case)
