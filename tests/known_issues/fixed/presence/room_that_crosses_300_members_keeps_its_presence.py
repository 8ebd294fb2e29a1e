"""A room of up to 300 members carries presence (presence.md).

A room of 301 loses a member while Ann and Bob poll. With `--control` it has 300 before.
"""

import asyncio

from cases import CONTROL, run
from forkcheck.common import member
from ops import in_room
from promises.peer import Peer, listening
from rigs.launch import next_address
from screens import Screen, present, together


async def case() -> str | None:
    name = next_address()
    async with present(peers={name: f"http://{name}"}) as site, listening(peer := Peer(site.session, name, site.urls[0], site.name, 11)):
        ann, bob, cat = [await site.user(it) for it in ("ann", "bob", "cat")]
        room = await together(bob, ann, cat)
        tip, joins = await peer.join(room, f"@far:{name}"), []
        for user in (f"@far{n}:{name}" for n in range(296 if CONTROL else 297)):
            joins.append(peer.build(joins[-1:] or [tip], user, member(user), {"membership": "join"}, tip))
        for at in range(0, len(joins), 50):
            await peer.transact(joins[at : at + 50], [])
        await Screen(ann).start().must_show(ann.user, presence="online")
        bobs = Screen(bob).start()
        await asyncio.sleep(12)
        await cat.must("POST", in_room(room, "leave"), {})
        return None if await bobs.comes_to_show(ann.user, presence="online") else "Bob does not see Ann"


run(case)
