"""A message that is sent while someone is a member reaches them.

Members see history from their join on. After Dan has joined, Bob's server sends a message with an earlier timestamp, and claims
the state from before that join for its missing parent. With `--control` the timestamp is true.
"""

from common import CONTROL, CannotTell, federated, read, run, set_state
from promises.client import Device


async def case(session) -> str | None:
    async with federated(session) as it:
        before = await it.adopt(await set_state(it.ann, it.room, "m.room.history_visibility", {"history_visibility": "joined"}))
        dan = await Device.register(session, it.ann.url, "dan")
        await dan.must("POST", f"/join/{it.room}", {})
        joined = await dan.must("GET", dan.member_path(it.room) + "?format=event")
        unseen = it.message(await it.adopt(joined["event_id"]), "unseen")
        it.peer.now_ms = lambda: joined["origin_server_ts"] + (1 if CONTROL else -1)
        draft = it.peer._draft([unseen], it.bob, None, {"body": "hello"}, None)
        message = it.peer.seal(draft, before)
        del it.peer.now_ms
        it.withhold(unseen)
        await it.deliver(message)
        if not await read(it.ann, it.room, message.id):
            raise CannotTell("the message did not arrive")
        return None if await read(dan, it.room, message.id) else "a message that follows Dan's join is hidden from him alone"


run(case)
