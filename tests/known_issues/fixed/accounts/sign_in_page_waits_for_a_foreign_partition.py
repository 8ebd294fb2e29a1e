"""A partition that is down holds up only those who need it.

Registration is closed, as by default. All three stores of some partitions are killed. Ann's account is on a healthy one, and she
logs in by OAuth. Its pages must give her a code within 3 s, as `/login` gives a token. With `--control` registration is open.
"""

import time

from cases import CONTROL, verdict
from outage import staged
from sign_on_kit import authorize


async def main() -> tuple[bool, str]:
    async with staged(spared="@bridges:halyard.invalid", log=1, sync=1) as stage:
        ann = await stage.user()
        settings = f'open_registration = {str(CONTROL).lower()}\npublic_url = "https://tern.test"'
        stage.cluster.change_plan(lambda plan: plan.replace("open_registration = true", settings))
        await stage.restart_workers()
        await stage.strike(3)
        began = time.monotonic()
        await authorize(stage, ann.url, ann.user, "PHONE")
        seconds = time.monotonic() - began
        return seconds > 3, f"the pages took {seconds:.1f} s"


verdict(main)
