"""A wrong login gets the same answer for an account's address and for nobody's, also while the directory is down.

With `--control` the directory is not named.
"""

import asyncio

from door_kit import log_in
from ops import CONTROL, run, sites
from rigs.launch import next_address


async def main() -> list[str]:
    async with sites() as (site,):
        site.settings = f'[sign_on.ldap]\nurl = "ldap://{next_address()}"\nbase = "dc=tern,dc=test"\n' * (not CONTROL)
        await site.launch("node-1")
        await site.user("ann")
        await site.must("accounts", "add-email", "ann", "ann@a.example")
        assert (await log_in(site, "ann@a.example")).status == 200
        known, unknown = await asyncio.gather(*(log_in(site, it, "wrong") for it in ("ann@a.example", "nobody@a.example")))
        return [f"her address gets {known}, and nobody's {unknown}"] * (known != unknown)


run(main)
