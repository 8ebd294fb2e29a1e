"""If a later object is damaged, a restore "says so and goes on" (archive.md).

1. A backup is taken beside an archive. Ann's stolen phone is logged out, which makes the archive's last cut.
2. One bit of that cut flips.
3. The backup is restored, or with --moment the archive's moment of that time.
   The phone must stay out, or the command must warn.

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
        print(output := await site.must("restore", *source, "--take-over", on="node-1"))
        site.start()
        await site.in_order()
        is_told = any(words in output for words in ("not kept", "may be undone", "Repeat", "damaged"))
        return ["the phone is logged in, and the restore warned of nothing"] * (await status_of(site, phone.token) == 200 and not is_told)


run(main)
