"""The status message is the account data `org.halyard.presence`, and a change reaches other devices (presence.md).

Ann clears that account data. With `--control` she uses `PUT /presence`.
"""

import asyncio

from cases import CONTROL, run
from screens import Screen, present, set_status, together


async def case() -> str | None:
    async with present() as site:
        ann, bob = await site.user("ann"), await site.user("bob")
        await together(bob, ann)
        _, bobs = Screen(ann).start(), Screen(bob).start()
        await bobs.must_show(ann.user, presence="online")
        await set_status(ann, "online", "at the dentist")
        await bobs.must_show(ann.user, status_msg="at the dentist")
        await asyncio.sleep(12)
        await (set_status(ann, "online") if CONTROL else ann.must("PUT", f"/user/{ann.user}/account_data/org.halyard.presence", {}))
        return None if await bobs.comes_to_show(ann.user, status_msg=None) else "Bob's device keeps her message"


run(case)
