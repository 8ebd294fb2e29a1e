"""After an upgrade, the tombstone, the aliases and the directory lead to one new room.

The upgrade is sent twice, as by a client whose first answer was lost. With --control it is sent once.
"""

from acc import CONTROL, escape, in_room, judge, world


async def check() -> list[str]:
    async with world(single=True) as w:
        [ann] = await w.users("ann")
        old = await ann.create_room(room_alias_name="lobby", visibility="public")
        for _ in range(1 if CONTROL else 2):
            print("upgrade:", await ann.call("POST", in_room(old, "upgrade"), {"new_version": "12"}))
        new = (await ann.must("GET", in_room(old, "state", "m.room.tombstone", "")))["replacement_room"]
        aliased = (await ann.must("GET", "/directory/room/" + escape("#lobby:tern.test")))["room_id"]
        listed = [it["room_id"] for it in (await ann.must("GET", "/publicRooms"))["chunk"]]
        print(f"tombstone: {new}\nalias:     {aliased}\ndirectory: {listed}")
        wrong = [] if aliased == new else ["the alias names another room than the tombstone"]
        return wrong + ([] if listed == [new] else ["the directory lists another room than the tombstone"])


judge(check)
