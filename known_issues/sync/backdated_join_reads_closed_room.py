"""A server that has only knocked cannot read a closed room.

A room was once public. A stranger's server knocks, and sends a join and a change of name that it dates back to that time, and a
knock that cites them. It then asks for the next message. With `--control` the last knock does not cite them.
"""

from common import CONTROL, federated, run, say, set_state
from forkcheck import pdu
from forkcheck.common import Refused, escape, member
from forkcheck.graph import Event


async def case(session):
    async with federated(session) as it:
        stranger = it.third
        eve, mal = f"@eve:{stranger.name}", f"@mal:{stranger.name}"
        # All that the stranger needs of the public room is the ids of its state, which anyone could have had then.
        joined = stranger.build([it.tip], mal, member(mal), {"membership": "join"})
        renamed = stranger.build([joined], mal, member(mal), {"membership": "join", "displayname": "Mal"})
        closed = await it.adopt(await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "knock"}))

        offer = await stranger._request("GET", f"v1/make_knock/{escape(it.room)}/{escape(eve)}?ver=11")
        signed = stranger._sign(offer["event"])
        knock = Event(pdu.event_id(signed, 11), signed, closed)
        await stranger._request("PUT", f"v1/send_knock/{escape(it.room)}/{escape(knock.id)}", signed)
        again = stranger.build([knock] if CONTROL else [knock, renamed], eve, member(eve), {"membership": "knock", "reason": "again"})
        await stranger.send([joined, renamed, again])
        secret = await say(it.ann, it.room, "a secret")
        try:
            content = (await stranger.fetch(secret))["content"]
        except Refused as refusal:
            if refusal.status not in (403, 404):
                raise
            return None
        return f"a server that was never let in reads {content}" if content else None


run(case)
