"""What is done in a rehearsal stays there: it reaches no bridge, push gateway or other server, and not the real cluster.

1. Ann, Bob and a bridge share a room with Zed's server. Bob has a pusher.
2. The archive is restored on another machine while the real cluster runs. Its status says that it is a rehearsal.
3. To see that it works, the operator sends "only a test" there. The rehearsal is stopped, and Zed speaks.

With --control the message is not sent.
"""

import asyncio
import json

from aiohttp import web
from keeping_kit import with_archive
from ops import CONTROL, bodies, federate, gateway, join_path, run, say, set_pusher, sites
from rehearsing import fill_rehearsal, start_rehearsal
from restoring import new_bridge
from rigs.launch import next_address

TEXT = "only a test"


async def main() -> list[str]:
    bridged, address = [], next_address()

    async def take(call: web.BaseRequest) -> web.Response:
        bridged.append(await call.text())
        return web.json_response({})

    listener = await asyncio.get_running_loop().create_server(web.Server(take), "127.0.0.1", int(address.split(":")[1]))
    async with listener, sites("tern.test", "far.test", "twin") as (real, far, twin), gateway(real) as pushed:
        with_archive(real)
        await federate([(real, ["node-1"]), (far, ["node-1"])])
        ann, bob, zed = await real.user("ann"), await real.user("bob"), await far.user("zed")
        room = await ann.create_room()
        for user in (bob, zed, await new_bridge(real, "@relay_.*", f"http://{address}")):
            await user.must("POST", join_path(room, real.name), {})
        await set_pusher(bob)
        await asyncio.sleep(5)
        await fill_rehearsal(real, twin)
        await start_rehearsal(twin)
        if not CONTROL:
            await say(ann.at(twin.urls[0]), room, TEXT)
        await asyncio.sleep(5)
        await twin.stop()
        await say(zed, room, "hello")
        await asyncio.sleep(4)
        seen = {"the bridge": bridged, "the gateway": pushed}
        seen |= {"the other server": await bodies(zed, room), "the real cluster": await bodies(ann, room)}
        assert all("hello" in json.dumps(it) for it in seen.values()), seen
        return [f"{who} has the test's message" for who, it in seen.items() if TEXT in json.dumps(it)]


run(main)
