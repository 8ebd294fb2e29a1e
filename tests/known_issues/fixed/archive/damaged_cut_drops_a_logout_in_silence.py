"""If a later object is damaged, a restore is refused, and undoes no logout (backup.md).

1. A backup is taken beside an archive. Ann's stolen phone is logged out, which makes the archive's last cut.
2. One bit of that cut flips.
3. The backup is restored, or with --moment the archive's moment of that time.
   The phone must stay out, or the command must fail and name the damage.

With --control nothing is damaged.
"""

import asyncio
import sys

from door_kit import status_of
from keeping_kit import stamp, with_archive
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        archive = with_archive(site)
        await site.launch("node-1")
        phone = await site.user("ann")
        await site.must("backup", site.folder / "backup")
        await asyncio.sleep(7)
        moment, earlier = stamp(), set(archive.rglob("*"))
        await phone.must("POST", "/logout", {})
        await asyncio.sleep(7)
        site.kill()
        cuts = [it for it in set(archive.rglob("*")) - earlier if it.is_file() and "cut" in str(it.relative_to(archive))]
        assert cuts
        for cut in cuts * (not CONTROL):
            data = bytearray(cut.read_bytes())
            data[len(data) // 2] ^= 1
            cut.write_bytes(data)
        site.wipe("node-1")
        source = ["--archive", "--at", moment] if "--moment" in sys.argv else [site.folder / "backup"]
        code, output = await site.admin("restore", *source, "--take-over", on="node-1")
        if code != 0:
            return [f"the restore fails for another reason: {output}"] * (CONTROL or "is damaged" not in output)
        site.start()
        await site.in_order()
        return ["the phone is logged in"] * (await status_of(site, phone.token) == 200)


run(main)
