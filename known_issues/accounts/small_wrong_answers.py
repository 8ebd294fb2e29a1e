"""Four small wrong answers. Name one or more; with none, all run.

alias     A new canonical alias must name the room, also in `createRoom`. --control sets it afterwards.
count     An own event clears the unread count, also a state event. --control sends a message.
leave     One who never joined gets only their own event in `leave`. --control has the visibility `shared`.
receipts  Receipts for two threads on one event both reach a sync. --control puts them on two events.
"""

import sys

from acc import CONTROL, in_room, join, judge, send, set_state, world


def state(kind, content, key=""):
    return {"type": kind, "state_key": key, "content": content}


async def alias(ann, bob):
    await ann.create_room(room_alias_name="bank")
    content = {"alias": "#bank:tern.test"}
    initial = [state("m.room.canonical_alias", content)] * (not CONTROL)
    made = await bob.call("POST", "/createRoom", {"initial_state": initial})
    if made.status == 400:
        return None
    path = in_room(made.body["room_id"], "state", "m.room.canonical_alias")
    if CONTROL:
        await bob.call("PUT", path, content)
    return (await bob.call("GET", path)).status == 200 and "a room has another room's alias as its canonical one"


async def count(ann, bob):
    room = await ann.create_room()
    await join(bob, room)
    await send(bob, room, "hello")
    await (send(ann, room, "hi") if CONTROL else set_state(ann, room, "m.room.topic", {"topic": "hi"}))
    unread = (await ann.sync())["rooms"]["join"][room]["unread_notifications"]["notification_count"]
    return unread and "an own state event leaves the count"


async def leave(ann, bob):
    since = (await bob.sync())["next_batch"]
    visibility = state("m.room.history_visibility", {"history_visibility": "shared" if CONTROL else "invited"})
    invite, ban = [state("m.room.member", {"membership": it}, bob.user) for it in ("invite", "ban")]
    room = await ann.create_room(initial_state=[visibility, invite, state("org.example.other", {"a": 1}), ban])
    events = (await bob.sync(since))["rooms"]["leave"][room]["timeline"]["events"]
    return any(it.get("state_key") != bob.user for it in events) and "a user who never joined gets another event"


async def receipts(ann, bob):
    room = await ann.create_room()
    await join(bob, room)
    root = await send(ann, room, "root")
    reply = await send(ann, room, {"body": "reply", "m.relates_to": {"rel_type": "m.thread", "event_id": root}})
    since = (await ann.sync())["next_batch"]
    for thread, event in ("main", root), (root, reply if CONTROL else root):
        await bob.must("POST", in_room(room, "receipt", "m.read", event), {"thread_id": thread})
    events = (await ann.sync(since))["rooms"]["join"][room]["ephemeral"]["events"]
    threads = {at["m.read"][bob.user]["thread_id"] for it in events for at in it["content"].values()}
    return threads != {"main", root} and "one of two acknowledged receipts is in no sync"


async def check() -> list[str]:
    cases = [alias, count, leave, receipts]
    async with world(single=True) as w:
        users = await w.users("ann", "bob")
        found = [await case(*users) for case in [it for it in cases if it.__name__ in sys.argv] or cases]
        return [it for it in found if it]


judge(check)
