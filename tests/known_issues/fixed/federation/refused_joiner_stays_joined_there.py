"""A join that is refused for its size leaves its user in the room on no server.

a.test behaves as if its disk had 96 MiB. Eve of b.test has a room with 18 MB of state, and invites Ann, whose join gets 403. The
fault is that Ann is joined 40 s later, on either server. With `--control` the room is small. With `--public` nobody is invited.
With `--rejoin` Ann has been in the room while it was small.
"""

import asyncio
import sys

from fed import CONTROL, act, join, main, membership, network, put, section, try_join
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        cluster = net.servers["a.test"]
        [node] = cluster.nodes.values()
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 96\n"))
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann, eve = await net.user("a.test", "ann"), await net.user("b.test", "eve")
        room = await eve.create_room(preset="public_chat" if "--public" in sys.argv else "private_chat")
        if "--rejoin" in sys.argv:
            await act(eve, room, "invite", ann)
            await join(ann, room, "b.test")
            await act(ann, room, "leave")
            await net.quiet()
        for n in range(3 if CONTROL else 300):
            await put(eve, room, "org.example.note", {"a": "x" * 60_000}, str(n))
        if "--public" not in sys.argv:
            await act(eve, room, "invite", ann)
        net.calls.clear()
        reply = await try_join(ann, room, "b.test")
        await asyncio.sleep(1)

        async def agree() -> bool:
            return (await membership(eve, room, ann) == "join") == (reply.status == 200)

        await eventually(agree, 40, 1)
        here, there = await section(ann, room), await membership(eve, room, ann)
        if "join" in (here, there) if reply.status != 200 else (here, there) != ("join", "join"):
            return f"the join got {reply.status}. Ann's sync lists the room under {here}, and for Eve she is: {there}"


main(case)
