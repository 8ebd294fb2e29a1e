"""A report "that is made while the reports' partition is down is listed once that is back" (moderation.md).

Ann makes 98 reports. Their partition loses its majority, and she tries five more. Each that got 200 must be listed afterwards.
With `--control` no store is killed.
"""

from bridge_kit import operate
from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import staged
from promises.client import eventually

REPORTS = "the reports"


async def main() -> tuple[bool, str]:
    async with staged(spared=REPORTS) as stage:
        await stage.divide(stage.cluster, stage.session, stage.name(doomed=True))
        ann, taken = await stage.user(), []
        for nth in range(103):
            if nth == 98:
                await stage.strike(0 if CONTROL else 2)
            reply = await ann.call("POST", f"/users/{escape(ann.user)}/report", {"reason": f"<{nth}>"})
            taken += [f"<{nth}>"] * (reply.status == 200 and nth >= 98)
        await stage.heal()

        async def missing() -> list[str]:
            listed = await operate(stage.cluster, "reports", "list")
            return [it for it in taken if it not in listed]

        async def are_listed() -> bool:
            return not await missing()

        return not await eventually(are_listed, 15, 0.5), f"of {taken}, which got 200, the list lacks {await missing()}"


verdict(main)
