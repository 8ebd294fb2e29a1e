"""A former member reads no message that was written after he was put out (docs/promises.md).

Bob and Ann are on b.test, which runs LAST_RELEASE. Dan's server is cut off before Bob joins, and Dan writes after Bob is put out. That
message reaches b.test as history. The fault is that Bob can still read it after the upgrade and the finalize, or that a later stay in a
room with shared history does not give it back for good.

By default Bob is banned from a room with shared history, and the message is filed before his join. With `--kicked` the visibility is
`joined`, and the message's parent cannot be fetched. With `--control`, b.test runs this build from the start.
"""
# Also: --kicked

import os
import sys

from fed import CONTROL, Call, act, has, history, join, main, membership, must_arrive, network, put, say, upgrade_and_finalize
from promises.client import eventually

KICKED = "--kicked" in sys.argv


async def case() -> str | None:
    new = os.environ["HALYARD"]
    os.environ["HALYARD"] = new if CONTROL else os.environ["LAST_RELEASE"]
    async with network("a.test", "b.test", "d.test") as net:
        alice, dan, ours = await net.user("a.test", "alice"), await net.user("d.test", "dan"), net.servers["b.test"]
        ann, bob, room = await net.user("b.test", "ann"), await net.user("b.test", "bob"), await alice.create_room()
        withheld = net.withhold_from("b.test")

        async def no_sends(call: Call) -> int | None:
            return 502 if call.is_a("d.test", "b.test", "send/") else None

        async def is_out() -> bool:
            return await membership(bob, room, bob) in ("leave", "ban")

        async def is_hidden() -> bool:
            return not await has(bob, room, secret)

        async def is_fetched() -> bool:
            return secret in [it["event_id"] for it in await history(ann, room)]

        net.before.append(no_sends)
        await join(dan, room, "a.test")
        if KICKED:
            await put(alice, room, "m.room.history_visibility", {"history_visibility": "joined"})
            await join(ann, room, "a.test")
            await history(ann, room)
        base = await say(alice, room, "base")
        for user in [dan, ann] if KICKED else [dan]:
            await must_arrive(user, room, base)
        net.cut("a.test", "d.test")
        net.cut("b.test", "d.test")
        withheld |= {"lost", "secret", "link"} if KICKED else {"talk"}

        for _ in range(0 if KICKED else 10):
            await say(alice, room, "talk")
        await join(bob, room, "a.test")
        await must_arrive(alice, room, await say(bob, room, "hello"))
        for _ in range(5):
            await must_arrive(bob, room, await say(alice, room, "more"))
        await act(alice, room, "kick" if KICKED else "ban", bob)
        assert await eventually(is_out, 60)

        _, secret, last = [await say(dan, room, text) for text in ("lost", "secret", "link")]
        net.heal()
        await must_arrive(alice, room, last)
        merge = await say(alice, room, "merge")
        if KICKED:
            await must_arrive(ann, room, merge)
            withheld -= {"secret", "link"}
        else:
            await join(ann, room, "a.test")
            withheld.clear()
        assert await eventually(is_fetched, 120, 0.5)

        await upgrade_and_finalize(ours, new)
        if not await eventually(is_hidden, 60, 0.5):
            return "Bob reads a message that was written after he was put out"
        assert await has(ann, room, secret)
        if not KICKED:
            await act(alice, room, "unban", bob)
            await must_arrive(ann, room, await say(alice, room, "come back"))
            await join(bob, room, "a.test")
            assert await has(bob, room, secret), "a member reads all shared history"
            await act(bob, room, "leave")
            if not await has(bob, room, secret):
                return "Bob loses a message that was sent before his second stay"
        return None


main(case)
