"""A sliding client gets the receipts of a room that is new to it.

510 members have read a message that is older than the timeline that Ann asks for. With `--control` 490 have.
"""

from common import CONTROL, CannotTell, federated, run, say, section, sync
from forkcheck.common import member
from promises.client import request

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
READERS = 490 if CONTROL else 510


def readers_in(receipts, event):
    return len(receipts.get("content", {}).get(event, {}).get("m.read", {}))


async def case(session):
    async with federated(session) as it:
        users, joins = [f"@u{number}:{it.peer.name}" for number in range(READERS)], [it.tip]
        for user in users:
            joins.append(it.peer.build(joins[-1:], user, member(user), {"membership": "join"}))
        for start in range(1, len(joins), 50):
            await it.deliver(*joins[start : start + 50])
        old = await say(it.ann, it.room)
        marks = {user: {"event_ids": [old], "data": {"ts": 1}} for user in users}
        for start in range(0, READERS, 50):
            content = {it.room: {"m.read": {user: marks[user] for user in users[start : start + 50]}}}
            await it.peer.transact([], [{"edu_type": "m.receipt", "content": content}])
        await say(it.ann, it.room)
        if sum(readers_in(event, old) for event in section(await sync(it.ann), it.room)["ephemeral"]["events"]) != READERS:
            raise CannotTell("the receipts did not all arrive")

        body = {"room_subscriptions": {it.room: {"timeline_limit": 1, "required_state": []}}, "extensions": {"receipts": {"enabled": True}}}
        answer = (await request(session, "POST", it.ann.url + SLIDING, it.ann.token, body)).body
        given = readers_in(answer["extensions"].get("receipts", {}).get("rooms", {}).get(it.room, {}), old)
        return None if given == READERS else f"she gets {given} of {READERS} receipts"


run(case)
