"""An upgrade moves a room's aliases to its successor (finding.md), so they end at the newest room.

1. A room is on a healthy partition, and its alias on another. Two of that one's three stores are killed.
2. The room is upgraded, and then its successor, and so on, three times. Each gets 200.
3. The stores return. Each alias must come to name the last room.

With `--control` no store is killed. With `--pause` the two are paused, and the last upgrade comes a little later. Then a move to the
room before it is likely to be under way, and to land when the stores resume.
"""

# Timed: --pause

import asyncio
import signal
import sys

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged
from promises.client import eventually


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        ann = await stage.user()
        rooms, aliases = [await stage.room(ann)], [escape(stage.name("#a{}:tern.test", doomed=True)) for _ in range(6)]
        for alias in aliases:
            await ann.must("PUT", f"/directory/room/{alias}", {"room_id": rooms[0]})
        paused = [it.process for it in stage.trio[:2] if "--pause" in sys.argv and not CONTROL]
        for process in paused:
            process.send_signal(signal.SIGSTOP)
        await stage.strike(0 if CONTROL or paused else 2)
        for delay in 0, 0, 0.2 * bool(paused):
            await asyncio.sleep(delay)
            rooms.append((await ann.must("POST", f"/rooms/{escape(rooms[-1])}/upgrade", {"new_version": "11"}))["replacement_room"])
        for process in paused:
            process.send_signal(signal.SIGCONT)
        await stage.heal()

        async def named() -> list[int]:
            return [rooms.index((await ann.insist("GET", f"/directory/room/{it}"))["room_id"]) for it in aliases]

        async def have_moved() -> bool:
            return set(await named()) == {3}

        return not await eventually(have_moved, 25, 0.5), f"of rooms 0 to 3, the aliases name {await named()}"


verdict(main)
