"""While a moved archive takes no full copy, a restore is refused, and then keeps the logouts that the old points have (backup.md).

Ann logs her phone out before the move, and her tablet after it. The earlier points are copied to the new place, or with `--apart`
stay in the old one. With --control the new place takes full copies, and both logouts are kept.
"""
# Also: --apart

import sys

from aiohttp import web
from door_kit import status_of
from keeping_kit import archived, with_archive
from mock_bucket import mock_bucket
from ops import CONTROL, run, say, sites
from promises.client import eventually

APART = "--apart" in sys.argv


async def main() -> list[str]:
    async with mock_bucket() as bucket, sites() as (site,):

        async def refuse(call: web.Request) -> int | None:
            return 403 if "/bases/" in call.path and call.method in ("PUT", "POST") and not CONTROL else None

        old = with_archive(site)
        await site.launch("node-1")
        ann = await site.user("ann")
        room, phone, tablet = await ann.create_room(), await ann.another(), await ann.another()
        early = await archived(site)
        await phone.must("POST", "/logout", {})
        await archived(site)
        await site.stop()

        if not APART:
            bucket.objects |= {str(it.relative_to(old)): it.read_bytes() for it in old.rglob("*") if it.is_file()}
        copied = set(bucket.objects)
        bucket.before, site.settings = refuse, bucket.settings("archive", site.folder)
        site.plan()
        site.hand_out()
        site.start()
        await site.listening(120)
        await tablet.insist("POST", "/logout", {})

        async def has_run_on() -> bool:
            await say(ann, room, "hello")
            times_ms = [int(it.split("-")[-3]) for it in set(bucket.objects) - copied if "/cuts/" in it]
            return bool(times_ms) and max(times_ms) - min(times_ms) > 10_000

        assert await eventually(has_run_on, 120, 0.5)
        if CONTROL:
            await archived(site)
        await site.stop()
        site.wipe("node-1")
        restore = ["restore", "--archive", *[old] * APART, "--at", early, "--take-over"]
        code, said = await site.admin(*restore, on="node-1")
        if code:
            assert "had no copy" in said and not CONTROL, said
            await site.must(*restore, "--accept-lost-logouts", on="node-1")
        bucket.before = None
        site.start()
        await site.in_order()
        await site.listening()
        wrong = {
            "a logout that the archive has is undone": await status_of(site, phone.token) != 401,
            "a logout is undone unasked": not code and await status_of(site, tablet.token) != 401,
        }
        return [what for what, holds in wrong.items() if holds]


run(main)
