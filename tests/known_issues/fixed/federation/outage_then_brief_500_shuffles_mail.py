"""To-device messages reach another server in order, also if it fails for some seconds as it returns from an outage.

The other server answers every transaction with 502 for 33 s, while Alice sends Bob 20 numbered to-device messages. Then it takes
empty transactions and answers others with 500, for at most 10 s: it recovers just after it has failed on the sixth message alone.
Bob must get them in order. With --control there is no outage before the 500s.
"""

import time

from fed import CONTROL, Call, join, main, must_arrive, network, say
from ops import mail
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        room = await alice.create_room()
        await join(bob, room, "a.test")
        await must_arrive(bob, room, await say(alice, room, "before"))
        back, is_over = time.monotonic() + (0 if CONTROL else 33), False
        failures: list[float] = []

        async def fail(call: Call) -> int | None:
            nonlocal is_over
            if is_over or not call.is_a("a.test", "b.test", "send/"):
                return None
            if time.monotonic() < back:
                return 502
            if b"@alice" not in call.body:
                return None
            failures.append(time.monotonic())
            is_over = failures[-1] > failures[0] + 10 or (b"mail-05" in call.body and call.body.count(b"mail-") == 1)
            return 500

        net.before.append(fail)
        sent, got = [f"mail-{n:02}" for n in range(20)], []
        for text in sent:
            await mail(alice, bob, text)

        async def has_all() -> bool:
            got[:] = [it["content"]["text"] for it in (await bob.sync()).get("to_device", {}).get("events", [])]
            return len(got) >= len(sent)

        await eventually(has_all, 75, 0.5)
        print(f"the 500s lasted {failures[-1] - failures[0]:.1f} s")
        return None if got == sent else f"Bob gets the to-device messages as {[int(it[5:]) for it in got]}"


main(case)
