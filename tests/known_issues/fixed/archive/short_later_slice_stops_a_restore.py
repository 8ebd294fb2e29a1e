"""If a later object of the archive is damaged or cut short, a restore is refused, and succeeds with `--exactly`.

1. A backup is taken, which is also the moment to restore. Ann then writes, and the node is stopped.
2. The slices that were written after the moment are cut to no bytes.
3. The backup is restored, and then the moment. Both are whole, so `--exactly` must be offered, and succeed.

With --control the slices keep their length, and are filled with zeros.
With --unreadable they cannot be opened, which must have the same outcome for the backup.
"""
# Also: --unreadable

import asyncio
import sys

from keeping_kit import stamp, with_archive
from ops import CONTROL, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        archive, backup = with_archive(site), site.folder / "backup"
        await site.launch("node-1")
        ann = await site.user("ann")
        room = await ann.create_room()
        await site.must("backup", backup)
        await asyncio.sleep(7)
        moment, earlier = stamp(), set(archive.glob("*/slices/*"))
        await say(ann, room, "later")
        await asyncio.sleep(5)
        await site.stop()
        later = set(archive.glob("*/slices/*")) - earlier
        assert later
        for file in later:
            file.write_bytes(bytes(file.stat().st_size * CONTROL))
        faults, sources = [], {"backup": [str(backup)], "earlier moment": ["--archive", "--at", moment]}
        if "--unreadable" in sys.argv and not CONTROL:
            del sources["earlier moment"]
            for file in later:
                file.unlink()
                file.symlink_to(file)
        for name, source in sources.items():
            code, output = await site.admin("verify", *source)
            assert "is intact" in output and (code == 0 if name == "backup" else code == 1 and "--exactly" in output), output
            site.wipe("node-1")
            code, output = await site.admin("restore", *source, on="node-1")
            faults += [f"the {name} is not refused: {output}"] * (code == 0 or "add --exactly" not in output)
            site.wipe("node-1")
            code, output = await site.admin("restore", *source, "--exactly", on="node-1")
            faults += [f"the {name} is whole, and its restore says: {output.splitlines()[-1]}"] * bool(code)
        return faults


run(main)
