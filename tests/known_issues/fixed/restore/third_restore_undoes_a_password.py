"""What a restore kept is kept again (backup.md), also if the restored cluster was itself restored once.

1. Backups 1 and 2. Then Ann's password is changed.
2. Backup 1 is restored, and runs until its position is past backup 2's. Backup 3 is taken, and restored.
3. Backup 2 is restored. Only her new password may work, and not her old token.

With --control backup 3 is not restored.
"""

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, say, sites
from warden_kit import log_in


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        await site.must("backup", site.folder / "1")
        bob = await site.user("bob")
        await ann.another()
        await site.must("backup", site.folder / "2")
        await site.must("accounts", "reset-password", "ann", stdin=b"one that has not leaked")
        await restore_in_place(site, "1")
        room = await bob.create_room()
        for _ in range(30):
            await say(bob, room, "hello")
        await site.must("backup", site.folder / "3")
        if not CONTROL:
            await restore_in_place(site, "3")
        await restore_in_place(site, "2")
        got = [(await log_in(site, "ann", it)).status for it in ("a long password", "one that has not leaked")]
        got.append((await ann.call("GET", "/account/whoami")).status)
        return [f"the old password, the new one and the old token get {got}"] * (got != [403, 200, 401])


run(main)
