"""A restore that cannot read its archive is refused in good time, and names `--exactly`, which needs none (backup.md).

1. A server of 16 partitions is backed up beside an archive in a bucket. Its users then log out.
2. The bucket still gives its lists and cuts, and hangs on every other object.
3. The restore must fail within 240 s. It takes 70 s to give up on a bucket that hangs on everything.
4. With `--exactly` the backup must be restored.

With --control the bucket hangs on everything.
"""

import asyncio

from aiohttp import web
from mock_bucket import mock_bucket
from ops import CONTROL, run, sites


async def main() -> list[str]:
    async with sites() as (site,), mock_bucket() as bucket:
        site.partitions, site.settings = 16, bucket.settings("archive", site.folder)
        await site.launch("node-1")
        users, asked = [await site.user(f"user{nth}") for nth in range(40)], set()
        await site.must("backup", site.folder / "backup")
        for user in users:
            await user.must("POST", "/logout", {})
        await asyncio.sleep(7)
        await site.stop()
        site.wipe("node-1")

        async def hang(call: web.Request) -> None:
            if CONTROL or not ("cuts" in call.path or "list-type" in call.query):
                asked.add(call.path)
                await asyncio.Event().wait()

        bucket.before = hang
        command = "restore", site.folder / "backup", "--take-over"
        try:
            code, output = await asyncio.wait_for(site.admin(*command, on="node-1"), 240)
        except TimeoutError:
            return [f"after 240 s the restore is still waiting, for the base of partition {len(asked)} of 16"]
        if code == 0 or "--exactly" not in output:
            return [f"the restore undoes 40 logouts, or does not say how to go on: {output}"]
        site.wipe("node-1")
        await asyncio.wait_for(site.must(*command, "--exactly", on="node-1"), 60)
        return []


run(main)
