"""No event is shown after one that descends from it.

Bob's server has A <- B <- C, and cannot give B. It sends C, and then A by itself. With `--control` it can give B.
"""

from common import CONTROL, CannotTell, federated, run, sync, timeline


async def case(session) -> str | None:
    async with federated(session) as it:
        since = (await sync(it.ann))["next_batch"]
        a = it.message(it.tip, "A")
        b = it.message(a, "B")
        c = it.message(b, "C")
        if not CONTROL:
            it.withhold(b)
        await it.deliver(c)
        await it.deliver(a)
        shown = timeline(await sync(it.ann, since), it.room)
        if c.id not in shown:
            raise CannotTell("C was not shown")
        return "A is synced after its grandchild C" if a.id in shown[shown.index(c.id) :] else None


run(case)
