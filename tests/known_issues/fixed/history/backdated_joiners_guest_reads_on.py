"""If a user of ours closed a room and may kick, whoever is backdated into it is kicked at once (promises.md, Wary).

In Ann's room the default level may invite, and Bob may not. She closes it. Bob's message then cites a branch that a third server
dates back: its user Ghost joins, Ghost invites Mal, and Mal joins. Resolution drops Ghost, and keeps Mal. Ann speaks.

The fault is that Mal is a member, or that his server is sent her message. With `--control` Mal joins and changes his name instead.
"""

import asyncio

import aiohttp
from forkcheck.common import member
from promises.client import eventually

from sync.common import CONTROL, federated, run, say, set_state


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:
        mal, ghost, it.third.graph = f"@mal:{it.third.name}", f"@ghost:{it.third.name}", it.peer.graph
        levels = {"users": {it.ann.user: 100, it.bob: 0}, "users_default": 1, "invite": 1}
        old = await it.adopt(await set_state(it.ann, it.room, "m.room.power_levels", levels))
        steps = [(mal, mal, "join")] if CONTROL else [(ghost, ghost, "join"), (ghost, mal, "invite")]
        for sender, user, membership in [*steps, (mal, mal, "join")]:
            old = it.third.build([old], sender, member(user), {"membership": membership})
        closed = await it.adopt(await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "invite"}))
        await it.deliver(it.peer.build([closed, old], it.bob, None, {"body": "hello"}))
        await say(it.ann, it.room, "secret")

        async def is_sent() -> bool:
            return "secret" in str(it.peer.pdus)

        assert await eventually(is_sent, 60), "Bob's server is not sent the message"
        await asyncio.sleep(1)
        is_member = mal in (await it.ann.must("GET", f"/rooms/{it.room}/joined_members"))["joined"]
        if (reads := "secret" in str(it.third.pdus)) or is_member:
            return f"Mal is a member: {is_member}. His server is sent Ann's message: {reads}"


run(case)
