"""A restore keeps later departures from rooms (backup.md). A join that an earlier restore has lost is none.

1. Ann has a public room. Backup 1. Bob joins it, and a new private room of hers, to which Cat is invited.
   Backup 2. Bob leaves the public one.
2. Backup 1 is restored, and then backup 2. Only that leave may be repeated.

With --control backup 2 is restored both times.
"""

from keeping_kit import archived, restore_in_place, with_archive
from ops import CONTROL, in_room, patiently, run, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann, bob, cat = [await site.user(name) for name in ("ann", "bob", "cat")]
        public = await ann.create_room()
        await site.must("backup", site.folder / "1")
        private = await ann.create_room(preset="private_chat", invite=[bob.user, cat.user])
        for room in public, private:
            await bob.must("POST", in_room(room, "join"), {})
        await site.must("backup", site.folder / "2")
        await bob.must("POST", in_room(public, "leave"), {})
        await restore_in_place(site, "2" if CONTROL else "1")
        await restore_in_place(site, "2")

        async def has_left() -> bool:
            return public not in (await patiently(bob, "GET", "/joined_rooms"))["joined_rooms"]

        assert await eventually(has_left, 60)
        await archived(site)
        places = [(ann, "join"), (bob, "join"), (cat, "invite")]
        rooms = [(await patiently(user, "GET", "/sync")).get("rooms", {}).get(section, {}) for user, section in places]
        return [f"{user.user} is out of the private room" for (user, _), own in zip(places, rooms, strict=True) if private not in own]


run(main)
