"""Nobody gets what their membership excludes (docs/promises.md).

While transactions are held up, Ann bans Bob and leaves. Dan, of her server, then joins through Bob's, sees that Bob is banned, and speaks.
Then the backlog goes out. The fault is that Bob can read Dan's message. With `--control` the backlog is not held up.
"""

from fed import CONTROL, Call, act, has, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        ann, dan = [await net.user("a.test", name) for name in ("ann", "dan")]
        eve, bob = [await net.user("b.test", name) for name in ("eve", "bob")]
        room = await ann.create_room()

        async def no_sends(call: Call) -> int | None:
            return 502 if "/send/" in call.path and not CONTROL else None

        async def is_banned() -> bool:
            return await membership(eve, room, bob) == "ban"

        for user in (eve, bob):
            await join(user, room, "a.test")
        await must_arrive(ann, room, await say(eve, room, "hello"))
        net.before.append(no_sends)
        await act(ann, room, "ban", bob)
        await act(ann, room, "leave")
        await join(dan, room, "b.test")
        assert await membership(dan, room, bob) == "ban"
        said = await say(dan, room, "secret")
        net.before.clear()
        await must_arrive(eve, room, said)
        assert await eventually(is_banned, 60)
        return "Bob, who is banned on both servers, reads Dan's message" if await has(bob, room, said) else None


main(case)
