"""To-device messages reach another server in order, also if that server fails for some seconds.

For some seconds the other server answers 500 to each transaction that holds anything, and takes empty ones. Meanwhile Alice sends
Bob 20 numbered to-device messages and 20 messages. The server recovers just after it has failed on the sixth alone. Bob must get
them in order. With --control the server answers 503 instead.
"""

import json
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
        until, is_over = time.monotonic() + 3, False

        async def fail(call: Call) -> int | None:
            nonlocal is_over
            if is_over or not call.is_a("a.test", "b.test", "send/") or b"@alice" not in call.body:
                return None
            is_over = time.monotonic() > until and b"mail-05" in call.body and call.body.count(b"mail-") == 1
            is_over |= time.monotonic() > until + 15
            return 503 if CONTROL else 500

        net.before.append(fail)
        sent, got = [f"mail-{n:02}" for n in range(20)], []
        for n, text in enumerate(sent):
            await mail(alice, bob, text)
            await say(alice, room, f"said-{n:02}")

        async def has_all() -> bool:
            got[:] = [it["content"]["text"] for it in (await bob.sync()).get("to_device", {}).get("events", [])]
            return len(got) >= len(sent)

        await eventually(has_all, 40, 0.5)
        await net.quiet()
        taken = [json.loads(it.body) for it in net.calls if it.is_a("a.test", "b.test", "send/") and it.status == 200]
        said = [it["content"].get("body") for body in taken for it in body["pdus"]]
        print("never sent:", [n for n in range(20) if f"said-{n:02}" not in said])
        return None if got == sent else f"Bob gets the to-device messages as {[int(it[5:]) for it in got]}"


main(case)
