"""A change of presence reaches other devices within 5 s, and calls take a detour round a broken link (cluster.md).

Ann polls at the second sync node and Bob at the third. The link between the first two is cut, or with `--control` that of the first and
the third.
"""

from cases import CONTROL, healthy, run
from promises.client import Device, open_session
from rig import proxied
from screens import Screen, set_status, together, with_presence


async def case() -> str | None:
    async with proxied(log=1, store=1, sync=3) as (cluster, links), open_session() as session:
        one, two, three = cluster.with_role("sync")
        cluster.change_plan(with_presence)
        for node in one, two, three:
            node.restart()
            await healthy(session, node.url)
        await cluster.in_order()
        ann, bob = await Device.register(session, two.url, "ann"), await Device.register(session, three.url, "bob")
        await together(bob, ann)
        anns, bobs = Screen(ann).start(), Screen(bob).start()
        await bobs.must_show(ann.user, presence="online")
        links.cut([one], [three if CONTROL else two])
        # A state travels only between sync nodes, whereas a message is also in the account.
        anns.state = "unavailable"
        await set_status(ann, "unavailable", "new")
        return None if await bobs.comes_to_show(ann.user, presence="unavailable", status_msg="new") else "Bob lacks her change"


run(case)
