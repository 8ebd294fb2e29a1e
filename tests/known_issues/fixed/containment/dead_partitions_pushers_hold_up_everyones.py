"""A partition without a majority holds up only those who need it.

500 users with pushers are in a dead partition's room, and the sync node restarts. Twenty others must still get their pushes.
`--control` kills no store. `--timed` allows them 10 s.
"""

# Timed: --timed

import asyncio
import sys

from bridge_kit import Gateway, listening, soon
from cases import CONTROL, run
from crowd import several
from ops import in_room, say
from outage import staged
from promises.client import sync_path
from waiting import imported


async def case() -> str | None:
    async with listening(Gateway()) as gateway, staged(log=1, sync=1, peers=gateway.peers) as stage:
        bob, host, *users = await imported(stage.session, stage.cluster, [stage.name() for _ in range(522)])
        others, crowd = users[:20], users[20:]
        room, lobby = await stage.room(bob, *others), await stage.room(host, doomed=True)
        await several(crowd, lambda it: it.insist("POST", in_room(lobby, "join"), {}))
        await several(users, gateway.serve, 4)

        async def is_pushed_to_all(seconds: float) -> bool:
            event = await say(bob, room, "hello")
            return await soon(lambda: sum(it.get("event_id") == event for it in gateway.taken) >= len(others), seconds)

        assert await is_pushed_to_all(60)
        await stage.strike(0 if CONTROL else 3)
        await stage.restart_workers()
        await several(others, lambda it: it.insist("GET", sync_path(None)))
        await asyncio.sleep(5)
        return None if await is_pushed_to_all(10 if "--timed" in sys.argv else 60) else "pushes in a healthy room do not come"


run(case)
