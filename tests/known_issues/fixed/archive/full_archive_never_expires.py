"""backup.md: each hour the leader deletes what no moment needs, and redacted text leaves within `keep_days` + 8 days.

That must also hold when the archive's disk is full, where it is the only way to get room again.

1. One node archives, with `keep_days = 1`, to a tmpfs of its own with 1 GiB and 40 MiB. It needs `unshare` and `faketime`.
2. Ann sends 20 MiB of messages, and the operator purges them. The node runs on each of the next days, until the
   hour that holds those messages is one day from expiring. (Each day is a restart with the clock set on.)
3. Ann sends more, until the archive's disk has under 1 GiB free. Nothing but the archive is on it.
4. The node runs for ten more days. By then the purged messages must have left the archive, and it must be written again.

With --control the disk has 2 GiB.
"""

import asyncio
import os
import re
import secrets
import shutil
import subprocess
import sys

from keeping_kit import DAY, clock, restart_at, with_archive
from ops import CONTROL, run, say, sites

if "IN_OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, "-B", *sys.argv], os.environ | {"IN_OWN_MOUNTS": "1"})


async def main() -> list[str]:
    async with sites() as (site,):
        site.partitions = 1
        archive = with_archive(site, keep_days=1)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={2048 if CONTROL else 1064}m", "none", archive], check=True)
        try:
            await site.launch("node-1")
            ann = await site.user("ann")
            room = await ann.create_room()
            secret = secrets.token_urlsafe(30)

            async def fill(mebibytes: int) -> None:
                for _ in range(mebibytes):
                    await asyncio.gather(*(say(ann, room, secrets.token_urlsafe(39000)) for _ in range(20)))

            def holders() -> list[str]:
                files = [it for it in archive.rglob("*") if it.is_file()]
                return [str(it.relative_to(archive)) for it in files if secret.encode() in it.read_bytes()]

            async def live(day: float, seconds: float) -> str:
                await restart_at(site, day * DAY)
                await asyncio.sleep(seconds)
                with clock(day * DAY):
                    status = (await site.admin("status"))[1]
                # Every status says how recent the archive is, and this one also that the clock has jumped.
                usual = re.compile(r"The archive holds everything up to \d+ s ago\.$|The archive's expiry is up to \d+ hours behind")
                problems = [line for line in status.splitlines() if "archive" in line and not usual.search(line)]
                print(f"day {day}: {shutil.disk_usage(archive).free >> 20} MiB free", *problems)
                return " ".join(problems)

            await say(ann, room, secret)
            await fill(20)
            await site.must("rooms", "purge-history", room, "--keep-days", 0, "--for-good")
            await asyncio.sleep(32)  # The replica rewrites its rows.
            await live(1.1, 9)
            await fill(24)
            await asyncio.sleep(8)
            for day in (3, 5, 7, 9, 11):
                problems = await live(day, 9)
            await site.stop()
            faults = [f"11 days after the purge, its text is in {name}" for name in holders()]
            return faults + ([f"and nothing is archived: {problems}"] if problems else [])
        finally:
            site.kill()
            subprocess.run(["umount", "-l", archive], check=False)


run(main)
