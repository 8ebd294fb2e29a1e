"""A write with no transaction id may have taken effect on the node that dropped it, so no proxy may send it again.

With `--control` the node answers.
"""
# Also: haproxy-oldest
# Also: nginx
# Also: nginx,haproxy
# Also: nginx,haproxy-oldest

from cases import CONTROL, run
from proxy_kit import CLIENT, Arrival, chained


async def case() -> str | None:
    async with chained() as chain:
        for method, path in ("PUT", "/rooms/r/state/held"), ("DELETE", "/directory/room/held"), ("POST", "/join/held"):
            await chain.until_served()
            client = await chain.send(method, CLIENT + path)
            node = (await chain.arrivals.get()).link
            if CONTROL:
                node.answer(200)
            node.writer.close()
            if isinstance(outcome := await chain.repeat_or_outcome(client), Arrival):
                return f"{method} {path} was sent again"
            assert (outcome[0] == 200) == CONTROL, outcome
    return None


run(case)
