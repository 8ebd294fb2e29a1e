"""Presence works between sync nodes of two releases, with each other's tokens, and after the finalize (presence.md).

The nodes are upgraded in turn. After each step Ann and Bob change nodes, she sets a message, and a guest comes and goes.
LAST_RELEASE names the last release.
"""

import os

from cases import run
from ops import in_room
from screens import Screen, present, set_status, together


async def case() -> str | None:
    async with present("log-1", "store-1", "sync-1", "sync-2", program=os.environ["LAST_RELEASE"]) as site:
        ann, bob, guest = [await site.user(it) for it in ("ann", "bob", "guest")]
        room, (anns, bobs, _) = await together(bob, ann), (Screen(it).start() for it in (ann, bob, guest))
        await bobs.must_show(ann.user, presence="online")
        site.program = os.environ["HALYARD"]
        for step in ["sync-1"], ["sync-2", "store-1", "log-1"], []:
            for node in step:
                await site.stop(node)
                site.start(node)
                await site.in_order()
            if not step:
                await site.must("finalize")
            for hers, his in site.urls, site.urls[::-1]:
                anns.device, bobs.device, text = ann.at(hers), bob.at(his), f"{step} {hers}"
                await set_status(anns.device, "online", text)
                if not await bobs.comes_to_show(ann.user, presence="online", status_msg=text):
                    return f"after {step}, Bob's device holds {bobs.shown[ann.user]}"
                for move, state in ("join", "online"), ("leave", "offline"):
                    await guest.insist("POST", in_room(room, move), {})
                    if not await bobs.comes_to_show(guest.user, presence=state):
                        return f"after {step}, the guest is not {state}"
        return None


run(case)
