"""What was done after one restore is kept by a nearer one (backup.md), also if a later moment was restored with
--exactly in between.

1. Backup 1. Ann and Bob register. Backup 2. Backup 1 is restored, which keeps both.
2. Ann logs out, and Bob's password is reset. Backup 3, which has both changes, is restored with --exactly. Both
   still hold.
3. Backup 2 is restored. Ann's token, Bob's old token and his old password must not work.

With --control backup 3 is restored without --exactly.
"""

from keeping_kit import archived, restore_in_place, with_archive
from ops import CONTROL, run, sites
from promises.client import PASSWORD
from warden_kit import log_in


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        await site.user("cy")
        await site.must("backup", site.folder / "1")
        ann, bob = await site.user("ann"), await site.user("bob")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "1")
        await ann.must("POST", "/logout", {})
        await site.must("accounts", "reset-password", "bob", stdin=b"one that has not leaked")
        await site.must("backup", site.folder / "3")
        await archived(site)
        await site.stop()
        site.wipe("node-1")
        await site.must("restore", site.folder / "3", "--take-over", *["--exactly"] * (not CONTROL), on="node-1")
        site.start()
        await site.in_order()

        async def tried() -> list[int]:
            return [*[(await it.call("GET", "/devices")).status for it in (ann, bob)], (await log_in(site, "bob", PASSWORD)).status]

        assert await tried() == [401, 401, 403]
        await restore_in_place(site, "2")
        got = await tried()
        return [f"Ann's token, Bob's token and his old password get {got}"] * (got != [401, 401, 403])


run(main)
