"""A member who comes back can page to what was said during their first stay.

Dan is in a room whose history is for members. Out of our sight Cat leaves, and Bob speaks. Then Dan leaves. Cat's leave
comes while its parent and its state are refused, so our own state stands in. With `--control` they are given.
"""

import asyncio

from forkcheck.common import escape, member
from promises.client import Device

from sync.common import CONTROL, federated, run, set_state


async def case(session) -> str | None:
    async with federated(session) as it:
        room, cat = escape(it.room), f"@cat:{it.peer.name}"
        closed = await it.adopt(await set_state(it.ann, it.room, "m.room.history_visibility", {"history_visibility": "joined"}))
        await it.deliver(it.peer.build([closed], cat, member(cat), {"membership": "join"}))
        dan = await Device.register(session, it.cluster.urls[0], "dan")

        async def dans_event():
            return (await it.ann.must("GET", it.ann.member_path(it.room, dan.user) + "?format=event"))["event_id"]

        await dan.must("POST", f"/rooms/{room}/join", {})
        unseen = it.message(await it.adopt(await dans_event()), "unseen")
        farewell = it.peer.build([unseen], cat, member(cat), {"membership": "leave"})
        crossing = it.message(farewell, "crossing")
        await asyncio.sleep(0.1)
        await dan.must("POST", f"/rooms/{room}/leave", {})
        leave = await dans_event()

        if not CONTROL:
            it.withhold(unseen)
            it.withhold(farewell)
        await it.deliver(farewell)
        it.peer.graph.add(unseen)
        it.peer.graph.add(farewell)
        await it.deliver(crossing)
        left = await it.adopt(leave)
        await it.deliver(it.peer.build([left, crossing], it.bob, None, {"body": "secret"}))
        if await dans_event() != leave:
            return "Dan's leave was undone"

        await dan.must("POST", f"/rooms/{room}/join", {})
        page = await dan.must("GET", f"/rooms/{room}/messages?dir=b&limit=100")
        bodies = [event["content"].get("body") for event in page["chunk"] if event["type"] == "m.room.message"]
        return None if "crossing" in bodies and "secret" not in bodies else f"Dan pages to {bodies}"


run(case)
