"""A restore has the bridges of its backup, unless their tokens have ended since (archive.md).

1. A server has the bridge `first`. Backup 1. The bridge `second` is added. Backup 2.
2. Backup 1 is restored. The namespace of `first` is changed twice.
3. Backup 2 is restored. Nobody has removed `second`, so it must be registered.

With --control step 2 changes no bridge.
"""

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites
from warden_kit import Bridge


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        first, second = Bridge("first"), Bridge("second")
        await first.add(site, {"url": None}, users="@first_.*")
        await site.must("backup", site.folder / "1")
        await second.add(site, {"url": None}, users="@second_.*")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "1")
        for users in [] if CONTROL else ["@(first|one)_.*", "@(first|one|uno)_.*"]:
            await first.add(site, {"url": None}, users=users)
        await restore_in_place(site, "2")
        listed = await site.must("bridges", "list")
        assert "first" in listed, listed
        return ["the bridge `second` is removed"] * ("second" not in listed)


run(main)
