"""A worker whose clock is outvoted deals with other servers by the others' clocks (docs/clocks.md).

The worker of a.test, one of its three nodes, is nine days ahead when Ann creates a room. Bob of b.test must join it and get her message.
With `--behind` it is nine days behind, so that by its own clock every key that it fetches would already be too old for Bob's join.
With `--control` the clock is right.
"""

# Also: --behind

import asyncio
import sys

from fed import CONTROL, arrives, main, network, say, try_join
from outage import soon
from promises.clock import restart_later


async def case() -> str | None:
    async with network("a.test", "b.test", shapes={"a.test": {"log": 1, "store": 1, "sync": 1}}) as net:
        ann, bob = await net.user("a.test", "ann"), await net.user("b.test", "bob")
        worker = net.servers["a.test"].nodes["sync-1"]
        restart_later(worker, 0 if CONTROL else -24 * 9 if "--behind" in sys.argv else 24 * 9)
        log = worker.cluster.folder / "sync-1.log"
        assert CONTROL or await soon(lambda: "far from most others" in log.read_text(), 100) is not None
        await ann.insist("GET", "/account/whoami")
        room = await ann.create_room()
        for _ in range(10):
            if (reply := await try_join(bob, room, "a.test")).status != 503:
                break
            await asyncio.sleep(1)
        if reply.status != 200:
            return f"Bob's join gets {reply}"
        return None if await arrives(bob, room, await say(ann, room, "hello"), 60) else "b.test holds Ann's message back"


main(case)
