"""A few accounts with slow rules hold up nobody else's push.

Eight accounts have slow rules, and get long messages in a room of their own. Bob has muted 300 rooms. Ann sends him one message of 50 KB,
and then a short one in another room. With `--control` he has muted none.
"""

import asyncio
import time

from acc import CONTROL, GATEWAY_HOST, join, judge, send, world
from forkcheck.common import escape
from promises.client import Device


async def add_pusher(user: Device) -> None:
    data = {"url": f"https://{GATEWAY_HOST}/_matrix/push/v1/notify", "format": "event_id_only"}
    names = {"app_display_name": "a", "device_display_name": "d", "lang": "en"}
    await user.must("POST", "/pushers/set", {"kind": "http", "app_id": "app", "pushkey": user.user, "data": data} | names)


async def check() -> list[str]:
    async with world(single=True, log=0, store=0, sync=0) as it:
        ann, bob, mal, *slow = await it.users("ann", "bob", "mal", *(f"slow{n}" for n in range(8)))
        hall, private, other = await mal.create_room(), await ann.create_room(), await ann.create_room()
        condition = {"kind": "event_match", "key": "content.body", "pattern": "?z"}
        for user in slow:
            await join(user, hall)
            await user.must("PUT", "/pushrules/global/override/slow", {"conditions": [condition] * 15_000, "actions": []})
            await add_pusher(user)
        for room in (private, other):
            await join(bob, room)
        for number in range(0 if CONTROL else 300):
            await bob.must("PUT", "/pushrules/global/room/" + escape(f"!{number:043}:tern.test"), {"actions": []})
        await add_pusher(bob)
        assert await it.gateway.has(await send(ann, private, "hello"))
        for _ in range(100):
            await send(mal, hall, "a " * 30_000 + "zz")
        await asyncio.sleep(8)
        long, short = await send(ann, private, "log line\n" * 5_000), await send(ann, other, "are you there?")
        began = time.monotonic()
        await it.gateway.has(long, 5)
        print(f"waited {time.monotonic() - began:.1f} s")
        return [
            f"the {name} message is not pushed in 5 s"
            for name, event in (("long", long), ("short", short))
            if not await it.gateway.has(event, 1)
        ]


judge(check)
