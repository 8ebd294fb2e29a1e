"""A server gets no state that began and ended while history was hidden from it.

With history visibility `joined`, Ann sets a topic and replaces it. A server then joins, and asks for the state before the second
topic. `--control`: it asks for the state before its own join.
"""

from common import CONTROL, federated, run, set_state
from forkcheck.common import escape


async def case(session):
    async with federated(session) as it:
        await set_state(it.ann, it.room, "m.room.history_visibility", {"history_visibility": "joined"})
        await set_state(it.ann, it.room, "m.room.topic", {"topic": "a secret"})
        second = await set_state(it.ann, it.room, "m.room.topic", {"topic": "plans"})
        joined = await it.third.join(it.room, f"@eve:{it.third.name}")
        at = joined.id if CONTROL else second
        answer = await it.third._request("GET", f"v1/state/{escape(it.room)}?event_id={escape(at)}")
        return "a server that joined later reads the first topic" if "a secret" in str(answer) else None


run(case)
