"""A member without power changes nobody's membership.

A room was public when Dan joined, and is now closed. Bob's message cites an event from before that join beside the tip, and
resolution puts Dan out. With `--admit` it cites a join and a change of name that his server dates back to that time, and Mal
becomes a member, since Ann, who closed the room, may not kick. With `--control` it cites only the tip.
"""

import sys

import aiohttp
from common import CONTROL, federated, run, set_state
from forkcheck.common import member
from promises.client import Device


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        mal, old = f"@mal:{it.peer.name}", it.tip
        if "--admit" in sys.argv:
            for name in ("M", "Mal"):
                old = it.peer.build([old], mal, member(mal), {"membership": "join", "displayname": name})
            await it.adopt(await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 50}, "kick": 60}))
        else:
            await (await Device.register(session, it.ann.url, "dan")).must("POST", f"/join/{it.room}", {})
        closed = await it.adopt(await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "invite"}))

        async def members() -> set[str]:
            return set((await it.ann.must("GET", f"/rooms/{it.room}/joined_members"))["joined"])

        before = await members()
        draft = it.peer._draft([closed], it.bob, None, {"body": "hello"}, None)
        await it.deliver(it.peer.seal(draft | {"prev_events": [closed.id] + [old.id] * (not CONTROL)}, closed))
        changed = before ^ await members()
        return f"Bob's message changed the membership of {changed}" if changed else None


run(case)
