"""When the newer disks return, the refusals end.

After an outage log-1, store-1 and store-2 start on old disks, and store-3 on its right one. The status says that history is lost.
The operator stops all but store-3, puts the newer disks back, and starts them. With `--control` store-3 is restarted with them.
"""

import asyncio

from ops import CONTROL, in_room, run, say, sites

BACK = ["log-1", "store-1", "store-2"]


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch(*BACK, "store-3", "sync-1")
        ann = await site.user("ann")
        rooms = [await ann.create_room() for _ in range(8)]
        site.kill()
        site.copy_disks(*BACK)
        site.start()
        await site.in_order()
        for _ in range(3):
            for room in rooms:
                await say(ann, room, "newer")

        def swap() -> None:
            for name in BACK:
                home = site.folder / name
                (home / "data").rename(home / "was")
                (home / "copy").rename(home / "data")
                (home / "was").rename(home / "copy")

        site.kill()
        swap()
        site.start()
        for _ in range(80):
            status = (await site.admin("status"))[1]
            if "history is lost" in status:
                break
            await asyncio.sleep(0.25)
        else:
            raise RuntimeError(f"no loss was shown:\n{status}")
        await asyncio.sleep(4)

        stopped = BACK + ["sync-1"] + ["store-3"] * CONTROL
        site.kill(*stopped)
        swap()
        site.start(*stopped)
        unwell, status = await site.admin("status", "--wait", 30)
        if not unwell:
            await say(ann, rooms[0], "again")
            return []
        print(status)
        reply = await ann.call("PUT", in_room(rooms[0], "send/m.room.message/x"), {"body": "x"}, patience=12)
        print("a write:", reply)
        if "waiting for store-3" not in status or not site.is_running("store-3") or reply.status == 200:
            raise RuntimeError("it is unwell in another way")
        print("force-recovery says:", (await site.admin("force-recovery"))[1])
        site.kill("store-3")
        site.start("store-3")
        print("in order after a restart of store-3:", (await site.admin("status", "--wait", 30))[0] == 0)
        return ["30 s after every newer disk is back, two stores still wait for a third that runs, and writes fail"]


run(main)
