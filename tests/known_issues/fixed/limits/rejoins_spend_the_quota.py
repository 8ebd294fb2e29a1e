"""A join is charged for what it stores, so rejoining a room whose state we hold does not spend the quota.

a.test behaves as if its disk had 256 MiB. Ann joins and leaves Eve's room, with 6 MB of state, 14 times. The fault is that she then
gets 403 although the disk is nearly empty. With `--control` the disk has 4 GiB.
"""

from fed import CONTROL, act, main, network, put, try_join


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        cluster = net.servers["a.test"]
        [node] = cluster.nodes.values()
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", f"[node]\ndisk_quota_mib = {4096 if CONTROL else 256}\n"))
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann, eve = await net.user("a.test", "ann"), await net.user("b.test", "eve")
        room = await eve.create_room(preset="private_chat")
        for n in range(100):
            await put(eve, room, "org.example.note", {"a": "x" * 60_000}, str(n))
        for n in range(14):
            await act(eve, room, "invite", ann)
            reply = await try_join(ann, room, "b.test")
            if reply.status != 200:
                await net.quiet(3)
                used = sum(it.stat().st_blocks for it in node.data.rglob("*")) >> 11
                return f"join {n + 1} of the same room: {reply}. The disk holds {used} of 256 MiB."
            await act(ann, room, "leave")
            await net.quiet(0.4)


main(case)
