"""No acknowledged write is lost, unless the operator accepts that (promises.md).

All disks but one store's return to snapshots, and that store stays down with the newer writes. The operator wrongly says that no disk went
back, and nothing can tell. With --control no disk does.
"""

import shutil

from ops import CONTROL, in_room, run, say, sites
from promises.client import eventually
from recovering import copy_running


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch("log-1", "store-1", "store-2", "store-3", "sync-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        copy_running(site, *(others := ["log-1", "store-1", "store-2"]))
        event = await say(ann, room, "acknowledged")
        site.kill()
        for data in [] if CONTROL else map(site.data, others):
            # Files keep their identity in a snapshot, so they are overwritten in place.
            snapshot = data.with_name("copy")
            for file in [it for it in data.rglob("*") if not (snapshot / it.relative_to(data)).exists()][::-1]:
                file.rmdir() if file.is_dir() else file.unlink()
            shutil.copytree(snapshot, data, dirs_exist_ok=True)
        site.start(*others, "sync-1")

        async def is_taken() -> bool:
            return (await site.admin("no-disk-went-back"))[0] == 0

        assert await eventually(is_taken, 120, 0.5)
        await site.listening()
        page = await ann.insist("GET", in_room(room, "messages?dir=b"))
        return ["the message is lost"] * (event not in str(page))


run(main)
