"""A store that restarts after all clocks have jumped ahead sends delayed events early once it leads (calls.md).

Ann schedules two messages for an hour on, and the clocks of three nodes jump a day. One node after the other restarts, so a
majority runs throughout. She cancels one, which has the store look at the other, and schedules a third with next to no delay.
With --control none restarts.
"""

import glob
import time

from door_kit import put_clock_forward
from keeping_kit import DAY
from ops import CONTROL, bodies, in_room, run, sites
from promises.client import eventually


async def main() -> list[str]:
    async with sites() as (site,):
        site.folder.mkdir(parents=True, exist_ok=True)
        put_clock_forward(site, 0)
        faked = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_CACHE_DURATION": "1"}
        faked |= {"FAKETIME_TIMESTAMP_FILE": str(site.folder / "clock"), "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        site.environment = {**site.environment, **faked, "FAKETIME_FORCE_MONOTONIC_FIX": "0", "NO_FAKE_STAT": "1"}
        await site.launch(*(nodes := ["node-1", "node-2", "node-3"]))
        ann = await site.user("ann")
        room = await ann.create_room()

        async def schedule(text: str, delay_ms: int) -> str:
            body = {"delay_ms": delay_ms, "content": {"body": text}}
            return (await ann.insist("PUT", in_room(room, f"delayed_event/m.room.message/{text}"), body))["delay_id"]

        async def has_jumped() -> bool:
            made = await ann.insist("PUT", in_room(room, f"state/a.probe/{time.time_ns()}"), {})
            event = await ann.insist("GET", in_room(room, f"event/{made['event_id']}"))
            return event["origin_server_ts"] > (time.time() + DAY / 2) * 1000

        async def is_sent() -> bool:
            return "now" in await bodies(ann, room)

        _, withdrawn = [await schedule(text, 3_600_000) for text in ("later", "never")]
        put_clock_forward(site, DAY)
        assert await eventually(has_jumped, 60, 0.5)
        for name in [] if CONTROL else nodes:
            await site.stop(name)
            site.start(name)
            await site.in_order()
            await site.listening()
        path = f"/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{withdrawn}"
        async with site.session.post(ann.url + path, json={"action": "cancel"}, headers={"Authorization": f"Bearer {ann.token}"}) as got:
            assert got.status in (200, 400, 404, 409), got.status
        await schedule("now", 1)
        assert await eventually(is_sent, 60, 0.2)
        return ["it is sent an hour early"] * ("later" in await bodies(ann, room))


run(main)
