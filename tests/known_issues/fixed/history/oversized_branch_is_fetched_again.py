"""A branch for which there is no space is downloaded once, holds up no other room, and is taken once it fits.

a.test behaves as if its disk had 64 MiB. Cat of c.test writes 12 MB that reach only b.test, where Eve then speaks three times. After each
she speaks in another room too. With `--control` Cat writes little.
"""

from bridge_kit import soon
from fed import CONTROL, arrives, join, main, must_arrive, network, say
from rigs.launch import Cluster

MESSAGES, BYTES_EACH = 200, 60_000


async def restart(cluster: Cluster, old: str, new: str) -> None:
    [node] = cluster.nodes.values()
    node.stop()
    node.config.write_text(node.config.read_text().replace(old, new))
    node.start()
    await cluster.in_order()
    await cluster.listening()


async def case() -> str | None:
    async with network("a.test", "b.test", "c.test") as net:
        await restart(net.servers["a.test"], "[node]\n", "[node]\ndisk_quota_mib = 64\n")
        ann, eve, cat = [await net.user(*it) for it in [("a.test", "ann"), ("b.test", "eve"), ("c.test", "cat")]]
        room, other = await eve.create_room(), await eve.create_room()
        for user, joined in [(cat, room), (ann, room), (ann, other)]:
            await join(user, joined, "b.test")
        net.cut("a.test", "c.test")
        for n in range(3 if CONTROL else MESSAGES):
            last = await say(cat, room, f"{n} " + "x" * BYTES_EACH)
        await must_arrive(eve, room, last)
        for _ in range(3):
            said = await say(eve, room, "hello")
            if not await arrives(ann, other, await say(eve, other, "hello"), 60):
                return "the other room waits for the branch"

        def downloads() -> float:
            return sum(len(it.answer) for it in net.calls if it.is_a("a.test", "b.test", "get_missing_events")) / (MESSAGES * BYTES_EACH)

        assert CONTROL or await soon(lambda: downloads() > 0.9, 60), "the branch was never fetched"
        if (times := downloads()) > 1.9:
            return f"the branch was downloaded {times:.1f} times"
        await restart(net.servers["a.test"], "disk_quota_mib = 64\n", "")
        await must_arrive(ann, room, said)
        await must_arrive(ann, room, last)
    return None


main(case)
