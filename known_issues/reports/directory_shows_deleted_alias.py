"""The room directory does not give a room an alias of ours that no longer names it.

Ann lists a room with the alias #shed, and deletes the alias. Bob then takes it for a room of his own. The directory
must not show it for Ann's room. With `--control` the alias is not deleted.
"""

from common import CONTROL, CannotTell, ann_and_bob, run
from forkcheck.common import escape

ALIAS = "#shed:tern.test"


async def case(session):
    async with ann_and_bob(session) as (ann, bob):
        room = await ann.create_room(room_alias_name="shed", visibility="public")
        path = f"/directory/room/{escape(ALIAS)}"
        if not CONTROL:
            await ann.must("DELETE", path)
            await bob.must("PUT", path, {"room_id": await bob.create_room()})
        listed = [entry for entry in (await bob.must("GET", "/publicRooms"))["chunk"] if entry["room_id"] == room]
        if not listed:
            raise CannotTell("the room is not listed")
        is_wrong = listed[0].get("canonical_alias") == ALIAS and (await bob.must("GET", path))["room_id"] != room
        return f"the directory gives Ann's room the alias {ALIAS}, which leads to Bob's" if is_wrong else None


run(case)
