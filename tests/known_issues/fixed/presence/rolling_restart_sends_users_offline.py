"""A node's restart sends nobody offline (presence.md).

Two sync nodes are restarted in turn, three times. Only their table knows that a user of another server is online.
"""

from cases import run
from forkcheck.common import escape
from promises.peer import Peer, listening
from rigs.launch import next_address
from screens import Screen, present, together


async def case() -> str | None:
    name, nodes = next_address(), ("log-1", "store-1", "sync-1", "sync-2")
    async with (
        present(*nodes, peers={name: f"http://{name}"}) as site,
        listening(peer := Peer(site.session, name, site.urls[0], site.name, 11)),
    ):
        bob, far = await site.user("bob"), f"@far:{name}"
        await peer.join(await together(bob), far)
        await peer.transact([], [{"edu_type": "m.presence", "content": {"push": [{"user_id": far, "presence": "online"}]}}])
        await (bobs := Screen(bob.at(site.urls[1])).start()).must_show(far, presence="online")
        bobs.stop()
        for node in nodes[2:] * 3:
            await site.stop(node)
            site.start(node)
            await site.in_order()
        known = await bob.insist("GET", f"/presence/{escape(far)}/status")
        return None if known["presence"] == "online" else f"the user is {known}"


run(case)
