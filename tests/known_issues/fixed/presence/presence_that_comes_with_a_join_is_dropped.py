"""A server may announce its user before the join that makes them a member here has been stored (presence.md).

The other server tells of a stranger and then of a member, whom Bob's device comes to show. Only then does the stranger's join arrive.
"""

from cases import run
from promises.peer import Peer, listening
from rigs.launch import next_address
from screens import Screen, present, together


async def case() -> str | None:
    name = next_address()
    async with present(peers={name: f"http://{name}"}) as site, listening(peer := Peer(site.session, name, site.urls[0], site.name, 11)):
        bob, early, member = await site.user("bob"), f"@early:{name}", f"@member:{name}"
        await peer.join(room := await together(bob), member)
        await (bobs := Screen(bob).start()).must_show(bob.user, presence="online")
        updates = [{"user_id": it, "presence": "online", "last_active_ago": 0} for it in (early, member)]
        await peer.transact([], [{"edu_type": "m.presence", "content": {"push": updates}}])
        await bobs.must_show(member, presence="online")
        if early in bobs.shown:
            return "he is shown a stranger"
        await peer.join(room, early)
        return None if await bobs.comes_to_show(early, presence="online") else "the announcement was dropped"


run(case)
