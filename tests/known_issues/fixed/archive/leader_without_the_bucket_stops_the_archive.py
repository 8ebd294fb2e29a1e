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
        first = (await site.groups())["log"].leader
        others = {"log-1", "log-2", "log-3"} - {first}
        cut_off, is_over = {min(others) if CONTROL else first}, asyncio.Event()

        async def hang(call: web.Request) -> None:
            if any(f"Credential={it}/" in call.headers["Authorization"] for it in cut_off):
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
        # The log's lead goes back only for a reason, so now the others lose the bucket.
        cut_off, is_over = others, asyncio.Event()

        async def leads_again() -> bool:
            await say(ann, room, "hello")
            return (await site.groups())["log"].leader == first

        has_returned = await eventually(leads_again, 120, 0.5)
        is_over.set()
        return ["the lead never returns"] * (not has_returned)


run(main)
