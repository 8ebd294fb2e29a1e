"""What we owe another server reaches it when it is back.

Bob's server is down for eight days after Ann has sent his device a message. With `--control` it is six days.
"""

import asyncio

from fed import CONTROL, join, main, network
from promises.client import eventually
from promises.clock import restart_later


async def case():
    async with network("a.test", "b.test") as net:
        ann, bob = await net.user("a.test", "ann"), await net.user("b.test", "bob")
        await join(bob, await ann.create_room(), "a.test")

        async def mail(text):
            await ann.insist("PUT", f"/sendToDevice/m.test/{text}", {"messages": {bob.user: {bob.id: {"text": text}}}})

        async def has_failed():
            return any(call.is_a("a.test", "b.test", "send/") and call.status == 502 for call in net.calls)

        async def has_second():
            return "second" in str(await bob.sync())

        net.cut("a.test", "b.test")
        await mail("first")
        for hours in (0, 24 * (6 if CONTROL else 8)):
            restart_later(net.servers["a.test"].nodes["node-1"], hours)
            net.calls.clear()
            await eventually(has_failed, 20)
            await asyncio.sleep(4)
        net.heal()
        await mail("second")
        if not await eventually(has_second, 60):
            raise RuntimeError("the second message never came")
        return None if "first" in str(await bob.sync()) else "Bob gets the second message, and never the first"


main(case)
