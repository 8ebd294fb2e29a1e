"""A replaced secret opens nothing that is archived later, and the present file opens every moment.

1. The secret is changed twice. Ann speaks before, between and after, and each cluster.key is kept.
2. No earlier file may verify a later moment, and the last must verify them all.
3. The retired secret is deleted by hand. Once the status is in order, the latest moment must be restored whole.

With --control the secret stays, so every file opens everything.
"""

import re

from keeping_kit import archived, restore_archive, with_archive
from ops import CONTROL, bodies, run, say, sites


async def main() -> list[str]:
    async with sites() as (site,):
        with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room, file = await ann.create_room(), site.folder / "config" / "cluster.key"
        keys, moments, faults = [], [], []
        for turn in range(3):
            for step in ("add", "drop-old") if turn and not CONTROL else ():
                await site.must("secret", step)
                site.hand_out()
                await site.in_order()
            await say(ann, room, str(turn))
            keys.append(file.read_text())
            moments.append(await archived(site))
        for had, key in enumerate(keys):
            file.write_text(key)
            for turn, moment in enumerate(moments):
                code, output = await site.admin("verify", "--archive", "--at", moment)
                if ("is intact" in output) != (CONTROL or turn <= had) or (code == 0) != (CONTROL or had == 2):
                    faults.append(f"file {had} on moment {turn}: {output.strip()}")

        file.write_text(re.sub(r"#retired .*\n", "", keys[-1]))
        await site.stop()
        site.hand_out()
        site.start()
        await site.in_order()
        code, output = await restore_archive(site, "--take-over")
        if code != 0:
            return [*faults, f"the status was in order, but: {output}"]
        site.start()
        return faults + ["the restore lacks messages"] * (await bodies(ann, room) != ["0", "1", "2"])


run(main)
