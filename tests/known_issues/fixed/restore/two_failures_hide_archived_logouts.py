"""A restore keeps the logouts that the archive took between two failures (backup.md).

The bucket refuses partition 0's full copy, so every cut is partial. After a backup, users of the others log out. Then the bucket
refuses every slice too, and they go on writing. With --control it goes on taking the slices.
"""

import time

from aiohttp import web
from door_kit import status_of
from mock_bucket import mock_bucket
from ops import CONTROL, run, sites
from promises.client import eventually
from promises.cluster import partition_of


async def main() -> list[str]:
    async with mock_bucket() as bucket, sites() as (site,):
        refuses_slices = False

        def copied(names: list[str]) -> set[str]:
            return {it.split("/bases/")[1].split("-")[1] for it in names if "/bases/" in it and "/listing-" in it}

        async def refuse(call: web.Request) -> int | None:
            return 403 if "0" in copied([call.path]) or refuses_slices and "/slices/" in call.path else None

        bucket.before, site.settings, site.partitions = refuse, bucket.settings("archive", site.folder), 4
        site.add("node-1")
        site.plan()
        site.hand_out()
        site.start()
        await site.listening(120)
        users = [await site.user(f"user{nth}") for nth in range(8)]
        phones = [await it.another() for it in users if partition_of(it.user) % site.partitions != 0]
        assert phones

        async def write_for(cuts: int) -> None:
            async def write() -> None:
                for user in users:
                    await user.must("PUT", f"/user/{user.user}/account_data/note", {"at": str(time.time())})

            async def has_cuts() -> bool:
                await write()
                return sum(int(it.split("-")[-3]) > since_ms for it in bucket.objects if "/cuts/" in it) >= cuts

            await write()
            since_ms = time.time() * 1000
            assert await eventually(has_cuts, 120, 0.5)

        async def has_the_others() -> bool:
            return copied(list(bucket.objects)) == {"1", "2", "3"}

        assert await eventually(has_the_others, 120, 0.5)
        await site.must("backup", backup := site.folder / "backup")
        for phone in phones:
            await phone.must("POST", "/logout", {})
        await write_for(3)
        refuses_slices = not CONTROL
        await write_for(1)
        await site.stop()
        site.wipe("node-1")
        bucket.before = None
        print(await site.must("restore", backup, "--take-over", "--accept-lost-logouts", on="node-1"))
        site.start()
        await site.in_order()
        await site.listening()
        return [f"the archived logout of {it.user} is undone" for it in phones if await status_of(site, it.token) == 200]


run(main)
