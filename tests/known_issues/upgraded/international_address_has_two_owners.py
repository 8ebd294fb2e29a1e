"""Both spellings of an international domain are one address, also if the last release stored it as it was typed.

LAST_RELEASE names the last release. With `--control` this release stores it. With `--mixed` one label was typed in each form, and
with `--invalid` the domain only looks like an international one. With `--wide` it has a full-width letter. Then its usual spelling
is found only after the finalize. With `--back` this release stores it before the finalize, and the last one must find it too.
"""
# Also: --mixed
# Also: --invalid
# Also: --wide
# Also: --back

import os
import sys

from door_kit import log_in
from ops import CONTROL, run, sites
from promises.client import eventually

SPELLINGS = ["ann@bücher.example", "ann@xn--bcher-kva.example"]
if "--mixed" in sys.argv:
    SPELLINGS = ["ann@bücher.xn--p1ai", "ann@xn--bcher-kva.xn--p1ai", "ann@bücher.рф"]
if "--invalid" in sys.argv:
    SPELLINGS = ["ann@xn--a.example"] * 2
if "--wide" in sys.argv:
    SPELLINGS = ["ann@\uff4dail.example", "ann@mail.example"]


async def main() -> list[str]:
    async with sites() as (site,):
        new, site.program = site.program, site.program if CONTROL else os.environ["LAST_RELEASE"]
        await site.launch("node-1")
        for name in "ann", "bob":
            await site.user(name)

        async def switch_to(program: str) -> None:
            await site.stop()
            site.program = program
            site.start()
            await site.in_order()
            await site.listening()

        old, goes_back = site.program, "--back" in sys.argv
        if goes_back:
            await switch_to(new)
        await site.must("accounts", "add-email", "ann", SPELLINGS[0])
        if goes_back:
            await switch_to(old)
            if (await log_in(site, SPELLINGS[0])).status != 200:
                return ["the last release does not find it"]
        await switch_to(new)
        if "--wide" in sys.argv:
            if (await log_in(site, SPELLINGS[0])).status != 200 or (await site.admin("accounts", "add-email", "bob", SPELLINGS[0]))[0] == 0:
                return ["it is not hers before the finalize"]
            await site.admin("finalize")

            async def is_found() -> bool:
                return (await log_in(site, SPELLINGS[1])).status == 200

            await eventually(is_found, 60)
        wrong = [f"{it} does not log her in" for it in SPELLINGS if (await log_in(site, it)).status != 200]
        wrong += [f"Bob is given {it}" for it in SPELLINGS if (await site.admin("accounts", "add-email", "bob", it))[0] == 0]
        await site.must("accounts", "remove-email", "ann", SPELLINGS[1])
        return wrong + ["it cannot be removed"] * bool(await site.must("accounts", "emails", "ann"))


run(main)
