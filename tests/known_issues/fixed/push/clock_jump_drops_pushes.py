"""Each notifying event is pushed at least once, and a clock jump costs nothing but events' timestamps.

The store's clock is two days behind while Bob says one thing, and right when he says the next. Ann's gateway must get both.
With `--control` the clock stays right.
"""

import os
import subprocess
import sys
from unittest import mock

from ops import gateway, patiently, run, say, sites
from promises.client import Device, eventually
from promises.clock import SOURCE


async def main() -> list[str]:
    async with sites() as (site,), gateway(site) as pushed:
        site.add("log-1", "store-1", "sync-1")
        await site.launch()
        ann, bob = [await Device.register(site.session, site.urls[0], name) for name in ("ann", "bob")]
        room = await ann.create_room()
        await bob.must("POST", f"/join/{room}", {})
        pusher = {"kind": "http", "app_id": "app", "pushkey": "key", "app_display_name": "", "device_display_name": "", "lang": "en"}
        await ann.must("POST", "/pushers/set", pusher | {"data": {"url": "https://push.test/_matrix/push/v1/notify"}})
        library, offset = site.folder / "clock.so", 0 if "--control" in sys.argv else -48 * 3600
        subprocess.run(["cc", "-shared", "-fPIC", f"-DOFFSET={offset}", "-xc", "-", "-o", library], input=SOURCE.encode(), check=True)
        said = []
        for environment in ({"LD_PRELOAD": str(library)}, {}):
            await site.stop("store-1")
            with mock.patch.dict(os.environ, environment):
                site.start("store-1")
            said.append(await say(bob, room, "hello"))
        await patiently(ann, "GET", "/sync")

        async def has_last() -> bool:
            return any(it.get("event_id") == said[-1] for it in pushed)

        assert await eventually(has_last, 40), "nothing is pushed"
        return [] if any(it.get("event_id") == said[0] for it in pushed) else ["a message that is seconds old was never pushed"]


run(main)
