"""Setting a profile field gets `M_MISSING_PARAM` if the body lacks it, as the spec says. With `--control` the body has it."""

from cases import CONTROL, run
from forkcheck.common import escape
from lone import lone


async def case() -> str | None:
    async with lone() as site:
        ann = await site.user("ann")
        reply = await ann.call("PUT", f"/profile/{escape(ann.user)}/org.example.a", {"org.example.a" if CONTROL else "org.example.b": 1})
        return None if reply.body.get("errcode") == (None if CONTROL else "M_MISSING_PARAM") else f"it gets {reply}"


run(case)
