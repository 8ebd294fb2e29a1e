"""With full disks the runbook's "add a store" helps, and a backup can be taken.

Three machines with every role, as in docs/several-machines.md, fill up together
(`disk_quota_mib`). The operator takes a backup, adds a machine with a large disk, and drains a full one.
--control stops writing before the disks are full.
"""

import asyncio
import base64
import os

from ops import CONTROL, in_room, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        site.add("node-1", "node-2", "node-3")
        site.plan()
        site.hand_out()
        for file in map(site.config, site.nodes):
            file.write_text(file.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 120\n"))
        site.start()
        await site.in_order()
        await asyncio.sleep(1)
        ann = await site.user("ann")
        rooms = [await ann.create_room() for _ in range(8)]
        for number in range(5 if CONTROL else 2000):
            body = {"body": base64.b64encode(os.urandom(40_000)).decode()}
            sent = [ann.call("PUT", in_room(room, f"send/m.test/{number}"), body) for room in rooms]
            if all(reply.status != 200 for reply in await asyncio.gather(*sent)):
                break
        print((await site.admin("status"))[1].split("\n\n")[-1])

        faults = []
        code, output = await site.admin("backup", site.folder / "backup")
        print("backup:", output)
        faults += ["no backup can be taken"] * code
        site.add("node-4")
        site.plan()
        site.hand_out("node-4")
        site.start("node-4")
        await asyncio.sleep(10)
        faults += ["the new node cannot join"] * ("\nnode-4 " not in (await site.admin("status"))[1])
        code, output = await site.admin("drain", "node-1")
        print("drain:", output)
        return faults + ["no node can be drained"] * code


run(main)
