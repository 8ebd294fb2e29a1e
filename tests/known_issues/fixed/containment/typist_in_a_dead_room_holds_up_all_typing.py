"""A partition without a majority holds up only those who need it.

Bob types in a dead partition's room. Another server must still hear that Ann types in hers. A read of his room gives up after 10 s, so
it is a fault if half of her notices wait for half of that. With `--timed` none may take 3 s. With `--control` Bob does not type.
"""

# Timed: --timed

import asyncio
import sys

from bridge_kit import soon
from cases import CONTROL, run
from forkcheck.common import escape
from ops import in_room, say
from outage import staged
from promises.client import Device
from promises.peer import Peer, listening
from rigs.launch import next_address


async def case() -> str | None:
    far = next_address()
    async with staged(log=1, sync=1, peers={far: f"http://{far}"}) as stage:
        peer = Peer(stage.session, far, stage.cluster.urls[0], stage.cluster.name, 11)
        ann, bob = await stage.user(), await stage.user()
        hers, his = (stage.name(f"!r{{}}:{far}", doomed=it) for it in (False, True))

        async def types(user: Device, room: str, every: float, times: int) -> None:
            for n in range(times):
                await user.call("PUT", in_room(room, f"typing/{escape(user.user)}"), {"typing": n % 2 == 0, "timeout": 30_000}, every)
                await asyncio.sleep(every)

        def heard() -> int:
            return sum(it["edu_type"] == "m.typing" and it["content"]["user_id"] == ann.user for it in peer.edus)

        async with listening(peer):
            for user, room in (ann, hers), (bob, his):
                peer.host(room, f"@host:{far}", {"users": {f"@host:{far}": 100}}, [])
                await user.insist("POST", f"/join/{escape(room)}?via={far}", {})
                await say(user, room, "hello")
                await user.sync()
            await stage.strike(3)
            typist = asyncio.create_task(types(bob, his, 3, 0 if CONTROL else 100))
            patience, most_late = (3, 0) if "--timed" in sys.argv else (5, 4)
            late = 0
            for n in range(10):
                before = heard()
                await ann.must("PUT", in_room(hers, f"typing/{escape(ann.user)}"), {"typing": n % 2 == 0, "timeout": 30_000})
                late += not await soon(lambda before=before: heard() > before, patience)
                assert await soon(lambda before=before: heard() > before, 60)
                if late > most_late:
                    return f"{late} of Ann's notices took over {patience} s to reach the other server"
                await asyncio.sleep(1)
            typist.cancel()
    return None


run(case)
