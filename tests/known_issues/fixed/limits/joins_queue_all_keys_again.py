"""A join queues about as much for other servers as a message could, however many keys its user has, since no quota stops that job.

Eve has 1 MB of keys, and joins another server's room. That server must be told of them in under 100 KB. With `--control` her keys are
small.
"""

import json

from cases import CONTROL, noise, run
from fed import join, network
from promises.client import eventually


async def case() -> str | None:
    async with network("a.test", "b.test") as net:
        eve, bob = await net.user("a.test", "eve"), await net.user("b.test", "bob")
        for device in [eve, *[await eve.another() for _ in range(19)]]:
            keys = device.identity()["device_keys"] | {"padding": noise(10 if CONTROL else 50_000)}
            await device.must("POST", "/keys/upload", {"device_keys": keys})
        await join(eve, await bob.create_room(encrypted=True), "b.test")

        def updates() -> list[dict]:
            sent = (json.loads(it.body) for it in net.calls if it.is_a("a.test", "b.test", "send/"))
            return [it for body in sent for it in body.get("edus", []) if it["edu_type"] == "m.device_list_update"]

        async def is_told() -> bool:
            return bool(updates())

        assert await eventually(is_told, 60)
        await net.quiet()
        assert len((await bob.must("POST", "/keys/query", {"device_keys": {eve.user: []}}))["device_keys"][eve.user]) == 20
        return f"the join queued {size} bytes" if (size := len(json.dumps(updates()))) > 100_000 else None


run(case)
