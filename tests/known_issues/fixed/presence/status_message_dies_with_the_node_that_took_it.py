"""An acknowledged status message reaches other devices, whichever node fails (presence.md).

Ann and Bob poll at the first sync node. She sets a message at the second, which is killed at once. With `--control` it lives.
"""

from cases import CONTROL, run
from screens import Screen, present, set_status, together


async def case() -> str | None:
    async with present("log-1", "store-1", "sync-1", "sync-2", "sync-3") as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        await together(bob, ann)
        _, bobs = Screen(ann).start(), Screen(bob).start()
        for node in site.with_role("sync")[1:]:
            await set_status(ann.at(node.url), "online", "old")
            await bobs.must_show(ann.user, presence="online", status_msg="old")
            await set_status(ann.at(node.url), "online", node.name)
            if not CONTROL:
                node.kill()
            if not await bobs.comes_to_show(ann.user, status_msg=node.name):
                return f"Bob's device holds {bobs.shown[ann.user]}"
        return None


run(case)
