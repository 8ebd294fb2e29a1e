"""A damaged later object costs a restore only the logouts that need it (backup.md).

After a backup Ann logs her phone out, and later her tablet. The slices that hold the second logout are damaged. With `--cut` a
restore point between the two is instead, and with `--last` the newest. With --control nothing is damaged.
"""
# Also: --cut
# Also: --last

import sys

from door_kit import status_of
from keeping_kit import archived, with_archive
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        archive, backup = with_archive(site), site.folder / "backup"
        await site.launch("node-1")
        ann = await site.user("ann")
        phone, tablet = await ann.another(), await ann.another()
        await site.must("backup", backup)
        await phone.must("POST", "/logout", {})
        await archived(site)
        earlier = set(archive.glob("span-*/*/*"))
        await tablet.must("POST", "/logout", {})
        await archived(site)
        await ann.create_room()
        await archived(site)
        await site.stop()
        later = sorted(set(archive.glob("span-*/*/*")) - earlier)
        cuts, slices = ([it for it in later if it.parent.name == kind] for kind in ("cuts", "slices"))
        damaged = cuts[:1] if "--cut" in sys.argv else cuts[-1:] if "--last" in sys.argv else slices
        for file in [] if CONTROL else damaged:
            file.write_bytes(bytes(file.stat().st_size))

        site.wipe("node-1")
        code, said = await site.admin("restore", backup, "--take-over", on="node-1")
        assert bool(code) != CONTROL, said
        if code:
            code, said = await site.admin("restore", backup, "--take-over", "--accept-lost-logouts", on="node-1")
        if code:
            return [f"only an exact restore is left: {said}"]
        print(said)
        site.start()
        await site.in_order()
        await site.listening()
        is_named = "is damaged. Repeat" in said or "--last" in sys.argv
        wrong = {
            "the logout from before the damage is undone": await status_of(site, phone.token) != 401,
            "the later one is undone in silence": await status_of(site, tablet.token) != 401 and not is_named,
            "her own session is lost": await status_of(site, ann.token) != 200,
        }
        return [what for what, holds in wrong.items() if holds]


run(main)
