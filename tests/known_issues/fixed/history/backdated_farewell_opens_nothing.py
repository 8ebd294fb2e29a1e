"""A leave that is dated back into a member's stay opens nothing that was said after it.

Dan leaves a room whose history is for members. Then Cat leaves and Bob speaks, both with a date from before that. Cat's
leave comes while its parent and its state are refused, so our own state stands in. With `--control` they are given.
"""

import asyncio

from forkcheck.common import escape, member
from promises.client import Device

from sync.common import CONTROL, federated, read, run, set_state


async def case(session) -> str | None:
    async with federated(session) as it:
        room, cat = escape(it.room), f"@cat:{it.peer.name}"
        closed = await it.adopt(await set_state(it.ann, it.room, "m.room.history_visibility", {"history_visibility": "joined"}))
        await it.deliver(it.peer.build([closed], cat, member(cat), {"membership": "join"}))
        dan = await Device.register(session, it.cluster.urls[0], "dan")
        await dan.must("POST", f"/rooms/{room}/join", {})
        await asyncio.sleep(0.1)
        await dan.must("POST", f"/rooms/{room}/leave", {})
        left = await it.adopt((await it.ann.must("GET", it.ann.member_path(it.room, dan.user) + "?format=event"))["event_id"])

        it.peer.now_ms = lambda: left.pdu["origin_server_ts"] - 50
        unseen = it.message(left, "unseen")
        farewell = it.peer.build([unseen], cat, member(cat), {"membership": "leave"})
        secret = it.message(farewell, "secret")
        if not CONTROL:
            it.withhold(unseen)
            it.withhold(farewell)
        await it.deliver(farewell, secret)
        assert await read(it.ann, it.room, secret.id), "the message was not accepted"
        if await read(dan, it.room, secret.id):
            return "Dan reads it while he is out"

        it.peer.graph.add(unseen)
        it.peer.graph.add(farewell)
        await dan.must("POST", f"/rooms/{room}/join", {})
        page = await dan.must("GET", f"/rooms/{room}/messages?dir=b&limit=100")
        assert await read(it.ann, it.room, unseen.id), "the gap was not filled"
        bodies = [event["content"].get("body") for event in page["chunk"] if event["type"] == "m.room.message"]
        return f"Dan pages to {bodies}" if bodies else None


run(case)
