"""What a forcing has lost is not undone by a restore of a moment in between.

1. The store's folder is copied. Ann logs in on a phone and a tablet, Bob registers, and a backup is taken.
2. Ann logs the phone out. Bob's password is changed, and Cy is made an admin.
3. The store returns to its copy, and recovery is forced. Then the backup is restored.

The tablet must work. The phone and Bob's old password must not, and the lost history must grant nothing.
With --control the store keeps its folder.
"""

from door_kit import log_in, status_of
from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites
from promises.client import PASSWORD, eventually
from warden_kit import try_api


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("log-1", "store-1", "sync-1")
        ann, cy = await site.user("ann"), await site.user("cy")
        await site.stop("store-1")
        site.copy_disks("store-1")
        site.start("store-1")
        await site.in_order()
        phone, tablet, _ = await ann.another(), await ann.another(), await site.user("bob")
        await site.must("backup", site.folder / "backup")
        await phone.must("POST", "/logout", {})
        await site.must("accounts", "reset-password", "bob", stdin=b"one that has not leaked")
        await site.must("accounts", "make-admin", "cy")
        await archived(site)

        async def is_lost() -> bool:
            return "history is lost" in (await site.admin("status"))[1]

        if not CONTROL:
            site.kill("store-1")
            site.roll_back("store-1")
            site.start("store-1")
            assert await eventually(is_lost, 120, 0.5)
            await site.must("force-recovery", "--accept-lost-writes")
            await archived(site)
        await site.stop()
        site.wipe(*site.keepers)
        said = [await site.must("restore", site.folder / "backup", "--take-over", on=name) for name in site.keepers]
        print(*said)
        site.start()
        await site.in_order()
        got = [await status_of(site, it.token) for it in (tablet, phone)]
        got += [(await log_in(site, "bob", PASSWORD)).status, (await try_api(cy, "GET", "/v2/users")).status]
        faults = [f"the tablet, the phone, the old password and Cy get {got}"] * (got != [200, 401, 403, 403])
        is_out = (await log_in(site, "bob", "one that has not leaked")).status != 200
        return faults + ["nothing says that Bob needs a password"] * (is_out and "@bob:" not in "".join(said))


run(main)
