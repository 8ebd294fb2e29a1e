"""What is done between two restores is kept by the second (backup.md), also a logout of all devices and a demotion.

1. Backup 1. Ann logs in on a phone and is made an admin. Backup 2.
2. Backup 1 is restored. She is made an admin again, as the docs say, and later unmade. She logs out of all devices.
3. Backup 2 is restored. The phone must be out, and she no admin.

With --control the first restore is of backup 2 too.
"""

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites
from warden_kit import try_api


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "1")
        phone = await ann.another()
        await site.must("accounts", "make-admin", "ann")
        await site.must("backup", site.folder / "2")
        await restore_in_place(site, "2" if CONTROL else "1")
        await site.must("accounts", "make-admin", "ann")
        await site.must("accounts", "unmake-admin", "ann")
        await ann.must("POST", "/logout/all", {})
        await restore_in_place(site, "2")
        faults = ["the phone's token works"] * ((await phone.call("GET", "/account/whoami")).status == 200)
        return faults + ["she is an admin again"] * ((await try_api(await ann.another(), "GET", "/v2/users")).status == 200)


run(main)
