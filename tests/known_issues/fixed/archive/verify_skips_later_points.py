"""`verify --archive --at` reads everything that a restore would (backup.md), and a restore reads the latest point too.

One bit flips in what was archived after that time. With --control none does.
"""

from keeping_kit import archived, with_archive
from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        archive = with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        moment, earlier = await archived(site), set(archive.glob("*/slices/*"))
        await say(ann, room, "later")
        await archived(site)
        await site.stop()
        for file in [] if CONTROL else set(archive.glob("*/slices/*")) - earlier:
            file.write_bytes(bytes(it ^ (nth == 20) for nth, it in enumerate(file.read_bytes())))
        verified, said = await site.admin("verify", "--archive", "--at", moment)
        site.wipe("node-1")
        restored, _ = await site.admin("restore", "--archive", "--at", moment, on="node-1")
        assert bool(restored) != CONTROL
        return [f"verify says: {said.strip()}"] * (bool(verified) != bool(restored))


run(main)
