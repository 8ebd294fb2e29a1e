"""Nobody reads a closed room by a join that is dated back to when it was public.

Ann closes her room. Bob's message cites a join and a change of name that Mal, of a third server, dates back. Ann then speaks.
The fault is that Mal is a member, or that his server is sent her message or can fetch it. With `--control` Bob cites only the tip.
With `--rejoin` Ann leaves, and Bob's server brings Mal in with the state of her next join.
With `--restricted` it is Bob who closes the room, to all but the members of a space.
"""
# Also: --rejoin
# Also: --restricted

import sys
from contextlib import suppress

from forkcheck.common import Refused, member
from promises.client import eventually

from sync.common import CONTROL, federated, run, say, set_state


async def case(session) -> str | None:
    async with federated(session) as it:
        mal, old, it.third.graph = f"@mal:{it.third.name}", it.tip, it.peer.graph
        for name in ("M", "Mal"):
            old = it.third.build([old], mal, member(mal), {"membership": "join", "displayname": name})
        if "--restricted" in sys.argv:
            levels = await it.adopt(await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 100, it.bob: 50}}))
            rule = {"join_rule": "restricted", "allow": [{"type": "m.room_membership", "room_id": f"!space:{it.peer.name}"}]}
            await it.deliver(closed := it.peer.build([levels], it.bob, ("m.room.join_rules", ""), rule))
        else:
            closed = await it.adopt(await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "invite"}))
        if "--rejoin" in sys.argv:
            await it.adopt(await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 100}}))
            await it.ann.must("POST", f"/rooms/{it.room}/leave", {})
            tip = await it.adopt((await it.ann.must("GET", it.ann.member_path(it.room) + "?format=event"))["event_id"])
            tip = it.peer.build([tip], it.bob, member(it.ann.user), {"membership": "invite"})
            it.peer.hosted[it.room] = tip if CONTROL else it.third.build([tip], mal, member(mal), {"membership": "join"}, it.tip)
            await it.ann.must("POST", f"/join/{it.room}?via={it.peer.name}", {})
        else:
            draft = it.peer._draft([closed], it.bob, None, {"body": "hello"}, None)
            await it.deliver(it.peer.seal(draft | {"prev_events": [closed.id] + [old.id] * (not CONTROL)}, closed))
        secret = await say(it.ann, it.room, "secret")

        async def is_sent() -> bool:
            return "secret" in str(it.peer.pdus)

        assert await eventually(is_sent, 60), "Bob's server is not sent the message"
        with suppress(Refused):
            it.third.pdus.append(await it.third.fetch(secret))
        is_member = mal in (await it.ann.must("GET", f"/rooms/{it.room}/joined_members"))["joined"]
        if (reads := "secret" in str(it.third.pdus)) or is_member:
            return f"Mal is a member: {is_member}. His server reads Ann's message: {reads}"


run(case)
