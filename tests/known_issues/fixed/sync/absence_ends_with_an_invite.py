"""A user does without a partition that is down only if she has no room there.

Three users leave their only room on a partition. Ann stays away, Bea returns and leaves again, and Cleo is then invited. Its three
stores are killed, and the workers crash together. Ann and Bea must sync. Cleo must not, since that sync would lack her invite.
With `--control` no store is killed, and Cleo must get her invite.
"""

import asyncio

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged
from promises.client import sync_path


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        owner, ann, bea, cleo = [await stage.user() for _ in range(4)]
        room = await stage.room(owner, doomed=True)
        for user in (ann, bea, bea, cleo, cleo):
            for verb in ("join", "leave") if user is ann else ("join", "leave", "forget"):
                await user.must("POST", f"/rooms/{escape(room)}/{verb}", {})
        paths = [(it, sync_path((await it.sync())["next_batch"])) for it in (ann, bea, cleo)]
        await owner.must("POST", f"/rooms/{escape(room)}/invite", {"user_id": cleo.user})
        await stage.strike(0 if CONTROL else 3)
        await stage.crash_workers()
        *away, invited = await asyncio.gather(*(user.call("GET", path, patience=10) for user, path in paths))
        is_right = room in invited.body.get("rooms", {}).get("invite", {}) if invited.status == 200 else not CONTROL
        return not is_right or any(it.status != 200 for it in away), f"{[it.status for it in (*away, invited)]} (0 is no answer)"


verdict(main)
