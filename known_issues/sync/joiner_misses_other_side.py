"""A server that joins during a split gets the other side's changes of state.

Ann joins through Bob's server. Meanwhile Cat's sets the topic, and later sends that to Bob's alone, since it did not know of Ann.
Both run other software, which passes nothing on. With `--control` Bob then speaks.
"""

import aiohttp
from common import CONTROL, federated, run
from forkcheck.common import TOPIC, member
from promises.client import eventually


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        room, cat = f"!split:{it.peer.name}", f"@cat:{it.third.name}"
        it.third.graph = it.peer.graph
        start = it.peer.host(room, it.bob, {"users": {it.bob: 100, cat: 50}}, [])
        fork = it.peer.hosted[room] = it.third.build([start], cat, member(cat), {"membership": "join"})
        await it.ann.must("POST", f"/join/{room}?via={it.peer.name}", {})
        topic = it.peer.hosted[room] = it.third.hosted[room] = it.third.build([fork], cat, TOPIC, {"topic": "new"})
        if CONTROL:
            join = await it.peer.adopt(room, (await it.ann.must("GET", it.ann.member_path(room) + "?format=event"))["event_id"])
            await it.deliver(it.peer.build([topic, join], it.bob, None, {"body": "hello"}))

        async def has_topic() -> bool:
            return (await it.ann.call("GET", f"/rooms/{room}/state/m.room.topic/")).status == 200

        return None if await eventually(has_topic, 15) else "the topic that both other servers hold is missing here"


run(case)
