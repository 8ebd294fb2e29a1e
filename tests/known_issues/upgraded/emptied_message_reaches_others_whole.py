"""A server's denial of another does not change what the users of third servers read, across an upgrade.

On LAST_RELEASE b.test denies c.test, and stores a message of Carol's without its content. It is upgraded, and gets another. Dave of
d.test joins and pages back. The upgrade is finalized, and Erin of e.test does the same, and must need only b.test. The fault is that
either gets a message empty, or that Bob of b.test reads one. With `--control` nobody is denied.
"""

# Begins on 0.5.0 too.

import os

from bridge_kit import operate
from fed import CONTROL, history, join, main, must_arrive, network, say
from promises.client import Device, eventually

NAMES = ["a.test", "b.test", "c.test", "d.test", "e.test"]


async def case() -> str | None:
    async def relay() -> None:
        await must_arrive(alice, room, await say(carol, room, "spam"))
        await must_arrive(bob, room, await say(alice, room, "reply"))

    async def read_by(user: Device) -> int:
        return sum(it["content"].get("body") == "spam" for it in await history(user, room))

    async def reads_both(user: Device) -> bool:
        return await read_by(user) == 2

    new, os.environ["HALYARD"] = os.environ["HALYARD"], os.environ["LAST_RELEASE"]
    async with network(*NAMES) as net:
        users = zip(NAMES, ("alice", "bob", "carol", "dave", "erin"), strict=True)
        alice, bob, carol, dave, erin = [await net.user(*it) for it in users]
        room, ours = await bob.create_room(), net.servers["b.test"]
        for user in (alice, carol):
            await join(user, room, "b.test")
        await must_arrive(carol, room, await say(bob, room, "welcome"))
        if not CONTROL:
            await operate(ours, "servers", "deny", "c.test")
        await relay()
        ours.program = new
        ours.nodes["node-1"].restart()
        await ours.in_order()
        await ours.listening()
        await relay()

        await join(dave, room, "b.test")
        if not await eventually(lambda: reads_both(dave), 30, 1):
            return "Dave lacks a message before the finalize"
        await operate(ours, "finalize")
        await join(erin, room, "b.test")
        if not await eventually(lambda: reads_both(erin), 30, 1):
            return "Erin lacks a message after the finalize"
        asked = {it.target for it in net.calls if it.source == "e.test" and ("/backfill/" in it.path or "/event/" in it.path)}
        if asked != {"b.test"}:
            return f"e.test had to ask {sorted(asked)}"
        return "Bob reads a denied message" if not CONTROL and await read_by(bob) else None


main(case)
