"""A partition without a majority holds up only what needs its rooms or accounts.

Ann schedules an invite for Bob, and for a moment later her leave from a call. Her account and the room are on healthy
partitions, and all the stores of Bob's die. Her leave must be sent. With `--control` Bob's partition stays healthy.
"""

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged
from promises.client import eventually


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        ann, bob = await stage.user(), await stage.user(doomed=not CONTROL)
        here = f"/rooms/{escape(await stage.room(ann))}"
        invite = {"delay_ms": 6000, "state_key": bob.user, "content": {"membership": "invite"}}
        await ann.must("PUT", f"{here}/delayed_event/m.room.member/1", invite)
        await ann.must("PUT", f"{here}/delayed_event/m.call.member/2", {"delay_ms": 7000, "state_key": "", "content": {}})
        await stage.strike(3)

        async def is_sent() -> bool:
            return (await ann.call("GET", f"{here}/state/m.call.member/")).status == 200

        is_late = not await eventually(is_sent, 25, 0.5)
        return is_late, "her leave is 23 s overdue" if is_late else "her leave was sent"


verdict(main)
