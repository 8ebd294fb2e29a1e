"""A search of the directory does not find a room by an alias that it has lost.

Ann lists a room with the alias #shed, and deletes the alias. With --control she searches for another word.
"""

from acc import CONTROL, escape, judge, world


async def check() -> list[str]:
    async with world(single=True) as w:
        [ann] = await w.users("ann")
        await ann.create_room(room_alias_name="shed", visibility="public")
        await ann.must("DELETE", "/directory/room/" + escape("#shed:tern.test"))
        found = await ann.must("POST", "/publicRooms", {"filter": {"generic_search_term": "barn" if CONTROL else "shed"}})
        return ["a room is found by its deleted alias"] if found["chunk"] else []


judge(check)
