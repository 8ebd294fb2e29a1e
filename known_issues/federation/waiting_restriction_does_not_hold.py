"""A stricter history visibility, or a ban, keeps a message from a reader although it waits for its key.

Bob (b.test) and Dan (d.test), a moderator, are in Ann's room (a.test). While b.test cannot fetch d.test's key (404), Dan sets the history
to `joined`, Ann says a secret, and Bea (b.test) joins. She must not get the secret. `--ban`: Bea was in the room, and Dan bans her
instead. `--control`: the key can always be fetched.
"""

import sys

from fed import CONTROL, Call, act, has, join, main, must_arrive, network, put, say

BANS = "--ban" in sys.argv


async def case() -> str | None:
    async with network("a.test", "b.test", "d.test") as net:
        ann, bea, bob, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bea", "bob", "dan")]

        async def lacks_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "d.test", "key/v2") and not CONTROL else None

        net.before.append(lacks_key)
        room = await ann.create_room(preset="public_chat", power_level_content_override={"users": {ann.user: 100, dan.user: 100}})
        await join(bob, room, "a.test")
        if BANS:
            await join(bea, room, "a.test")
            await must_arrive(ann, room, await say(bea, room, "hello"))
        await join(dan, room, "a.test")
        if BANS:
            await act(dan, room, "ban", bea)
        else:
            await put(dan, room, "m.room.history_visibility", {"history_visibility": "joined"})
        await must_arrive(ann, room, await say(dan, room, "done"))
        await must_arrive(bob, room, secret := await say(ann, room, "secret"))
        if not BANS:
            await join(bea, room, "a.test")
        return f"Bea, who {'is banned' if BANS else 'joined later'}, reads the message" if await has(bea, room, secret) else None


main(case)
