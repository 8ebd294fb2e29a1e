"""What was done after one restore is kept by a nearer one (backup.md), also if a forcing came in between.

1. Backup 1. Ann and Bob register. Backup 2. Backup 1 is restored, which keeps both.
2. The store's folder is copied. Ann logs out, and Bob's password is reset. The store returns to its copy, and
   recovery is forced.
3. Backup 2 is restored. Ann's token, Bob's old token and his old password must not work.

With --control the store keeps its folder.
"""

from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites
from promises.client import PASSWORD, eventually
from warden_kit import log_in


async def main() -> list[str]:
    async with sites() as (site,):

        async def restore(name: str) -> None:
            await archived(site)
            await site.stop()
            site.wipe(*site.keepers)
            print(*[await site.must("restore", site.folder / name, "--take-over", on=it) for it in site.keepers])
            site.start()
            await site.in_order()

        async def is_lost() -> bool:
            return "history is lost" in (await site.admin("status"))[1]

        with_archive(site)
        await site.launch("log-1", "store-1", "sync-1")
        await site.user("cy")
        await site.must("backup", site.folder / "1")
        ann, bob = await site.user("ann"), await site.user("bob")
        await site.must("backup", site.folder / "2")
        await restore("1")
        await site.stop("store-1")
        site.copy_disks("store-1")
        site.start("store-1")
        await site.in_order()
        await ann.insist("POST", "/logout", {})
        await site.must("accounts", "reset-password", "bob", stdin=b"one that has not leaked")
        await archived(site)
        if not CONTROL:
            site.kill("store-1")
            site.roll_back("store-1")
            site.start("store-1")
            assert await eventually(is_lost, 120, 0.5)
            await site.must("force-recovery", "--accept-lost-writes")
        await restore("2")
        got = [*[(await it.call("GET", "/devices")).status for it in (ann, bob)], (await log_in(site, "bob", PASSWORD)).status]
        return [f"Ann's token, Bob's token and his old password get {got}"] * (got != [401, 401, 403])


run(main)
