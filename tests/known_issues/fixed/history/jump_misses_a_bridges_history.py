"""`/timestamp_to_event` finds the closest event (finding.md).

A bridge copies 200 days of a chat under their own dates, and halfway through sets ten topics with today's. Each day's message must be
found. With `--control` it sets none.
"""

from cases import CONTROL, run
from lone import ask, lone
from ops import in_room
from restoring import new_bridge

DAY, FIRST = 86_400_000, 1_600_000_000_000


async def case() -> str | None:
    async with lone() as site:
        bridge, days = await new_bridge(site, "@relay.*"), []
        room = await bridge.create_room()
        for day in range(200):
            for n in range(10 * (day == 96 and not CONTROL)):
                await bridge.must("PUT", in_room(room, "state/m.room.topic/"), {"topic": str(n)})
            days.append((await bridge.must("PUT", in_room(room, f"send/m.room.message/{day}?ts={FIRST + day * DAY}"), {}))["event_id"])
        jumps = (f"client/v1{in_room(room, 'timestamp_to_event')}?dir=b&ts={FIRST + day * DAY + 1000}" for day in range(200))
        found = [(await ask(bridge, "GET", it)).body.get("event_id") for it in jumps]
        wrong = sum(one != other for one, other in zip(found, days, strict=True))
        return f"{wrong} of 200 jumps miss the message of their day" if wrong else None


run(case)
