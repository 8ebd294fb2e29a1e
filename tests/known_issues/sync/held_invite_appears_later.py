"""An invite that never entered its room is not shown.

Bob's server has us sign an invite for Dan, and never sends it to the room. Later our last member leaves.
With `--control` she stays.
"""

from common import CONTROL, CannotTell, federated, run, section, sync
from forkcheck.common import escape, member
from promises.client import Device, eventually


async def case(session) -> str | None:
    async with federated(session) as it:
        dan = await Device.register(session, it.ann.url, "dan")
        invite = it.peer.build([it.tip], it.bob, member(dan.user), {"membership": "invite"})
        state = [it.peer.graph.events[known].pdu for known in it.tip.state_after().values()]
        body = {"room_version": "11", "event": invite.pdu, "invite_room_state": state}
        await it.peer._request("PUT", f"v2/invite/{escape(it.room)}/{escape(invite.id)}", body)

        async def is_invited():
            return bool(section(await sync(dan), it.room, "invite"))

        if await is_invited():
            raise CannotTell("the invite was shown at once")
        if not CONTROL:
            await it.ann.must("POST", f"/rooms/{it.room}/leave", {})
        return "Dan is invited once Ann has left" if await eventually(is_invited, 5) else None


run(case)
