"""After a restore, nobody gets a lost account's name.

The last release (LAST_RELEASE) takes a backup, and then Bob registers. This build restores it, and that release runs on that.
A stranger asks for Bob's name.
With --control this build runs on it.
"""

import os

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        new, old = site.program, os.environ["LAST_RELEASE"]
        site.program = old
        await site.launch("node-1")
        await site.user("ann")
        await site.must("backup", site.folder / "backup")
        await site.user("bob")
        await site.stop()
        site.wipe("node-1")
        site.program = new
        await site.must("restore", site.folder / "backup", "--take-over", on="node-1")
        site.program = new if CONTROL else old
        site.start()
        await site.in_order()
        try:
            await site.user("bob")
        except RuntimeError as refusal:
            print(refusal)
            return []
        return ["a stranger is Bob"]


run(main)
