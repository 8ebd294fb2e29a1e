"""A message that every other server accepts is shown.

A room is closed. Out of our sight it is opened, Cat joins and is welcomed, and it is closed again. Then she speaks. The welcome
and her message's parent cannot be fetched. With `--control` they can. It is also played with no welcome.
"""

from common import CONTROL, federated, read, run, set_state
from forkcheck.common import JOIN_RULES, member


async def is_shown(session, is_welcomed: bool) -> bool:
    async with federated(session) as it:
        await set_state(it.ann, it.room, "m.room.power_levels", {"users": {it.ann.user: 100, it.bob: 100}})
        closed = await it.adopt(await set_state(it.ann, it.room, "m.room.join_rules", {"join_rule": "invite"}))
        cat = f"@cat:{it.peer.name}"
        opened = it.peer.build([closed], it.bob, JOIN_RULES, {"join_rule": "public"})
        joined = it.peer.build([opened], cat, member(cat), {"membership": "join"})
        welcome = it.message(joined, "welcome")
        closed = it.peer.build([welcome if is_welcomed else joined], it.bob, JOIN_RULES, {"join_rule": "invite"})
        unseen = it.message(closed, "unseen")
        hello = it.message(unseen, "hello", cat)
        if not CONTROL:
            it.withhold(welcome)
            it.withhold(unseen)
        await it.deliver(hello)
        return bool(await read(it.ann, it.room, hello.id))


async def case(session) -> str | None:
    hidden = [how for how in ("with", "without") if not await is_shown(session, is_welcomed=how == "with")]
    return f"Cat's message got 200, and is hidden {' and '.join(hidden)} a welcome" if hidden else None


run(case)
