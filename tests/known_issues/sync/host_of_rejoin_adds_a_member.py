"""Nobody enters a closed room without an invite.

Ann closes a room that was public, invites Dan and leaves. Bob's server hosts Dan's join, and its state has a join of Mal's that
rests on the old rules. With `--control` it has none.
"""

from common import CONTROL, federated, run, set_state
from forkcheck.common import member
from promises.client import Device


async def case(session) -> str | None:
    async with federated(session) as it:
        mal = f"@mal:{it.peer.name}"
        await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "invite"})
        dan = await Device.register(session, it.ann.url, "dan")
        await it.ann.must("POST", f"/rooms/{it.room}/invite", {"user_id": dan.user})
        await it.ann.must("POST", f"/rooms/{it.room}/leave", {})
        tip = await it.adopt((await it.ann.must("GET", it.ann.member_path(it.room) + "?format=event"))["event_id"])
        it.peer.hosted[it.room] = tip if CONTROL else it.peer.build([tip], mal, member(mal), {"membership": "join"}, it.tip)
        await dan.must("POST", f"/join/{it.room}?via={it.peer.name}", {})
        members = (await dan.must("GET", f"/rooms/{it.room}/joined_members"))["joined"]
        return "Mal, whom nobody invited, is a member" if mal in members else None


run(case)
