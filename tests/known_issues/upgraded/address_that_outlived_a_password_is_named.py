"""Addresses are listed and ended at each step of an upgrade, and the finalize names those that outlived a password.

LAST_RELEASE names the last release, whose `reset-password` leaves addresses. With `--control` it resets no password.
"""

import os

from ops import CONTROL, run, sites

NAMES, NEW = ["ann", "bob", "cy", "dee", "eve"], b"a new password\n"


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        for name in NAMES:
            await site.user(name)
            await site.must("accounts", "add-email", name, f"{name}@mail.example")
        if not CONTROL:
            await site.must("accounts", "reset-password", "ann", stdin=NEW)
        # The store still runs the last release.
        site.program = new
        await site.must("accounts", "reset-password", "bob", stdin=NEW)
        await site.stop()
        site.start()
        await site.in_order()
        await site.must("accounts", "reset-password", "cy", stdin=NEW)
        await site.must("accounts", "remove-email", "dee", "dee@mail.example")
        kept = [name for name in NAMES if await site.must("accounts", "emails", name)]
        said = await site.must("finalize")
        named = [name for name in NAMES if f"{name}@mail.example" in said]
        wrong = {
            f"before the finalize, {kept} have addresses": kept != ["ann", "eve"],
            f"the finalize says {said!r}": named != ["ann"] * (not CONTROL),
        }
        return [what for what, holds in wrong.items() if holds]


run(main)
