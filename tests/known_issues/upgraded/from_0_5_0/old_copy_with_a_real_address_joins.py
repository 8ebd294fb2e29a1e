"""`new-address` checks a folder of the last release as it does any other (rehearsals.md).

1. The last release runs a log, two stores and a sync node. Their stopped folders are copied, and they go on.
2. The log's copy must be refused a move while its original runs, and a rehearsal whose plan has one of the server's addresses.
3. The second store is stopped. Its copy is said to be a rehearsal, but its plan has the real log. It must not join that.
4. The server stops. With only new addresses the copies must run as a rehearsal, also if a store was first started without a word.
"""

import os

from ops import Site, bodies, run, say, sites
from promises.client import eventually
from rehearsing import start_rehearsal
from restoring import twin_of
from rigs.launch import next_address

NODES = ("log-1", "store-1", "store-2", "sync-1")


def replan(twin: Site, real: Site, kept: str = "") -> None:
    for name, node in twin.nodes.items():
        node.address = real.nodes[name].address if name == kept else next_address()
    twin.plan()
    twin.hand_out()


async def is_refused(twin: Site, name: str, *texts: str) -> bool:
    async def has_ended() -> bool:
        return not twin.is_running(name)

    twin.start(name)
    return await eventually(has_ended, 60) and any(it in twin.log(name) for it in texts)


async def main() -> list[str]:
    async with sites("tern.test", "twin") as (real, twin):
        real.program = os.environ["LAST_RELEASE"]
        await real.launch(*NODES)
        ann = await real.user("ann")
        await say(ann, room := await ann.create_room(), "first")
        twin_of(real, twin, "")
        twin.nodes.clear()
        twin.add(*NODES)
        replan(twin, real, kept="log-1")
        await real.stop()
        for name in real.keepers:
            real.copy_disks(name)
            (real.folder / name / "copy").rename(twin.data(name))
        real.start()
        await real.in_order()

        _, said = await twin.admin("new-address", "rehearsal", on="log-1")
        faults = ["a rehearsal may have the log's address"] * ("only new addresses" not in said)
        await real.stop("store-2")
        await twin.must("new-address", "rehearsal", on="store-2")
        if not await is_refused(twin, "store-2", "only new addresses", "an earlier release runs"):
            return [*faults, "a rehearsal's store has joined the server"]

        replan(twin, real)
        faults += ["a node that still runs may move"] * ("still runs" not in (await twin.admin("new-address", "move", on="log-1"))[1])
        await real.stop()
        await twin.must("new-address", "rehearsal", on="log-1")
        twin.start("log-1")
        faults += ["a store starts without a word"] * (not await is_refused(twin, "store-1", "last ran at"))
        for name in ("store-1", "store-2"):
            await twin.must("new-address", "rehearsal", on=name)
        await twin.stop()
        await start_rehearsal(twin)
        return faults + ["the rehearsal lacks the message"] * (await bodies(ann.at(twin.urls[0]), room) != ["first"])


run(main)
