"""A room's `bump_stamp` does not depend on `timeline_limit` (sliding-sync.md).

Ann joins a room whose earlier messages she may not read, lists it, and opens it. With `--control` she may read them.
"""

from cases import CONTROL, run
from lone import Connection, lone
from ops import in_room, say


async def case() -> str | None:
    async with lone() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        room = await bob.create_room()
        await bob.must("PUT", in_room(room, "state/m.room.history_visibility/"), {"history_visibility": "shared" if CONTROL else "joined"})
        await say(bob, room, "hello")
        await ann.must("POST", in_room(room, "join"), {})
        connection = Connection(ann, {"lists": {"all": {"ranges": [[0, 19]], "timeline_limit": 1}}})
        listed = (await connection.next())["rooms"][room]["bump_stamp"]
        connection.body["room_subscriptions"] = {room: {"timeline_limit": 20}}
        opened = (await connection.next())["rooms"][room].get("bump_stamp", listed)
        return None if opened == listed else f"it is listed with {listed}, and opened with {opened}"


run(case)
