"""A server's denial of another does not change what the users of third servers read of others' messages.

Bob speaks in his room. His server denies Carol's, and she sends 150 messages, which reach it emptied through Alice's. Both leave. Dave
of a Synapse joins and pages back. The fault is that he never gets what Bob said before. With `--control` nobody is denied.
"""

from denied_history import page_past_spam
from fed import main
from mixed import mixed


async def case() -> str | None:
    async with mixed(3, 1, apart=2) as (net, *names):
        return await page_past_spam(net, names, 150)


main(case)
