"""A to-device message that is sent again is delivered once.

Ann sends Bob a message, and 4,200 more. 25 hours later she sends a few more, and repeats the first. With `--control` it is an hour.
"""

import asyncio

from common import CONTROL, healthy, run, serving, sync
from promises.client import Device
from promises.clock import restart_later


async def case(session):
    async with serving(single=True) as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]

        async def mail(text):
            await ann.insist("PUT", f"/sendToDevice/m.test/{text}", {"messages": {bob.user: {bob.id: {"text": text}}}})

        await mail("first")
        for wave in range(84):
            await asyncio.gather(*(mail(f"{wave}-{number}") for number in range(50)))
        restart_later(cluster.nodes["node-1"], 1 if CONTROL else 25)
        await healthy(cluster)
        for text in [*map(str, range(10)), "first"]:
            await mail(text)
        texts, since = [], None
        while events := (answer := await sync(bob, since)).get("to_device", {}).get("events"):
            texts, since = texts + [it["content"]["text"] for it in events], answer["next_batch"]
        return "Bob gets the first message twice" if texts.count("first") > 1 else None


run(case)
