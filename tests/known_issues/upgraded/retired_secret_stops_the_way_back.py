"""The last release (LAST_RELEASE) starts with a cluster.key in which this build has retired a secret.

With --control the secret is changed only once, which retires none.
"""

import os

from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,):
        await site.launch("node-1")
        for step in ("add", "drop-old") * (1 if CONTROL else 2):
            await site.must("secret", step)
            site.hand_out()
            await site.in_order()
        assert CONTROL or "retired" in (site.folder / "config" / "cluster.key").read_text()
        await site.stop()
        site.wipe("node-1")
        site.program = os.environ["LAST_RELEASE"]
        site.start()
        code, output = await site.admin("status", "--wait", 90)
        return [f"the last release says: {output}"] * (code != 0)


run(main)
