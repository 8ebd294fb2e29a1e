"""A new pusher with a healthy gateway must not wait out the pause of a pusher that is gone (docs/push.md: "Other pushers do not wait").

Bob's gateway fails for 33 s. He logs out, which ends that pusher, logs in again, and his app sets a pusher with the phone's
push key and another, healthy gateway. `--again`: he only sets the pusher again with the new URL.
`--control`: the first gateway never fails.
"""

# Also: --again

import asyncio
import sys
import time

from bridge_kit import Gateway, listening, soon
from fed import CONTROL, join, main, say
from promises.client import Device, open_session
from promises.cluster import running


async def case() -> str | None:
    async with listening(Gateway()) as old, listening(Gateway()) as new, open_session() as session:
        peers = old.peers | {"new.test": f"http://{new.address}"}
        async with running(single=True, log=0, store=0, sync=0, peers=peers) as cluster:
            ann, bob = [await Device.register(session, cluster.urls[0], it) for it in ("ann", "bob")]
            await join(bob, room := await ann.create_room(), cluster.name)
            await old.serve(bob)
            old.is_down = not CONTROL
            await say(ann, room, "first")
            await asyncio.sleep(33)
            if "--again" not in sys.argv:
                await bob.must("POST", "/logout", {})
                bob = await bob.another()
            names = {"app_id": "app", "pushkey": bob.user, "app_display_name": "App", "device_display_name": "Phone", "lang": "en"}
            await bob.must("POST", "/pushers/set", names | {"kind": "http", "data": {"url": "https://new.test/_matrix/push/v1/notify"}})
            event, began = await say(ann, room, "second"), time.monotonic()
            came = await soon(lambda: new.has(event), 90)
            if (took := time.monotonic() - began) > 20:
                return f"the healthy gateway heard nothing for {took:.0f} s (then it did: {came})"


main(case)
