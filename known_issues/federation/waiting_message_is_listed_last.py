"""`/messages` has no event before its own parent, also if both waited for a key.

b.test gets 404 for c.test's key. In turn, Alice speaks, Carol of c.test speaks and redacts that, and Alice, Carol and Alice
speak. Then the key returns. It is played six times, since two ways to fetch the events race. With `--control` the key can be had
all along.
"""

import asyncio

from fed import CONTROL, Call, history, in_room, join, main, must_arrive, network, say
from forkcheck.common import escape


async def play() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{it[0]}.test", it) for it in ("alice", "bob", "carol")]
        room = await alice.create_room()
        await join(bob, room, "a.test")
        returned, has_key = asyncio.Event(), CONTROL

        async def no_key(call: Call) -> int | None:
            nonlocal has_key
            has_key |= call.is_a("c.test", "b.test", "send/") and returned.is_set()
            return 404 if call.is_a("b.test", "c.test", "key/") and not has_key else None

        net.before.append(no_key)
        await join(carol, room, "a.test")
        events: list[str] = []
        for number, user in enumerate([alice, carol, carol, alice, carol, alice]):
            if number == 2:
                events.append((await carol.must("PUT", in_room(room, f"redact/{escape(events[1])}/1"), {}))["event_id"])
            else:
                events.append(await say(user, room, "hello"))
            for reader in [alice, carol, bob] if user is alice else [alice]:
                await must_arrive(reader, room, events[-1])
        await asyncio.sleep(1)
        returned.set()
        await must_arrive(bob, room, events[4])
        await net.quiet(2)
        order = [events.index(it["event_id"]) for it in await history(bob, room) if it["event_id"] in events]
        return None if order == sorted(order) else f"Bob has the events in the order {order}"


async def case() -> str | None:
    faults = list(filter(None, await asyncio.gather(*(play() for _ in range(6)))))
    return f"in {len(faults)} of 6: {faults[0]}" if faults else None


main(case)
