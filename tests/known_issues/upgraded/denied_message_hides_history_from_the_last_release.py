"""A server's denial of another does not change what the users of third servers read of others' messages.

Bob speaks in his room on b.test, which then denies c.test. One message of Carol's reaches it emptied through a.test. Carol and Alice
leave. Dave joins from d.test, which runs LAST_RELEASE, and pages back. The fault is that he never gets what Bob said before. With
`--control` nobody is denied.
"""

# Begins on 0.5.0 too.

import os

from denied_history import page_past_spam
from fed import main, network

NAMES = ["a.test", "b.test", "c.test", "d.test"]


async def case() -> str | None:
    new, os.environ["HALYARD"] = os.environ["HALYARD"], os.environ["LAST_RELEASE"]
    async with network(*NAMES) as net:
        ours = net.servers["b.test"]
        ours.program = new
        ours.nodes["node-1"].restart()
        await ours.in_order()
        await ours.listening()
        return await page_past_spam(net, NAMES, 1)


main(case)
