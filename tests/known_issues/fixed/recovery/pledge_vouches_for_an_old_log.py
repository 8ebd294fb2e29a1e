"""A message that one store still holds must not be given up unasked, and a loss must show in the status.

1. store-3 dies, and log-3's disk fills, so it runs but takes no entries. Snapshots are taken of log-1, log-2 and store-2.
2. A message is acknowledged. Only store-1, store-2, log-1 and log-2 have it.
3. All but log-2 and log-3 crash. log-2 is stopped with SIGTERM, so it leaves a pledge with log-3. Space is freed on log-3.
4. The three return to their snapshots. log-2 starts, and 3 s later all the others but store-1.
5. A client writes, if the cluster lets it. Then store-1 starts on its newest folder.

The message must be readable, or the read refused, or the status not in order. With --control log-2 is killed, and leaves no pledge.
"""

import asyncio
import signal

from ops import CONTROL, Site, in_room, run, say, sites
from recovering import LOGS, STORES, fill, free, launch_with_quotas


def snapshot(site: Site, names: list[str]) -> None:
    """A filesystem's snapshot keeps inodes, so the two files whose inodes count are also linked."""
    for name in names:
        site.nodes[name].process.send_signal(signal.SIGSTOP)
    site.copy_disks(*names)
    for name in names:
        for file in ("origin", "syncs"):
            (site.folder / name / file).hardlink_to(site.data(name) / file)
        site.nodes[name].process.send_signal(signal.SIGCONT)


def return_to_snapshot(site: Site, names: list[str]) -> None:
    site.roll_back(*names)
    for name in names:
        for file in ("origin", "syncs"):
            (site.folder / name / file).write_bytes((site.data(name) / file).read_bytes())
            (site.folder / name / file).replace(site.data(name) / file)


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        await launch_with_quotas(site, [*LOGS, *STORES, "sync-1"], ["log-3"])
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(1)
        site.kill("store-3")
        fill(site, "log-3", free_mib=0)
        await asyncio.sleep(5)
        snapshot(site, [*LOGS[:2], "store-2"])
        await say(ann, room, "acknowledged")
        site.kill("store-1", "store-2", "sync-1")
        # log-2 must stop before it can win an election, which would bring log-3 up to date.
        site.nodes["log-1"].process.send_signal(signal.SIGSTOP)
        site.nodes["log-2"].process.send_signal(signal.SIGKILL if CONTROL else signal.SIGTERM)
        await asyncio.sleep(0.5)
        site.kill("log-1")
        await asyncio.to_thread(site.nodes["log-2"].process.wait, 40)
        assert CONTROL or "left a pledge with log-3" in site.log("log-2"), "there is no pledge"
        return_to_snapshot(site, [*LOGS[:2], "store-2"])
        free(site, "log-3")
        await asyncio.sleep(2)
        site.start("log-2")
        await asyncio.sleep(3)
        site.start("log-1", "store-2", "store-3", "sync-1")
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
