"""A restore brings back no bridge that has been removed (backup.md: bridges' tokens that have ended hold).

1. Backup 1 has no bridge. `irc` and `relay` are added. Backup 2.
2. Backup 1 is restored. The operator adds `relay` again from its file, and then removes it.
3. Backup 2 is restored. The token of `relay` must not work.

With --control step 2 only removes it.
"""

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites
from warden_kit import Bridge


async def main() -> list[str]:
    async with sites() as (site,), Bridge("irc") as irc, Bridge("relay") as relay:
        with_archive(site)
        await site.launch("node-1")
        await site.user("ann")
        await site.must("backup", site.folder / "1")
        await irc.add(site, users="@irc_.*")
        bot = await relay.add(site, users="@relay_.*")
        await site.must("backup", site.folder / "2")
        if not CONTROL:
            await restore_in_place(site, "1")
            await relay.add(site, users="@relay_.*")
        await site.must("bridges", "remove", "relay")
        assert (await bot.call("GET", "/account/whoami")).status == 401
        await restore_in_place(site, "2")
        reply, listed = await bot.call("GET", "/account/whoami"), await site.must("bridges", "list")
        return [f"the removed bridge's token gets {reply}, and the list is {listed!r}"] * (reply.status != 401)


run(main)
