"""A partition without a majority holds up only those who need it.

A user joins a room, leaves it and forgets it. Her account and her only other room are on healthy partitions. The three stores of
the forgotten room are killed, and the workers are restarted in turn with SIGTERM. Her sync from a later token, a push to her, her
list of joined rooms and an upload of her keys must each work within 12 s. With `--control` the forgotten room is on a healthy partition.
"""

import asyncio

from bridge_kit import Gateway, listening
from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import say, soon, staged
from promises.client import sync_path


async def main() -> tuple[bool, str]:
    async with listening(Gateway()) as gateway, staged(peers=gateway.peers) as stage:
        ann, bob = await stage.user(), await stage.user()
        room, old = await stage.room(ann, bob), await stage.room(await stage.user(), doomed=not CONTROL)
        for verb in ("join", "leave", "forget"):
            await ann.must("POST", f"/rooms/{escape(old)}/{verb}", {})
        await gateway.serve(ann)
        since = (await ann.sync())["next_batch"]
        await stage.strike(3)
        await stage.restart_workers()
        event = await say(bob, room)
        asked = {
            "sync": ("GET", sync_path(since)),
            "joined_rooms": ("GET", "/joined_rooms"),
            "keys": ("POST", "/keys/upload", ann.identity()),
        }
        *replies, pushed = await asyncio.gather(
            *(ann.call(*it, patience=12) for it in asked.values()), soon(lambda: gateway.has(event), 12)
        )
        statuses = {name: reply.status for name, reply in zip(asked, replies, strict=False)}
        return set(statuses.values()) != {200} or pushed is None, f"{statuses} (0 is no answer); seconds until the push: {pushed}"


verdict(main)
