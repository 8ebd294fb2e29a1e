"""A change of profile that its client gave up on does not replace a name that the user then sets for one room.

Two of the three stores of Ann's account pause for half a second, and her room has a majority without them. She changes her display
name, and hangs up for want of an answer. She then sets another name for the room, and gets 200. The stores go on. The room must keep
that later name.
`--control`: nothing pauses, so the same two writes land in their order.
"""

import asyncio
import signal

from common import CONTROL, first_user, run
from promises.client import open_session
from promises.cluster import partition_of, running


async def case() -> str | None:
    async with running(log=1, store=5, sync=1) as cluster, open_session() as session:
        ann, groups = await first_user(session, cluster), await cluster.groups()
        account = groups[str(partition_of(ann.user))]
        paused = account.replicas - {account.leader}
        for _ in range(200):
            group = groups[str(partition_of(room := await ann.create_room()))]
            if group.leader not in paused and len(group.replicas - paused) >= 2:
                break
        else:
            raise RuntimeError("every room needs the same stores")
        await ann.sync()

        def tell_stores(number: int) -> None:
            for name in [] if CONTROL else paused:
                process = cluster.nodes[name].process
                assert process
                process.send_signal(number)

        # On a busy machine she may hang up before the worker has passed the write on.
        for attempt in range(6):
            tell_stores(signal.SIGSTOP)
            profile = {"displayname": f"earlier {attempt}"}
            first = await ann.call("PUT", f"/profile/{ann.user}/displayname", profile, patience=0.3)
            await asyncio.sleep(0.1)
            await ann.must("PUT", ann.member_path(room), {"membership": "join", "displayname": f"later {attempt}"})
            tell_stores(signal.SIGCONT)
            await asyncio.sleep(5)
            if (name := (await ann.member(room))["displayname"]).startswith("earlier"):
                return f"the profile got {first} and the room's name 200, but the room shows {name!r}"
        return None


run(case)
