"""`take-over` is refused on a node that cannot see what the archive has (rehearsals.md).

A device logs out at the server after a rehearsal's data was taken. The command runs on a sync node whose archive is an empty
mount point, and then on one whose file names none. With --control that node has the archive.
"""

import re

from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites
from rehearsing import start_rehearsal
from restoring import twin_of


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        archive = with_archive(real)
        await real.launch("node-1")
        thief = await real.user("ann")
        await archived(real)
        twin.add("sync-1")
        twin_of(real, twin, real.settings)
        await twin.must("restore", "--archive", "--rehearsal", on="node-1")
        await start_rehearsal(twin)
        await thief.insist("POST", "/logout", {})
        await archived(real)
        await real.stop()
        (empty := twin.folder / "mountpoint").mkdir()
        text = twin.config("sync-1").read_text()
        blind = {"an empty folder": text.replace(str(archive), str(empty)), "no archive": re.sub(r"\[archive\]\n(\w.*\n)*", "", text)}
        for what, changed in blind.items():
            assert changed != text
            twin.config("sync-1").write_text(text if CONTROL else changed)
            code, said = await twin.admin("take-over", on="sync-1")
            if not code:
                return [f"it takes over beside {what}"]
            assert ("the server went on" if CONTROL else "cannot tell") in said, said
        return []


run(main)
