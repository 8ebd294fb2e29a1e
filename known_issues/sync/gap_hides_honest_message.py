"""A message that every other server accepts is shown.

A room is closed. Out of our sight it is opened, Cat joins and is welcomed, and it is closed again. Then she speaks. The welcome
and her message's parent cannot be fetched. With `--control` they can.
"""

from common import CONTROL, federated, read, run, set_state
from forkcheck.common import JOIN_RULES, member


async def case(session):
    async with federated(session) as it:
        await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 100, it.bob: 100}})
        closed = await it.adopt(await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "invite"}))
        cat = f"@cat:{it.peer.name}"
        opened = it.peer.build([closed], it.bob, JOIN_RULES, {"join_rule": "public"})
        joined = it.peer.build([opened], cat, member(cat), {"membership": "join"})
        welcome = it.message(joined, "welcome")
        closed = it.peer.build([welcome], it.bob, JOIN_RULES, {"join_rule": "invite"})
        unseen = it.message(closed, "unseen")
        hello = it.message(unseen, "hello", cat)
        if not CONTROL:
            it.withhold(welcome)
            it.withhold(unseen)
        await it.deliver(hello)
        return None if await read(it.ann, it.room, hello.id) else "Cat's message got 200, and is hidden"


run(case)
