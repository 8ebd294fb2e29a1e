"""A receipt on the newest event that a member can see leaves nothing unread.

History is `joined`. Bob's server sends a message that he wrote before it heard of Dan's join, so Dan may not
see it. With `--control` Bob writes it after hearing of the join.
"""

from common import CONTROL, CannotTell, federated, run, section, set_state, sync
from forkcheck.common import escape
from promises.client import Device


async def case(session):
    async with federated(session) as stage:
        ann, room, dan = stage.ann, stage.room, await Device.register(session, stage.cluster.urls[0], "dan")
        parent = await set_state(ann, room, "m.room.history_visibility", {"history_visibility": "joined"})
        await dan.must("POST", f"/join/{room}", {})
        if CONTROL:
            parent = (await dan.must("GET", dan.member_path(room) + "?format=event"))["event_id"]
        content = {"msgtype": "m.text", "body": "about Dan", "m.mentions": {"user_ids": [dan.user]}}
        message = stage.peer.build([await stage.peer.adopt(room, parent)], stage.bob, None, content)
        await stage.deliver(message)

        newest = (await dan.must("GET", f"/rooms/{room}/messages?dir=b&limit=1"))["chunk"][0]["event_id"]
        if (newest == message.id) != CONTROL:
            raise CannotTell("the message's visibility is not as planned")
        await dan.must("POST", f"/rooms/{room}/receipt/m.read/{escape(newest)}", {})
        unread = section(await sync(dan), room)["unread_notifications"]
        return f"Dan has read all that he can see, and has {unread}" if any(unread.values()) else None


run(case)
