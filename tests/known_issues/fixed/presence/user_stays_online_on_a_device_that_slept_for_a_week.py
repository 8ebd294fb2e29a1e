"""A user goes offline about 30 s after their last sync, for every device that saw them online (presence.md).

Bob's device sleeps for eight days, in which Ann is offline. It syncs once, and polls on a quarter of an hour later. libfaketime moves the
node's clocks. With `--control` it sleeps for six days.
"""

import asyncio
import glob

from cases import CONTROL, run
from promises.cluster import scratch_folder
from screens import Screen, present, set_status, together


async def case() -> str | None:
    clock, days = scratch_folder() / "clock", 6 if CONTROL else 8

    async def put_forward(seconds: int) -> None:
        clock.with_suffix(".new").write_text(f"+{seconds}")
        clock.with_suffix(".new").replace(clock)
        await asyncio.sleep(15)

    clock.write_text("+0")
    faked = {"LD_PRELOAD": glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0], "FAKETIME_CACHE_DURATION": "1"}
    async with present(environment=faked | {"FAKETIME_TIMESTAMP_FILE": str(clock)}) as site:
        ann, bob, cat = [await site.user(it) for it in ("ann", "bob", "cat")]
        await together(bob, ann, cat)
        await (bobs := Screen(bob).start()).must_show(bob.user, presence="online")
        await set_status(ann, "online")
        await bobs.must_show(ann.user, presence="online")
        bobs.stop()
        await set_status(ann, "offline", "away")
        await (cats := Screen(cat).start()).must_show(ann.user, status_msg="away")
        cats.stop()
        await asyncio.sleep(12)
        await put_forward(days * 86400)
        await bobs.poll()
        await asyncio.sleep(12)
        await put_forward(days * 86400 + 900)
        return None if await bobs.start().comes_to_show(ann.user, presence="offline") else "Bob's device shows her online"


run(case)
