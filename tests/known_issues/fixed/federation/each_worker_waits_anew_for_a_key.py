"""An event that lacks its key gets 503 for up to two minutes, and the rest then go on, on any number of workers.

b.test has twelve sync workers, which take other servers' transactions in turn, as behind a round-robin balancer. Carol joins
a room through a.test, which passes her join on. Her server then dies, before b.test has ever fetched its key. Alice on
a.test writes to Bob on b.test in another room, and sends him a to-device message.

The fault is a 503 for a transaction that began over 125 s after the first 503, while Bob has neither.
`--control`: all transactions go to one of the workers. `--to-the-end` waits to see how long it lasts.
"""

import asyncio
import itertools
import sys
import time

from fed import CONTROL, Call, has, join, main, must_arrive, network, say
from mixed import send_to_device
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test", shapes={"b.test": {"log": 1, "store": 1, "sync": 12}}) as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        room, other = await alice.create_room(), await alice.create_room()
        for each in (room, other):
            await join(bob, each, "a.test")
            await must_arrive(bob, each, await say(alice, each, "before"))
        turns, tries = itertools.cycle(net.urls["b.test"][: 1 if CONTROL else 12]), []

        async def balance(call: Call) -> None:
            if call.is_a("a.test", "b.test", "send/"):
                net.urls["b.test"] = [next(turns)]
                tries.append((time.monotonic(), call))

        net.before.append(balance)
        net.cut("b.test", "c.test")
        await join(carol, room, "a.test")
        net.servers["c.test"].nodes["node-1"].kill()
        await asyncio.sleep(2)
        message = await say(alice, other, "in another room")
        assert (await send_to_device(alice, bob, {"room": "key"})).status == 200

        def put_off() -> list[int]:
            times = [at for at, call in tries if call.status == 503]
            return [round(at - times[0]) for at in times]

        async def has_both() -> bool:
            return await has(bob, other, message) and bool((await bob.sync()).get("to_device", {}).get("events"))

        async def is_decided() -> bool:
            return await has_both() or max(put_off(), default=0) > 125 and "--to-the-end" not in sys.argv

        assert await eventually(is_decided, 3600 if "--to-the-end" in sys.argv else 240, 1), "a.test stopped trying"
        print("Transactions got 503 at these seconds:", put_off())
        print(f"After {time.monotonic() - tries[0][0]:.0f} s Bob has the message and the key: {await has_both()}")
        if max(put_off(), default=0) > 125:
            return f"after {put_off()[-1]} s a dead third server still holds up all that a.test has for us"


main(case)
