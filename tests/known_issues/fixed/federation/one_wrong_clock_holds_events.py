"""One node's wrong clock does not date the server's events.

The store of a.test, one of its three nodes, is nine days ahead when Ann speaks. The fault is that b.test holds her message back.
With `--control` its clock is right.
"""

from fed import CONTROL, arrives, in_room, join, main, network
from promises.clock import restart_later


async def case() -> str | None:
    async with network("a.test", "b.test", shapes={"a.test": {"log": 1, "store": 1, "sync": 1}}) as net:
        ann, bob = await net.user("a.test", "ann"), await net.user("b.test", "bob")
        await join(bob, room := await ann.create_room(), "a.test")
        restart_later(net.servers["a.test"].nodes["store-1"], 0 if CONTROL else 24 * 9)
        said = (await ann.insist("PUT", in_room(room, "send/m.room.message/1"), {"body": "hello"}))["event_id"]
        return None if await arrives(bob, room, said, 30) else "b.test holds Ann's message back"


main(case)
