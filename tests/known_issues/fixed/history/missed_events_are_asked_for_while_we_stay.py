"""We ask for missed events for as long as we are in the room, and after two days once a day.

Ann brings a.test into Bob's room, Cat follows, and Ann leaves. Bob's next message never gets through. Nine days later
a.test must fetch it in the room's own hour of that day, and not when it starts at another.
"""

from fed import Call, act, arrives, eventually, join, main, membership, network, say
from promises.clock import restart_later
from promises.cluster import hint_of


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        ann, cat, bob = [await net.user(*it) for it in (("a.test", "ann"), ("a.test", "cat"), ("b.test", "bob"))]
        room = await bob.create_room()
        await join(ann, room, "b.test")
        await join(cat, room, "b.test")
        await act(ann, room, "leave")

        async def has_left() -> bool:
            return await membership(bob, room, ann) == "leave"

        async def lose(call: Call) -> int | None:
            return 503 if call.is_a("b.test", "a.test", "send/") else None

        assert await eventually(has_left, 30)
        net.before.append(lose)
        said = await say(bob, room, "missed")
        node = net.servers["a.test"].nodes["node-1"]
        own_hour = 9 * 24 + -hint_of(room) % 86400 / 3600
        own_hour += round((own_hour * 3600 + hint_of(room)) / 86400) % 24
        restart_later(node, own_hour - 12)
        await cat.insist("GET", "/sync")
        if await arrives(cat, room, said, 3):
            return "every restart has old rooms asked for"
        restart_later(node, own_hour + 0.25)
        await cat.insist("GET", "/sync")
        return None if await arrives(cat, room, said) else "the message is never fetched"


main(case)
