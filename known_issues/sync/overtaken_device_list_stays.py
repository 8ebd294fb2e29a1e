"""Another server's copy of a list of devices ends up current.

Bob's server fetches Ann's list, and she changes her keys while the answer is on its way. Like Synapse, it does nothing about an update that
comes meanwhile, so it must be told again. The worker is killed and started before the answer arrives. With `--control` it runs on.
"""

import aiohttp
from common import CONTROL, federated, healthy, run
from forkcheck.common import escape
from promises.client import Json, eventually


async def case(session: aiohttp.ClientSession) -> str | None:
    async with federated(session) as it:

        def updates(edus: list[Json]) -> list[int]:
            return [edu["content"]["stream_id"] for edu in edus if edu["edu_type"] == "m.device_list_update"]

        await it.ann.must("POST", "/keys/upload", it.ann.identity())
        other = await it.ann.another()
        fetched = (await it.peer._request("GET", f"v1/user/devices/{escape(it.ann.user)}"))["stream_id"]
        await other.must("POST", "/keys/upload", other.identity())

        async def has_update() -> bool:
            return max(updates(it.peer.edus), default=0) > fetched

        assert await eventually(has_update, 60)
        if not CONTROL:
            it.cluster.with_role("sync")[0].restart()
            await it.cluster.listening(60)
            await healthy(it.cluster)
        # This is queued behind all that a new worker repeats. The answer arrives with it.
        await it.ann.insist("PUT", "/sendToDevice/mark/1", {"messages": {it.bob: {"D": {}}}})

        async def has_mark() -> bool:
            return any(edu["edu_type"] == "m.direct_to_device" for edu in it.peer.edus)

        assert await eventually(has_mark, 60)
        it.peer.edus.clear()
        return None if await eventually(has_update, 90 if CONTROL else 20) else "Bob's server keeps a list without Ann's new device"


run(case)
