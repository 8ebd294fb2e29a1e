"""After a split heals, servers hold equal state, and a user whom the merge removes learns of it.

a.test and c.test are split. Carol, a moderator on c.test, bans Bob (with `--close`, she makes the room invite-only),
while Bob joins from b.test through a.test. The split heals and everybody speaks. `--control`: the split heals after
Bob's join and before Carol acts, and she bans him.
"""

import sys

from fed import *


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob = await net.user("a.test", "alice"), await net.user("b.test", "bob")
        carol = await net.user("c.test", "carol")
        room = await alice.create_room(power_level_content_override={"users": {alice.user: 100, carol.user: 100}})
        await join(carol, room, "a.test")
        await must_arrive(carol, room, await say(alice, room, "hello"))
        net.cut("a.test", "c.test")
        await join(bob, room, "a.test")
        if CONTROL:
            net.heal()
            await must_arrive(carol, room, await say(alice, room, "Bob is here"))
        if "--close" in sys.argv and not CONTROL:
            await put(carol, room, "m.room.join_rules", {"join_rule": "invite"})
        else:
            await act(carol, room, "ban", bob)
        await asyncio.sleep(1)
        net.heal()
        await net.quiet(2)
        for n in range(3):
            sent = await bob.call("PUT", in_room(room, f"send/m.room.message/{n}"), {"body": "anyone?"})
            for user in (alice, carol):
                await say(user, room, "hello")
            await net.quiet(0.7)
        theirs = [await membership(it, room, bob) for it in (alice, carol)]
        here = await section(bob, room)
        print(f"a.test and c.test hold Bob as {theirs}; his own sync has the room under {here}; his messages get {sent.status}")
        assert "join" not in theirs
        return "Bob's server is never told, and he stays in a room where nobody hears him" if here == "join" else None


main(case)
