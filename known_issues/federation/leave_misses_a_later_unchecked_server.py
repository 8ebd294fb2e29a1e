"""A leave reaches a server whose member's join still waits for its key.

Bob (b.test) is in Ann's encrypted room (a.test). While b.test cannot fetch d.test's key (404), Dan (d.test) joins, Ann speaks, and Bob
leaves. The key comes back, and Dan must come to see that Bob has left, or he goes on encrypting for him. `--control`: the key can always
be fetched.
"""

from fed import CONTROL, Call, act, join, main, membership, must_arrive, network, say
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test", "d.test") as net:
        ann, bob, dan = [await net.user(f"{name[0]}.test", name) for name in ("ann", "bob", "dan")]

        async def lacks_key(call: Call) -> int | None:
            return 404 if call.is_a("b.test", "d.test", "key/v2") and not CONTROL else None

        async def has_left() -> bool:
            return await membership(dan, room, bob) == "leave"

        net.before.append(lacks_key)
        room = await ann.create_room(encrypted=True)
        await join(bob, room, "a.test")
        await join(dan, room, "a.test")
        await must_arrive(bob, room, await say(ann, room, "hello"))
        await act(bob, room, "leave")
        net.before.clear()
        return None if await eventually(has_left, 25, 0.3) else "25 s after the key is back Bob is still joined on d.test"


main(case)
