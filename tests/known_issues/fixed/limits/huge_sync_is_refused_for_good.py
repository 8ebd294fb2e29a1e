"""A device can always sync.

While a device is away, a room of its user's gains 560 MB of state. With `--control` it is 20 MB.
"""

import asyncio

from promises.client import Device, open_session, sync_path

from stress.common import CONTROL, healthy, resident_mib, run, running


async def case() -> str | None:
    async with running(log=1, store=1, sync=1) as cluster, open_session() as session:
        ann = await Device.register(session, cluster.urls[0], "ann")
        room = await ann.create_room()
        since = (await ann.sync())["next_batch"]
        for number in range(20 if CONTROL else 560):
            paths = [f"/rooms/{room}/state/org.example.pad/{number}.{part}" for part in range(16)]
            await asyncio.gather(*(ann.insist("PUT", path, {"pad": "x" * 62_500}) for path in paths))
        cluster.nodes["sync-1"].restart()
        await healthy(cluster)
        reply = await ann.call("GET", sync_path(since), patience=120)
        if reply.status not in (200, 413):
            raise RuntimeError(reply)
        if reply.status == 413:
            return f"the sync gets {reply}"
        sections = reply.body["rooms"]["join"][room].values()
        events = [event for section in sections for event in section.get("events", [])]
        keys = {event["state_key"] for event in events if len(event["content"].get("pad", "")) == 62_500}
        peak = resident_mib(cluster, "sync-1")
        print(f"{len(keys)} keys, and the worker took {peak} MiB")
        return None if len(keys) == 16 * (number + 1) and peak < 280 else f"{len(keys)} keys came, in {peak} MiB"


run(case)
