"""A partition without a majority holds up only those who need it.

A user leaves and forgets a room. The log crashes, one node of it for good, and recovery is forced.
Later the room's three stores are killed, and the workers restart in turn. Her sync must work.
With `--control` she forgets the room again after the forcing.
"""

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged


async def main() -> tuple[bool, str]:
    async with staged(log=3) as stage:
        ann = await stage.user()
        room = escape(await stage.room(await stage.user(), ann, doomed=True))
        for verb in ("leave", "forget"):
            await ann.must("POST", f"/rooms/{room}/{verb}", {})
        await stage.force_log()
        await ann.insist("GET", "/sync")
        if CONTROL:
            await ann.insist("POST", f"/rooms/{room}/forget", {})
        await stage.strike(3)
        await stage.restart_workers()
        status = (await ann.call("GET", "/sync", patience=8)).status
        return status != 200, f"her sync got {status} (0 is no answer)"


verdict(main)
