"""A restore finishes although nobody reads what it prints, as in `halyard admin restore | head`.

With --control its output is read.
"""

import asyncio
import os

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "backup")
        await site.stop()
        site.wipe("node-1")
        reading, writing = os.pipe()
        if not CONTROL:
            os.close(reading)
        command = [site.program, "admin", "--config", site.config("node-1"), "restore", site.folder / "backup", "--take-over"]
        restore = await asyncio.create_subprocess_exec(*command, stdout=writing, stderr=writing)
        if code := await restore.wait():
            return [f"the restore ended with {code}"]
        site.start()
        await site.in_order()
        await ann.insist("GET", "/account/whoami")
        return []


run(main)
