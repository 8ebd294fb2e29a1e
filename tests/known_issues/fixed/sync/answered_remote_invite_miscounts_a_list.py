"""A sliding list's `count` is the number of rooms that it holds (sliding-sync.md).

Ann accepts another server's invite to an encrypted room. Her list of those must count as a new connection's does. With `--control`
the room is ours.
"""

from cases import CONTROL, run
from fed import join, network
from lone import Connection
from ops import in_room

BODY = {"lists": {"encrypted": {"ranges": [[0, 19]], "timeline_limit": 1, "filters": {"is_encrypted": True}}}}


async def case() -> str | None:
    async with network("near.test", "far.test") as net:
        ann, bob = await net.user("near.test", "ann"), await net.user("near.test" if CONTROL else "far.test", "bob")
        await ann.create_room(encrypted=True)
        await (connection := Connection(ann, BODY)).next()
        room = await bob.create_room(encrypted=True)
        await bob.must("POST", in_room(room, "invite"), {"user_id": ann.user})
        await connection.next()
        await join(ann, room, "far.test")
        held, true = [(await it.next())["lists"]["encrypted"]["count"] for it in (connection, Connection(ann, BODY))]
        return None if held == true else f"her list counts {held} rooms, and has {true}"


run(case)
