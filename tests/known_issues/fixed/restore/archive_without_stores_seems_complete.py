"""While the bucket refuses the stores, neither a restore nor a takeover takes the archive for complete (backup.md, rehearsals.md).

After a backup and a rehearsal's restore, the bucket takes only the log node's key. A device logs out, and Ann goes on writing.
With --control the bucket takes both keys, and only the takeover is refused.
"""

from aiohttp import web
from keeping_kit import archived
from mock_bucket import mock_bucket
from ops import CONTROL, run, say, sites
from promises.client import eventually
from rehearsing import fill_rehearsal, start_rehearsal


async def main() -> list[str]:
    async with mock_bucket() as bucket, sites("tern.test", "twin") as (site, twin):

        async def refuse(call: web.Request) -> int | None:
            return 403 if "Credential=store-1/" in call.headers["Authorization"] and not CONTROL else None

        site.settings = bucket.settings("archive", site.folder)
        site.add("log-1", "store-1", "sync-1")
        site.plan()
        site.hand_out()
        for node in site.nodes.values():
            node.config.write_text(node.config.read_text().replace('"made-up"', f'"{node.name}"'))
        site.start()
        await site.in_order()
        await site.listening()
        ann = await site.user("ann")
        room, phone = await ann.create_room(), await ann.another()
        await site.must("backup", backup := site.folder / "backup")
        await archived(site)
        await fill_rehearsal(site, twin, "--rehearsal")
        await start_rehearsal(twin)
        bucket.before, earlier = refuse, set(bucket.objects)
        await phone.must("POST", "/logout", {})

        async def has_run_on() -> bool:
            await say(ann, room, "hello")
            times_ms = [int(it.split("-")[-3]) for it in set(bucket.objects) - earlier if "/cuts/" in it]
            return bool(times_ms) and max(times_ms) - min(times_ms) > 20_000

        await eventually(has_run_on, 90, 0.5)
        await site.stop()
        site.wipe(*site.keepers)
        bucket.before = None
        wrong = {
            "a restore undoes the logout unasked": "had no copy" not in (await site.admin("restore", backup, on="store-1"))[1]
            and not CONTROL,
            "a takeover undoes it": "the server went on" not in (await twin.admin("take-over"))[1],
        }
        return [what for what, holds in wrong.items() if holds]


run(main)
