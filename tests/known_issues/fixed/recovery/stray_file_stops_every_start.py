"""A node whose database is damaged sets it aside and catches up, with no operator.

1. store-3 is stopped. A file appears in `db/rows/`, or with --folder a folder of tables becomes a file, as after a bad repair.
2. It is started, and again whenever it exits.

The cluster must come to be in order. With --control that folder of tables is deleted instead.
"""

import shutil
import sys

from ops import CONTROL, run, sites
from recovering import LOGS, STORES, populate, supervise


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch(*LOGS, *STORES, "sync-1")
        await populate(site, 2)
        await site.stop("store-3")
        rows = site.data("store-3") / "db" / "rows"
        tables = next(rows.glob("*/tables"))
        if CONTROL or "--folder" in sys.argv:
            shutil.rmtree(tables)
        if not CONTROL:
            (tables if "--folder" in sys.argv else rows / ".stray").touch()
        site.start("store-3")
        exits = await supervise(site, 10)
        code, output = await site.admin("status", "--wait", 10)
        print(output, site.log("store-3").splitlines()[-1])
        return [f"store-3 exited {len(exits)} times with { ({code for _, code in exits}) }, and never started"] * (code != 0)


run(main)
