"""The room's state is that of the servers which saw all of its history.

Bob sets the topic, and sets it again after his clock was put back. The message between the two cannot be fetched, so the first
stays a tip. With `--control` it can be fetched.
"""

from common import CONTROL, federated, run, set_state
from forkcheck.common import TOPIC


async def case(session) -> str | None:
    async with federated(session) as it:
        tip = await it.adopt(await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 100, it.bob: 50}}))
        it.peer._clock_ms = it.peer.now_ms() + 60_000
        old = it.peer.build([tip], it.bob, TOPIC, {"topic": "old"})
        it.peer._clock_ms = 0
        unseen = it.message(old, "unseen")
        new = it.peer.build([unseen], it.bob, TOPIC, {"topic": "new"})
        if not CONTROL:
            it.withhold(unseen)
        await it.deliver(old)
        await it.deliver(new)
        topic = (await it.ann.must("GET", f"/rooms/{it.room}/state/m.room.topic/"))["topic"]
        return "the older topic wins over the one that replaced it" if topic == "old" else None


run(case)
