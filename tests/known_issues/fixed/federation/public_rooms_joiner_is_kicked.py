"""Nobody is kicked, in the name of a user who never asked for it, from a room that anyone may join.

Three Halyards. Alice's room is public throughout. Transactions between a.test and the others are delayed for a moment. Meanwhile
Alice takes Bob's power away, Bob invites Carol, and Carol joins. She needs no invite, so every server accepts her join, and
resolution keeps it.

The fault is that a.test kicks her in Alice's name. `--kick`: Alice kicks Bob instead. `--control`: Carol joins uninvited.
"""
# Also: --kick

import asyncio
import sys

from fed import CONTROL, Call, act, join, main, must_arrive, network, put, say, state


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        alice, bob, carol = [await net.user(f"{name[0]}.test", name) for name in ("alice", "bob", "carol")]
        levels = {"invite": 50, "users": {alice.user: 100, bob.user: 50}}
        room = await alice.create_room(power_level_content_override=levels)
        await join(bob, room, "a.test")
        await must_arrive(alice, room, await say(bob, room, "before"))
        flows = asyncio.Event()

        async def delay(call: Call) -> None:
            if "/send/" in call.path and "a.test" in (call.source, call.target):
                await flows.wait()

        net.before.append(delay)
        if "--kick" in sys.argv:
            await act(alice, room, "kick", bob)
        else:
            await put(alice, room, "m.room.power_levels", levels | {"users": {alice.user: 100}})
        if not CONTROL:
            await act(bob, room, "invite", carol)
        await join(carol, room, "b.test")
        flows.set()
        await net.quiet(3)
        now = await state(alice, room)
        assert now["m.room.join_rules", ""]["content"]["join_rule"] == "public"
        hers = now["m.room.member", carol.user]
        if hers["content"]["membership"] != "join":
            return f"{hers['sender']} has put Carol out of a public room: {hers['content']}"


main(case)
