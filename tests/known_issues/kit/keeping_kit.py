"""What the scripts on backups, retention and erasure share: the operator's kit, a clock that can be set, and an archive."""

import asyncio
import glob
import os
import re
import time
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime
from pathlib import Path
from unittest import mock

from ops import Site
from promises.client import eventually

DAY = 86400


@contextmanager
def clock(seconds: float) -> Iterator[None]:
    """Programs that start in here find the wall clock so far ahead, or behind if negative. It needs `faketime`."""
    # The program `faketime` fails if a killed node had its process id, and left shared memory behind.
    faked = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME": f"{int(seconds):+d}"}
    faked |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
    with mock.patch.dict(os.environ, faked):
        yield


async def restart_at(site: Site, seconds: float) -> None:
    """Stops every node, and starts it with its clock so far off."""
    await site.stop()
    with clock(seconds):
        site.start()


def with_archive(site: Site, keep_days: int = 7, folder: Path | None = None) -> Path:
    folder = folder or site.folder / "archive"
    folder.mkdir(parents=True, exist_ok=True)
    site.settings += f'[archive]\nfolder = "{folder}"\nkeep_days = {keep_days}\n'
    return folder


def stamp(seconds: float | None = None) -> str:
    return datetime.fromtimestamp(seconds or time.time(), UTC).isoformat(timespec="milliseconds").replace("+00:00", "Z")


async def archived(site: Site) -> str:
    """Waits until the archive's latest moment has all that was written, and gives its time."""
    position = int(re.findall(r"position (\d+)", await site.in_order())[0])

    async def latest() -> list[str]:
        found = re.findall(r"position (\d+), as of (\S+),", (await site.admin("verify", "--archive"))[1])
        return [moment for reached, moment in found if int(reached) >= position]

    assert await eventually(latest, 40, 0.5)
    return (await latest())[0]


async def restore_archive(site: Site, *arguments: str) -> tuple[int, str]:
    """Stops the nodes, empties their disks and fills them from the archive. Returns how the last command ended."""
    await site.stop()
    site.wipe(*site.keepers)
    ends = await asyncio.gather(*(site.admin("restore", "--archive", *arguments, on=name) for name in site.keepers))
    return max(ends)


async def restore_in_place(site: Site, backup: str) -> None:
    await archived(site)
    await site.stop()
    site.wipe("node-1")
    print(await site.must("restore", site.folder / backup, "--take-over", on="node-1"))
    site.start()
    await site.in_order()
    await asyncio.sleep(3)
