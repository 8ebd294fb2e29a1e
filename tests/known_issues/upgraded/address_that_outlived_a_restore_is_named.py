"""The finalize names an address that outlived a password, also if a restore has brought that password.

LAST_RELEASE names the last release, whose `reset-password` leaves addresses. With `--control` nothing is restored.
"""

import os

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        with_archive(site)
        await site.launch("node-1")
        for name in "ann", "bob":
            await site.user(name)
            await site.must("accounts", "add-email", name, f"{name}@mail.example")
        await site.must("backup", site.folder / "1")
        await site.must("accounts", "reset-password", "ann", stdin=b"a new password\n")
        if not CONTROL:
            await restore_in_place(site, "1")
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        said = await site.must("finalize")
        return [f"the finalize says {said!r}"] * ("ann@mail" not in said or "bob@mail" in said)


run(main)
