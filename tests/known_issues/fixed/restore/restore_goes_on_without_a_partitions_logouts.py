"""A restore is refused if the cluster ran on while the archive had no copy of a partition, until the operator accepts that.

The bucket refuses every full copy. Ann logs out after a backup. With --control the bucket takes them, and the logout is kept.
"""

from aiohttp import web
from door_kit import status_of
from mock_bucket import mock_bucket
from ops import CONTROL, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with mock_bucket() as bucket, sites() as (site,):

        async def refuse(call: web.Request) -> int | None:
            return 403 if "/bases/" in call.path and not CONTROL else None

        bucket.before, site.settings = refuse, bucket.settings("archive", site.folder)
        site.add("node-1")
        site.plan()
        site.hand_out()
        site.start()
        await site.listening(120)
        ann = await site.user("ann")
        room, phone = await ann.create_room(), await ann.another()
        await site.must("backup", backup := site.folder / "backup")
        await phone.must("POST", "/logout", {})

        def times_ms() -> list[int]:
            return sorted(int(it.split("-")[-3]) for it in bucket.objects if "/cuts/" in it)

        earlier = len(times_ms())

        async def has_run_on() -> bool:
            await say(ann, room, "hello")
            return len(times := times_ms()) > earlier + 2 and times[-1] - times[0] > 10_000

        assert await eventually(has_run_on, 120, 0.5)
        await site.stop()
        site.wipe("node-1")
        code, said = await site.admin("restore", backup, "--take-over", on="node-1")
        if code:
            assert "--accept-lost-logouts" in said and not CONTROL, said
            await site.must("restore", backup, "--take-over", "--accept-lost-logouts", on="node-1")
        bucket.before = None
        site.start()
        await site.in_order()
        await site.listening()
        return ["the restore has undone a logout unasked"] * (not code and await status_of(site, phone.token) == 200)


run(main)
