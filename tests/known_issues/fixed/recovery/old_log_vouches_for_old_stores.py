"""A message that one store still holds must not be given up unasked, and a loss must show in the status.

1. store-3 dies. Snapshots are taken of the log nodes and of store-2.
2. A message is acknowledged. Only store-1 and store-2 have it.
3. All stop. The log nodes and store-2 return to their snapshots, and all but store-1 start.
4. A client writes, if the cluster lets it. Then store-1 starts on its newest folder.

The message must be readable, or the read refused, or the status not in order. With --control the log keeps its newest folders.
"""

import asyncio
import signal

from ops import CONTROL, Site, in_room, run, say, sites

LOGS = ["log-1", "log-2", "log-3"]


def snapshot(site: Site, names: str) -> None:
    """A filesystem's snapshot keeps inodes, so the two files whose inodes count are also linked."""
    for name in names:
        site.nodes[name].process.send_signal(signal.SIGSTOP)
    site.copy_disks(*names)
    for name in names:
        for file in ("origin", "syncs"):
            (site.folder / name / file).hardlink_to(site.data(name) / file)
        site.nodes[name].process.send_signal(signal.SIGCONT)


def return_to_snapshot(site: Site, names: str) -> None:
    site.roll_back(*names)
    for name in names:
        for file in ("origin", "syncs"):
            (site.folder / name / file).write_bytes((site.data(name) / file).read_bytes())
            (site.folder / name / file).replace(site.data(name) / file)


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await site.launch(*LOGS, "store-1", "store-2", "store-3", "sync-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(1)
        site.kill("store-3")
        await asyncio.sleep(4)
        snapshot(site, [*LOGS, "store-2"])
        await say(ann, room, "acknowledged")
        site.kill()
        return_to_snapshot(site, ["store-2", *([] if CONTROL else LOGS)])
        site.start(*(name for name in site.nodes if name != "store-1"))
        for _ in range(6):
            await asyncio.sleep(1)
            reply = await ann.call("PUT", in_room(room, "send/m.room.message/later"), {"body": "later"}, 3)
            if reply.status == 200:
                break
        print("a write without store-1:", reply)
        for _ in range(10):
            site.revive()
            await asyncio.sleep(1)
        code, status = await site.admin("status", "--wait", 15)
        page = await ann.call("GET", in_room(room, "messages?dir=b&limit=100"), None, 15)
        print(status, "outvoted:", [it.name for it in site.data("store-1").glob("outvoted/*")])
        if page.status != 200:
            print("the read is refused:", page)
            return []
        texts = [it["content"]["body"] for it in page.body["chunk"] if "body" in it["content"]]
        print("the room has", texts, "and the status exits with", code)
        return ["an acknowledged message is gone, and the status is in order"] * ("acknowledged" not in texts and code == 0)


run(main)
