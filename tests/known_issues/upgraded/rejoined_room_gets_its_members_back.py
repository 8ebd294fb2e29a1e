"""The finalize corrects a room in which the last release has resolved a tip from before a rejoin (docs/runbook.md).

Bob of b.test, which runs LAST_RELEASE, sees a topic that a merge then drops, and leaves. Dan joins, the room closes, and Bob is invited
back. His server loses Dan. The room has version 2, where fetched history ends no tip, and Bob may send nothing, so no event cites it.
The fault is that Dan is still missing there after the finalize, or that Bob's next message removes him elsewhere.
"""

import os

from bridge_kit import operate
from fed import act, join, main, membership, must_arrive, network, put, say
from promises.client import Device, eventually


async def case() -> str | None:
    new, os.environ["HALYARD"] = os.environ["HALYARD"], os.environ["LAST_RELEASE"]
    async with network("a.test", "b.test", "c.test") as net:
        mod, bob, ours = await net.user("a.test", "mod"), await net.user("b.test", "bob"), net.servers["b.test"]
        cy, dan = await net.user("c.test", "cy"), await net.user("c.test", "dan")

        async def is_there(reader: Device, user: Device, wanted: str) -> bool:
            return await membership(reader, room, user) == wanted

        # The servers learn one another's keys before the split.
        lobby = await cy.create_room()
        await join(bob, lobby, "c.test")
        levels = {"users": {cy.user: 100, mod.user: 75}, "events": {}, "state_default": 75, "events_default": 50, "invite": 0}
        room = await cy.create_room(room_version="2", power_level_content_override=levels)
        await join(mod, room, "c.test")
        await must_arrive(mod, room, await say(cy, room, "hello"))

        net.cut("a.test", "c.test")
        net.cut("b.test", "c.test")
        await join(bob, room, "a.test")
        await must_arrive(bob, room, await put(mod, room, "m.room.topic", {"topic": "lunch"}))
        await act(bob, room, "leave")
        assert await eventually(lambda: is_there(mod, bob, "leave"), 60, 0.2)
        last = await say(mod, room, "anyone?")
        await put(cy, room, "m.room.power_levels", levels | {"users": {cy.user: 100, mod.user: 50}})
        # Bob's server must not hear of that.
        net.heal()
        net.cut("b.test", "c.test")
        await must_arrive(cy, room, last)
        await join(dan, room, "c.test")
        await must_arrive(mod, room, await put(cy, room, "m.room.join_rules", {"join_rule": "invite"}))
        await act(mod, room, "invite", bob)
        await join(bob, room, "a.test")
        assert await eventually(lambda: is_there(cy, bob, "join"), 60, 0.2)
        assert not await is_there(bob, dan, "join"), "the last release has kept Dan"

        ours.program = new
        ours.nodes["node-1"].restart()
        await ours.in_order()
        await ours.listening()
        await operate(ours, "finalize")
        if not await eventually(lambda: is_there(bob, dan, "join"), 60, 0.2):
            return "Dan is still missing after the finalize"
        net.heal()
        await must_arrive(bob, room, await put(cy, room, "m.room.power_levels", {"users": {cy.user: 100}}))
        await must_arrive(cy, room, await say(bob, room, "back"))
        return None if await membership(cy, room, dan) == "join" else "Bob's message has removed Dan"


main(case)
