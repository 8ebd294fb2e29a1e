"""Going back lets nobody back in (docs/backup.md), so a bridge does not get back the users that were taken from it.

A bridge's namespace has Ann. A backup is taken, the bridge is narrowed so that it lacks her, and the backup is restored.
It must not be able to act as Ann. With --control the backup is taken after the narrowing.
"""

from keeping_kit import restore_in_place, with_archive
from ops import CONTROL, run, sites
from restoring import new_bridge


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        as_ann = f"/account/whoami?user_id={(await site.user('ann')).user}"
        bridge = await new_bridge(site, "@a.*")
        await site.must("backup", site.folder / "wide")
        await new_bridge(site, "@az.*")
        await site.must("backup", site.folder / "narrow")
        assert (await bridge.call("GET", as_ann)).status == 403
        await restore_in_place(site, "narrow" if CONTROL else "wide")
        reply = await bridge.call("GET", as_ann)
        return [f"the bridge acts as Ann again: {reply}"] * (reply.status != 403)


run(main)
