"""After a restore, nobody can register a name that may be a lost account's.

The last release takes a backup, and Ann registers. This build restores it, and the last release starts on that. A stranger registers
her name. With --control this build starts. LAST_RELEASE names the last release.
"""

import os

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        await site.must("backup", site.folder / "backup")
        await site.user("ann")
        await site.stop()
        site.wipe("node-1")
        old, site.program = site.program, new
        await site.must("restore", site.folder / "backup", on="node-1")
        site.program = new if CONTROL else old
        site.start()
        await site.in_order()
        try:
            await site.user("ann")
        except RuntimeError as refusal:
            assert "restored from a backup" in str(refusal), refusal
            return []
        return ["a stranger has Ann's name"]


run(main)
