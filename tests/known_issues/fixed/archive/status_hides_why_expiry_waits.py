"""The status says why messages and moments stay that the clock makes due (clocks.md).

A server has a policy and an archive. The operator's clock goes ten days ahead, and then the server's.
With --control each clock stays right, and nothing may be said.
"""

from keeping_kit import DAY, archived, clock, restart_at, with_archive
from ops import CONTROL, Site, run, sites
from promises.client import eventually

AHEAD = 10 * DAY


async def says(site: Site, words: str, ahead: int = 0) -> bool:
    async def has_them() -> bool:
        with clock(ahead):
            return words in (await site.admin("status"))[1]

    return bool(await eventually(has_them, 60, 0.3))


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        site.settings += "[retention]\ndefault_days = 2\n"
        await site.launch("node-1")
        await archived(site)
        if "clock" in (status := await site.in_order()) or CONTROL:
            return [f"it says: {status}"] * ("clock" in status)
        if not await says(site, "Retention is up to 240 hours behind", AHEAD):
            return ["nothing says that retention waits"]
        await restart_at(site, AHEAD)
        wanted = ("clock of node-1 is 240 hours ahead", "expiry is up to 72 hours behind")
        return [f"nothing says that the {it}" for it in wanted if not await says(site, it)]


run(main)
