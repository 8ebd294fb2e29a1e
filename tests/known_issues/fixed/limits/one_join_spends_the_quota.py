"""Nobody else can spend an account's quota, and it can write again once a purge has made room (docs/limits.md, "Quota").

a.test behaves as if its disk had 160 MiB. Eve of b.test has a room with 12 MB of state. Ann, who has written nothing, joins it.
She must still be able to speak in her own room, at the latest once she has left Eve's and the operator has purged that.
With `--control` Eve's room is small.
"""

import asyncio
import secrets

from fed import CONTROL, act, in_room, join, main, network, put, say
from promises.client import eventually


async def case() -> str | None:
    async def may_speak() -> bool:
        reply = await ann.call("PUT", in_room(own, f"send/m.room.message/{secrets.token_hex(6)}"), {"body": "hello"})
        assert reply.status in (200, 403), reply
        return reply.status == 200

    async with network("a.test", "b.test") as net:
        cluster = net.servers["a.test"]
        [node] = cluster.nodes.values()
        node.stop()
        node.config.write_text(node.config.read_text().replace("[node]\n", "[node]\ndisk_quota_mib = 160\n"))
        node.start()
        await cluster.in_order()
        await cluster.listening()
        ann, amy, eve = await net.user("a.test", "ann"), await net.user("a.test", "amy"), await net.user("b.test", "eve")
        own, room = await ann.create_room(), await eve.create_room()
        for n in range(5 if CONTROL else 200):
            await put(eve, room, "org.example.note", {"a": "x" * 60_000}, str(n))
        await join(ann, room, "b.test")
        await asyncio.sleep(3)
        if await may_speak():
            return None
        await act(ann, room, "leave")
        code, said = await cluster.admin("rooms", "purge", room, "--for-good")
        assert code == 0, said
        if not await eventually(may_speak, 30, 1):
            await say(amy, await amy.create_room(), "there is room for others")
            return "after one join Ann gets 403 in her own room, also 30 s after she has left and that room is purged"


main(case)
