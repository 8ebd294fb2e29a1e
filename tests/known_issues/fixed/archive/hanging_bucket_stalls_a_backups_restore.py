"""If "the archive cannot be reached beside a single backup", a restore "says so and goes on" (archive.md).

1. A server of 16 partitions is backed up beside an archive in a bucket. Its users then log out.
2. The bucket still gives its lists and cuts, and hangs on every other object.
3. The backup must be restored within 240 s. It takes 70 s to give up on a bucket that hangs on everything.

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
        restore = await site.spawn_admin("restore", site.folder / "backup", "--take-over", on="node-1")
        try:
            assert await asyncio.wait_for(restore.wait(), 240) == 0
        except TimeoutError:
            restore.kill()
            return [f"after 240 s the restore is still waiting, for the base of partition {len(asked)} of 16"]
        return []


run(main)
