"""An event that is kept for want of a key takes effect once the key comes.

Carol of c.test joins a public room while b.test gets 404 for her key, and Alice greets her. The key returns, and before b.test tries
her join again, Bob scrolls back over the gap. With `--closed` the room is made invite-only meanwhile.
With `--control` Bob does not scroll back.
"""

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = await net.user("a.test", "alice"), await net.user("b.test", "bob"), await net.user("c.test", "carol")

        async def no_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "c.test", "key/") else None

        async def key_is_had() -> bool:
            return not (await carol.must("POST", "/keys/query", {"device_keys": {bob.user: []}}))["failures"]

        async def is_in() -> bool:
            return await membership(bob, room, carol) == "join"

        room = await alice.create_room(encrypted=True)
        await join(bob, room, "a.test")
        net.before.append(no_key)
        await eventually(key_is_had, 2)  # This puts the key's retries out of step with the errand's.
        await join(carol, room, "a.test")
        await must_arrive(bob, room, await say(alice, room, "welcome"))
        if "--closed" in sys.argv:
            await must_arrive(bob, room, await put(alice, room, "m.room.join_rules", {"join_rule": "invite"}))
        await eventually(key_is_had, 10)
        net.before.clear()
        if not await eventually(key_is_had, 15) or await is_in():
            raise RuntimeError("the errand came first")
        if not CONTROL:
            await history(bob, room)
        await eventually(is_in, 12)
        await must_arrive(bob, room, await say(alice, room, "this merges any tips"))
        await must_arrive(alice, room, await say(bob, room, "so does this"))
        views = [await membership(it, room, carol) for it in (alice, bob)]
        if views != ["join"] * 2:
            heard = await arrives(bob, room, await say(carol, room, "hello"), 3)
            return f"Carol is {views} on a and b.test. Once she speaks, Bob hears her: {heard}, and she is a member: {await is_in()}"


main(case)
