"""After two minutes in which parents cannot be fetched, a room's events go to the inbox and the rest go on
(federation-design.md, "Missing parents" and "The inbound queue").

Alice, Bob and Carol share 40 rooms. c.test cannot reach b.test, and b.test's requests to a.test get no answer, while a.test
reaches b.test directly, with no proxy. While b.test is paused for a few seconds, Carol writes in each room and Alice replies, so one
transaction lacks parents in 40 rooms. Alice then writes to Bob in a room that lacks nothing, and sends him a to-device message.

The fault is that he has neither 270 s after the pause, so this takes almost five minutes.
`--control`: they write in only 4 of the rooms. `--long` waits 900 s.
"""

import asyncio
import sys
import time
from contextlib import AsyncExitStack

from fed import CONTROL, Call, has, join, main, must_arrive, network, say
from mixed import SINGLE, send_to_device
from promises.client import eventually
from promises.cluster import running

PATIENCE_S = 900 if "--long" in sys.argv else 270


async def case() -> str | None:
    async with AsyncExitStack() as stack:
        net = await stack.enter_async_context(network("b.test", "c.test", others=("a.test",)))
        peers = {"b.test": net.urls["b.test"][0], "c.test": f"http://{net.address}/a.test/c.test"}
        net.urls["a.test"] = (await stack.enter_async_context(running(name="a.test", peers=peers, **SINGLE))).urls
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        other, *rooms = [await alice.create_room() for _ in range(41)]
        for room in (other, *rooms):
            await join(carol, room, "a.test")
            await join(bob, room, "a.test")
        await net.quiet()

        async def hang(call: Call) -> int | None:
            if (call.source, call.target) == ("b.test", "a.test"):
                await asyncio.sleep(120)
                return 504

        node = net.servers["b.test"].nodes["node-1"]
        node.pause()
        net.cut("b.test", "c.test")
        net.before.append(hang)
        await say(alice, other, "this transaction waits for the pause to end")
        await asyncio.sleep(1)
        for room in rooms[: 4 if CONTROL else 40]:
            await must_arrive(alice, room, await say(carol, room, "question"))
            await say(alice, room, "reply")
        began, seen = time.monotonic(), len(net.calls)
        node.resume()

        async def is_fetching() -> bool:
            return any(it.is_a("b.test", "a.test", "get_missing_events") for it in net.calls[seen:])

        assert await eventually(is_fetching, 30), "b.test asks for no parents"
        await asyncio.sleep(2)
        message = await say(alice, other, "in a room that lacks nothing")
        assert (await send_to_device(alice, bob, {"room": "key"})).status == 200

        async def has_either() -> bool:
            return await has(bob, other, message) or bool((await bob.sync()).get("to_device", {}).get("events"))

        arrived = await eventually(has_either, began + PATIENCE_S - time.monotonic(), 1)
        asked = [it.path for it in net.calls[seen:] if it.is_a("b.test", "a.test", "get_missing_events")]
        print(f"After {time.monotonic() - began:.0f} s, b.test has asked for parents {len(asked)} times, in {len(set(asked))} rooms")
        return None if arrived else f"after {PATIENCE_S} s nothing from a.test gets through, in any room"


main(case)
