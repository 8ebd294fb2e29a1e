"""A partition without a majority holds up only those who need its rooms or accounts.

Two of six stores are killed. A user reports a message. Her account, its sender's and the room are on healthy partitions, so the
report must be acknowledged. The dead stores hold the partition to which "the reports" hashes. With `--control` they do not.
"""

from itertools import count

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import say, staged


async def main() -> tuple[bool, str]:
    async with staged(spared="the reports") as stage:
        if not CONTROL:
            await stage.divide(stage.cluster, stage.session, next(str(n) for n in count() if stage.is_doomed(str(n))))
        room = await stage.room(ann := await stage.user(), bob := await stage.user())
        await stage.strike()
        reply = await ann.call("POST", f"/rooms/{escape(room)}/report/{escape(await say(bob, room))}", {"reason": "spam"})
        return reply.status != 200, f"the report got {reply}"


verdict(main)
