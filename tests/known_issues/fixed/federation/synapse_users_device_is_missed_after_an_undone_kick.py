"""A syncing device hears of every new device of a member of its encrypted room.

Transactions between Halyard and a real Synapse are delayed for two seconds. Alice on Halyard demotes Sam, while Sam on
Synapse kicks Bob, who is on Synapse too. Bob logs in a second device, which Synapse tells nobody of, since he is in no
room. The merge undoes the kick. Halyard holds that kick, soft-failed, so for it Bob never left. Everyone then speaks, twice.

The fault is that Bob is joined on both servers, and is never in Alice's `device_lists.changed`.
`--control`: nothing is delayed, so the kick is refused.
"""

import asyncio

from fed import CONTROL, Call, in_room, join, main, membership, must_arrive, put, say
from mixed import mixed
from promises.client import eventually


async def case() -> str | None:
    async with mixed() as (net, ours, theirs):
        alice, bob, sam = await net.user(ours, "alice"), await net.user(theirs, "bob"), await net.user(theirs, "sam")
        await bob.must("POST", "/keys/upload", bob.identity())
        room = await alice.create_room(encrypted=True, power_level_content_override={"users": {alice.user: 100, sam.user: 50}})
        for user in (sam, bob):
            await join(user, room, ours)
        await must_arrive(alice, room, await say(bob, room, "before"))
        await net.quiet()
        token, flows = (await alice.sync())["next_batch"], asyncio.Event()

        async def delay(call: Call) -> None:
            if "/send/" in call.path and not CONTROL:
                await flows.wait()

        net.before.append(delay)
        await put(alice, room, "m.room.power_levels", {"users": {alice.user: 100}})
        await asyncio.sleep(1)
        kick = await sam.call("POST", in_room(room, "kick"), {"user_id": bob.user})
        assert kick.status == (403 if CONTROL else 200), kick
        second = await bob.another()
        await second.must("POST", "/keys/upload", second.identity())
        await asyncio.sleep(1)
        flows.set()
        await net.quiet()
        for user in (alice, sam, bob) * 2:
            await must_arrive(sam if user is alice else alice, room, await say(user, room, "hello"))
        assert [await membership(it, room, bob) for it in (alice, bob)] == ["join"] * 2

        async def is_told() -> bool:
            return bob.user in (await alice.sync(token)).get("device_lists", {}).get("changed", [])

        if not await eventually(is_told, 80, 1):
            return "Alice is never told of Bob's new device, so she does not encrypt for it"


main(case)
