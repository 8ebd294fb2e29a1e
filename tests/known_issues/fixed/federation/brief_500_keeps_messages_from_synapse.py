"""Events and to-device messages go at least once and in order, also to a server that fails for some seconds.

For about 20 s a proxy before a real Synapse answers 500 to each transaction that holds anything, and passes on empty ones. Meanwhile
Alice writes 25 messages. Once it has recovered, Bob's syncs must bring them all.
With --control the proxy answers 503 instead.
"""

import asyncio

from fed import CONTROL, Call, join, main, must_arrive, say
from mixed import mixed


async def case() -> str | None:
    async with mixed() as (net, ours, theirs):
        alice, bob = await net.user(ours, "alice"), await net.user(theirs, "bob")
        room = await alice.create_room()
        await join(bob, room, ours)
        await must_arrive(bob, room, await say(alice, room, "before"))
        since = (await bob.sync())["next_batch"]

        async def fail(call: Call) -> int | None:
            is_meant = call.is_a(ours, theirs, "send/") and b"@alice" in call.body
            return (503 if CONTROL else 500) if is_meant else None

        net.before.append(fail)
        texts = [f"said-{n:02}" for n in range(25)]
        events = [await say(alice, room, text) for text in texts]
        await asyncio.sleep(18)
        net.before.clear()
        await must_arrive(bob, room, events[-1])
        await must_arrive(bob, room, await say(alice, room, "after"))
        await net.quiet(3)
        taken = b"".join(it.body for it in net.calls if it.is_a(ours, theirs, "send/") and it.status == 200)
        timeline = (await bob.sync(since))["rooms"]["join"][room]["timeline"]
        seen = [it["content"].get("body") for it in timeline["events"]]
        unsent, unseen = [it for it in texts if it.encode() not in taken], [it for it in texts if it not in seen]
        print(f"never sent: {len(unsent)}; limited: {timeline['limited']}")
        return f"{len(unsent)} of 25 messages are never sent, and Bob's sync lacks {len(unseen)}" if unseen else None


main(case)
