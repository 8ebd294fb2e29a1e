"""The archive goes on when only the log's leader cannot reach the bucket.

Each node has a key id of its own, by which the bucket lets the leader's requests hang. With --control it lets a follower's hang.
"""

import asyncio

from aiohttp import web
from mock_bucket import mock_bucket
from ops import CONTROL, run, say, sites
from promises.client import eventually


async def main() -> list[str]:
    async with mock_bucket() as bucket, sites() as (site,):
        site.settings = bucket.settings("archive", site.folder)
        site.add("log-1", "log-2", "log-3", "store-1", "sync-1")
        site.plan()
        site.hand_out()
        for node in site.nodes.values():
            node.config.write_text(node.config.read_text().replace('"made-up"', f'"{node.name}"'))
        site.start()
        await site.in_order()
        await site.listening()
        ann = await site.user("ann")
        room = await ann.create_room()
        # The preferred leader, to which the lead would return.
        first, second, _ = next(it["replicas"] for it in (await site.status())["groups"] if "log" in it["name"])
        cut_off, is_over = second if CONTROL else first, asyncio.Event()

        async def hang(call: web.Request) -> None:
            if f"Credential={cut_off}/" in call.headers["Authorization"]:
                await is_over.wait()

        def points() -> int:
            return sum("-whole-" in it for it in bucket.objects)

        bucket.before, before = hang, points()

        async def has_gone_on() -> bool:
            await say(ann, room, "hello")
            return points() >= before + 4

        if not await eventually(has_gone_on, 90, 0.5):
            return ["the archive gets no more restore points"]
        is_over.set()

        async def leads_again() -> bool:
            return (await site.groups())["log"].leader == first

        return ["the lead never returns"] * (not await eventually(leads_again, 120, 0.5))


run(main)
