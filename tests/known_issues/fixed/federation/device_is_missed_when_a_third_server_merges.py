"""A syncing device hears of every new device of a member of its encrypted room.

Alice and Sam are on two Halyards, and Bob is on a real Synapse. The transactions of Alice's server are delayed for a few seconds.
She demotes Sam, while Sam kicks Bob. The kick soft-fails on her server, and she syncs. Bob then logs in a second device, which
Synapse tells nobody of. The delay ends, the demotion undoes the kick, and Sam speaks first, so it is his server that merges the
branches. Everyone speaks, twice.

The fault is that Bob is joined everywhere, and Alice is never told to ask for his devices again. `--control`: Bob speaks first.
"""

import asyncio

from fed import CONTROL, Call, act, join, main, membership, must_arrive, put, say
from mixed import mixed
from promises.client import eventually


async def case() -> str | None:
    async with mixed(halyards=2) as (net, ours, third, theirs):
        alice, bob, sam = await net.user(ours, "alice"), await net.user(theirs, "bob"), await net.user(third, "sam")
        stays = await net.user(theirs, "stays")
        await bob.must("POST", "/keys/upload", bob.identity())
        room = await alice.create_room(encrypted=True, power_level_content_override={"users": {alice.user: 100, sam.user: 50}})
        for user in (sam, stays, bob):
            await join(user, room, ours)
        await must_arrive(sam, room, await say(bob, room, "before"))
        await net.quiet()
        flows = asyncio.Event()

        async def delay(call: Call) -> None:
            if "/send/" in call.path and call.source == ours:
                await flows.wait()

        async def bob_is(wanted: str) -> bool:
            return await membership(stays, room, bob) == wanted

        net.before.append(delay)
        await put(alice, room, "m.room.power_levels", {"users": {alice.user: 100}})
        await act(sam, room, "kick", bob)
        assert await eventually(lambda: bob_is("leave"), 20)
        await asyncio.sleep(2)
        token = (await alice.sync())["next_batch"]
        second = await bob.another()
        await second.must("POST", "/keys/upload", second.identity())
        await asyncio.sleep(1)
        flows.set()
        assert await eventually(lambda: bob_is("join"), 20)
        await net.quiet()
        for user in ((bob, sam, alice) if CONTROL else (sam, bob, alice)) * 2:
            event = await say(user, room, "hello")
            for reader in (alice, sam, bob):
                await must_arrive(reader, room, event)
        assert [await membership(it, room, bob) for it in (alice, sam, bob)] == ["join"] * 3

        async def is_told() -> bool:
            return bob.user in (await alice.sync(token)).get("device_lists", {}).get("changed", [])

        if not await eventually(is_told, 30, 1):
            return "Alice is never told of Bob's new device, so she does not encrypt for it"


main(case)
