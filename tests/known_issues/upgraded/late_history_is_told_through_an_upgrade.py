"""A hole that a client has passed makes sync `limited` when it is filled, whichever release saw which step (docs/history.md).

Bob of b.test, which runs LAST_RELEASE, joins four of Alice's rooms and pages past the missing history of each. One room is given its
history there, one after the upgrade, and two after the finalize. The fault is that a token from before that is not `limited`, then or
at the end, or that a first sync has no events once the upgrade is finalized.
"""

# Begins on 0.5.0 too.

import os
from urllib.parse import unquote

from bridge_kit import operate
from fed import Call, history, join, main, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    new, os.environ["HALYARD"] = os.environ["HALYARD"], os.environ["LAST_RELEASE"]
    async with network("a.test", "b.test") as net:
        alice, bob, ours = await net.user("a.test", "alice"), await net.user("b.test", "bob"), net.servers["b.test"]
        rooms, old, last, given = [await alice.create_room() for _ in range(4)], {}, {}, set[str]()

        async def no_history(call: Call) -> int | None:
            return 502 if call.is_a("b.test", "a.test", "backfill/") and not any(it in unquote(call.path) for it in given) else None

        async def has_old(room: str) -> bool:
            return old[room] in [it["event_id"] for it in await history(bob, room)]

        async def limited() -> set[str]:
            joined = (await bob.sync(since)).get("rooms", {}).get("join", {})
            return {room for room, part in joined.items() if part.get("timeline", {}).get("limited")}

        async def upgrade() -> None:
            ours.program = new
            ours.nodes["node-1"].restart()
            await ours.in_order()
            await ours.listening()

        async def finalize() -> None:
            await operate(ours, "finalize")
            await ours.in_order()

        net.before.append(no_history)
        for room in rooms:
            old[room] = await say(alice, room, "old")
            await join(bob, room, "a.test")
            last[room] = await say(alice, room, "last")
            await must_arrive(bob, room, last[room])
            assert not await has_old(room)
        since = (await bob.sync())["next_batch"]

        for room, step in zip(rooms, [None, upgrade, finalize, None], strict=True):
            if step:
                await step()
            given.add(room)
            assert await eventually(lambda room=room: has_old(room), 60, 0.5)
            if await limited() != given:
                return f"with {len(given)} rooms filled, {len(await limited())} are limited"
        # A worker holds the notices that it has seen until they age or it restarts.
        await upgrade()
        if await limited() != given:
            return "a restarted worker forgets a filled hole"
        first = (await bob.sync())["rooms"]["join"]
        empty = [n for n, room in enumerate(rooms) if last[room] not in [it["event_id"] for it in first[room]["timeline"]["events"]]]
        return f"a first sync lacks the last message of rooms {empty}" if empty else None


main(case)
