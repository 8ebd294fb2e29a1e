"""Gateways that fail delay no other pusher.

Two gateways take connections and never answer, and each has 560 pushers. Bob's pusher uses a third, which is well. His
push must come within 5 s. With --control the two answer 503 at once.
"""

import asyncio
import resource

from acc import CONTROL, Gateway, join, judge, send, world
from promises.client import Device


async def set_pusher(device: Device, key: str, host: str) -> None:
    names = {"app_id": "app", "pushkey": key, "lang": "en", "app_display_name": "App", "device_display_name": "Phone"}
    await device.must("POST", "/pushers/set", names | {"kind": "http", "data": {"url": f"https://{host}/_matrix/push/v1/notify"}})


async def check() -> list[str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    sick, hosts = Gateway(), ["one.test", "two.test"]
    await sick.start()
    sick.status, sick.delay = 503, 0 if CONTROL else 600
    async with world(single=True, peers={host: f"http://{sick.address}" for host in hosts}) as w:
        ann, bob, *crowd = await w.users("ann", "bob", *(f"user{n}" for n in range(56)))
        hall, private = await ann.create_room(), await ann.create_room()
        await join(bob, private)
        await set_pusher(bob, "phone", "push.test")
        for user in crowd:
            await join(user, hall)
            await asyncio.gather(*(set_pusher(user, f"{user.user}{n}", hosts[n % 2]) for n in range(20)))
        await send(ann, hall, "hello all")
        await asyncio.sleep(5)
        is_pushed = await w.gateway.has(await send(ann, private, "hello Bob"), 5)
    await sick.stop()
    return [] if is_pushed else ["two other gateways' hang held Bob's push for over 5 s"]


judge(check)
