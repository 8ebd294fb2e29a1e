"""A delayed event waits for its hour, also if the clock of the running server jumps a day ahead (calls.md).

Ann schedules two messages. After the jump she cancels one, which has the server look at the other, and schedules a third with
next to no delay. With --control the clock stays right.
"""

import time

from door_kit import node, put_clock_forward
from keeping_kit import DAY
from ops import CONTROL, bodies, in_room, run
from promises.client import eventually


async def main() -> list[str]:
    async with node(clock=True) as (site, _):
        ann = await site.user("ann")
        room = await ann.create_room()

        async def schedule(text: str, delay_ms: int) -> str:
            body = {"delay_ms": delay_ms, "content": {"body": text}}
            return (await ann.must("PUT", in_room(room, f"delayed_event/m.room.message/{text}"), body))["delay_id"]

        async def has_jumped() -> bool:
            made = await ann.must("PUT", in_room(room, f"state/a.probe/{time.time_ns()}"), {})
            event = await ann.must("GET", in_room(room, f"event/{made['event_id']}"))
            return CONTROL or event["origin_server_ts"] > (time.time() + DAY / 2) * 1000

        async def is_sent() -> bool:
            return "now" in await bodies(ann, room)

        _, withdrawn = [await schedule(text, 3_600_000) for text in ("later", "never")]
        put_clock_forward(site, 0 if CONTROL else DAY)
        assert await eventually(has_jumped, 60, 0.5)
        path = f"/_matrix/client/unstable/org.matrix.msc4140/delayed_events/{withdrawn}"
        async with site.session.post(ann.url + path, json={"action": "cancel"}, headers={"Authorization": f"Bearer {ann.token}"}) as got:
            assert got.status == 200
        await schedule("now", 1)
        assert await eventually(is_sent, 60, 0.2)
        return ["it is sent at once"] * ("later" in await bodies(ann, room))


run(main)
