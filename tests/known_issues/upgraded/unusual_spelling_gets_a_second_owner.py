"""An address that is added in an unusual spelling before the finalize is found by the usual one, and has one owner (email.md).

LAST_RELEASE names the last release. With --control the upgrade is finalized first.
"""

import os

from door_kit import log_in
from ops import CONTROL, run, sites

SPELLINGS = {"ann@bu\u0308cher.example": "ann@bücher.example", "ann@\uff4dail.example": "ann@mail.example"}


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        for name in "ann", "bob":
            await site.user(name)
        await site.stop()
        site.program = new
        site.start()
        await site.in_order()
        await site.listening()
        if CONTROL:
            await site.must("finalize")
            await site.in_order()
        wrong = []
        for unusual, usual in SPELLINGS.items():
            await site.must("accounts", "add-email", "ann", unusual)
            for it in unusual, usual:
                wrong += [f"{it!a} does not log her in"] * ((await log_in(site, it)).status != 200)
                wrong += [f"Bob is given {it!a}"] * ((await site.admin("accounts", "add-email", "bob", it))[0] == 0)
        return wrong


run(main)
