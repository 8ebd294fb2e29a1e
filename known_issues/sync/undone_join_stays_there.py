"""A server whose join our merge undoes can check the event that tells it so.

Ann has joined Bob's room. During a split Cat joins through us, Ann makes the room invite-only, and Bob speaks. The merge undoes Cat's
join, so we send her server Bob's message. Like Synapse, it takes that only with its parents and the state after each event that those cite.
With `--control` Ann made the room, so we hold all its history.
"""

import aiohttp
from common import CONTROL, federated, run, set_state
from forkcheck import pdu
from forkcheck.common import Refused, escape
from promises.client import Json, eventually
from promises.peer import Peer


async def obstacle(peer: Peer, event: Json, tip: str) -> str | None:
    """Why a server that has placed nothing but `tip` rejects the event."""
    room = escape(event["room_id"])
    query = {"earliest_events": [tip], "latest_events": [pdu.event_id(event, 11)], "limit": 10}
    try:
        page = (await peer._request("POST", f"v1/get_missing_events/{room}", query))["events"]
        given = {pdu.event_id(it, 11) for it in page}
        if not given.issuperset(event["prev_events"]):
            return "it is not given the parents"
        for cited in {parent for it in page for parent in it["prev_events"]} - given:
            await peer._request("GET", f"v1/state_ids/{room}?event_id={escape(cited)}")
    except Refused as error:
        if error.status not in (403, 404):
            raise
        return f"it is refused the history: {error}"
    return None


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        room, fork, cat = it.room, it.tip, f"@cat:{it.third.name}"
        if not CONTROL:
            room = f"!split:{it.peer.name}"
            start = it.peer.host(room, it.bob, {"users": {it.bob: 100, it.ann.user: 50}}, [])
            it.peer.hosted[room] = it.message(start, "before Ann came")
            await it.ann.must("POST", f"/join/{room}?via={it.peer.name}", {})
            fork = await it.peer.adopt(room, (await it.ann.must("GET", it.ann.member_path(room) + "?format=event"))["event_id"])
        join = await it.third.join(room, cat)
        await set_state(it.ann, room, "m.room.join_rules", {"join_rule": "invite"})
        said = it.message(fork, "the other side")
        await it.deliver(said)
        assert (await it.ann.call("GET", it.ann.member_path(room, cat))).status == 404, "the join stands"

        async def is_told() -> bool:
            return any(pdu.event_id(sent, 11) == said.id for sent in it.third.pdus)

        assert await eventually(is_told, 60), "her server is sent nothing"
        why = await obstacle(it.third, said.pdu, join.id)
        return why and f"Cat stays joined on her server, since {why}"


run(case)
