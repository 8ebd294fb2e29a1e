"""Nothing is written to an archive folder that is not the one that the other nodes see, and the status says so.

1. Three machines have all roles. On each, the archive's path is a local folder, as when nobody mounted the share.
2. Ann says "first". The log's leader restarts, so that another leads. She says "second", and 12 s pass.
3. Either the status names the archive's failure, or `restore --archive` gives the same moment on every machine.

With --control the three paths lead to one folder.
"""

import asyncio
import re

from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        site.settings = '[archive]\nfolder = "/ARCHIVE"\n'
        site.add("node-1", "node-2", "node-3")
        site.plan()
        site.hand_out()
        for name in site.nodes:
            folder = site.folder / ("" if CONTROL else name) / "archive"
            folder.mkdir(exist_ok=True)
            site.config(name).write_text(site.config(name).read_text().replace("/ARCHIVE", str(folder)))
        site.start()
        code, status = await site.admin("status", "--wait", 30, on="node-1")
        if "archive" in status.partition("Not in order")[2]:
            return []
        assert code == 0, status
        ann = await site.user("ann")
        room = await ann.create_room()
        await say(ann, room, "first")
        await asyncio.sleep(4)
        await site.stop(leader := re.search(r"^log +(\S+)", status, re.MULTILINE)[1])
        await asyncio.sleep(6)
        site.start(leader)
        await say(ann, room, "second")
        await asyncio.sleep(12)
        status = (await site.admin("status", on="node-1"))[1]
        if "archive" in status.partition("Not in order")[2]:
            return []
        site.kill()
        site.wipe(*site.nodes)
        ends = {(await site.admin("restore", "--archive", on=name))[1].splitlines()[-1].split(", is restored")[0] for name in site.nodes}
        return [] if len(ends) == 1 else [f"the status said {status.splitlines()[-1]!r}, and the machines restore {sorted(ends)}"]


run(main)
