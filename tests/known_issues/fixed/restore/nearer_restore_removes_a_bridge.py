"""A restore has the bridges of its backup, unless their tokens have ended since (backup.md).

1. A server has the bridge `first`. Backup 1. The bridge `second` is added. Backup 2.
2. Backup 1 is restored, and then backup 2. Nobody touches a bridge in between.
3. `second` must be registered, and its token work.

With --control backup 2 is restored both times.
"""

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites
from warden_kit import Bridge


async def main() -> list[str]:
    async with sites() as (site,), Bridge("first") as first, Bridge("second") as second:
        with_archive(site)
        await site.launch("node-1")
        await site.user("ann")
        await first.add(site, users="@first_.*")
        await site.must("backup", site.folder / "1")
        bot = await second.add(site, users="@second_.*")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "2" if CONTROL else "1")
        await restore_in_place(site, "2")
        reply, listed = await bot.call("GET", "/account/whoami"), await site.must("bridges", "list")
        return [f"the token of `second` gets {reply}, and the list is {listed!r}"] * (reply.status != 200)


run(main)
