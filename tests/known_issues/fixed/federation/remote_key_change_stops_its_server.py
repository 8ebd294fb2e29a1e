"""A partition without a majority holds up only those who need its rooms or accounts.

Two Halyards share one room. Here, that room and its only local member's account are on healthy partitions, and two of six stores
are killed. The far member then uploads new device keys, and sends a message. It must reach the local member within 20 s.
The far member's id hashes to a partition that is down. With `--control` it hashes to a healthy one.
"""

import json
import time

from cases import CONTROL, verdict
from forkcheck.common import escape
from outage import say, staged
from promises.client import Device, sync_path
from promises.cluster import running
from rigs.launch import next_address


async def arrival(reader: Device, since: str, event: str, seconds: float) -> str | None:
    began = time.monotonic()
    while time.monotonic() - began < seconds:
        answer = await reader.must("GET", sync_path(since, 1000))
        if event in json.dumps(answer):
            return f"after {time.monotonic() - began:.1f} s"
        since = answer["next_batch"]
    return None


async def main() -> tuple[bool, str]:
    here, there = next_address(), next_address()
    peers = {"tern.test": f"http://{here}", "far.test": f"http://{there}"}
    async with (
        staged(peers=peers, first_listen=here) as stage,
        running(single=True, name="far.test", peers=peers, first_listen=there) as far,
    ):
        room = await stage.room(ann := await stage.user(), encrypted=True)
        bob = await Device.register(stage.session, far.urls[0], stage.name("@bob{}:far.test", doomed=not CONTROL)[1:].split(":")[0])
        await bob.must("POST", f"/join/{escape(room)}?via=tern.test", {})
        await stage.strike()
        since = (await ann.sync())["next_batch"]
        if not (before := await arrival(ann, since, await say(bob, room), 20)):
            raise RuntimeError("a message before the change of keys did not arrive")
        await bob.must("POST", "/keys/upload", bob.identity(1))
        after = await arrival(ann, since, event := await say(bob, room), 3) and await arrival(ann, since, event := await say(bob, room), 3)
        after = after or await arrival(ann, since, event, 17)
        await stage.heal()
        return (
            not after,
            (
                f"before the new keys a message came {before}; the next came {after or 'not in 20 s'}; "
                f"with the stores back {await arrival(ann, since, event, 40)}"
            ),
        )


verdict(main)
