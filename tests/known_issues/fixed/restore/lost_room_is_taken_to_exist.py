"""A room that a restore has lost can be made again, although sync still tells its members to drop it.

1. A backup is taken. Ann gets her first notice, and a room with an alias is imported.
2. The backup is restored. Ann forgets the room of notices, and the import is sent again.
3. Her next notice must arrive, and the alias must lead to the room.

With --control nothing happens between the backup and the restore.
"""

from forkcheck.common import escape
from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, in_room, patiently, run, sites
from promises.client import eventually, sync_path


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        entry = {"key": "lobby", "creator": ann.user, "created_ts": 1700000000000, "settings": {"room_alias_name": "lobby"}}
        await site.must("backup", site.folder / "1")
        if not CONTROL:
            await site.must("notice", "--to", "ann", "before the restore")
            assert (await site.admin_post("/rooms", {"rooms": [entry]}))[0] == 200
        held = await ann.sync()
        lost = set(held.get("rooms", {}).get("join", {}))
        await restore_in_place(site, "1")

        async def are_withdrawn() -> bool:
            return lost <= set((await patiently(ann, "GET", sync_path(held["next_batch"]))).get("rooms", {}).get("leave", {}))

        assert await eventually(are_withdrawn, 60)
        for room in lost:
            await patiently(ann, "POST", in_room(room, "forget"), {})
        await site.must("notice", "--all", "after the restore")
        room = (await site.admin_post("/rooms", {"rooms": [entry]}))[1]["rooms"][0]["room_id"]
        found = await ann.call("GET", "/directory/room/" + escape(f"#lobby:{site.name}"))
        faults = ["Ann lacks the notice"] * ("after the restore" not in str(await ann.sync()))
        return faults + [f"the alias gives {found}"] * (found.body.get("room_id") != room)


run(main)
