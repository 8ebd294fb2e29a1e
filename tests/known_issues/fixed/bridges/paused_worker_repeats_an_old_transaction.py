"""A bridge may remember only its last transaction, so no earlier one may come again.

A worker is paused while it reads a transaction's events from the store. Another takes over, and sends that transaction and later ones.
Then the first worker wakes, and has the store's answer before the log's news. With `--control` it is killed instead.
"""

import asyncio
import json
import subprocess
from signal import SIGCONT, SIGKILL, SIGSTOP

from aiohttp import web
from cases import CONTROL, first_user, run, send
from links import proxied
from promises.client import eventually, open_session
from rigs.launch import next_address


async def case() -> str | None:
    async with proxied(log=1, store=1, sync=2) as (cluster, links), open_session() as session:
        store, ports, taken = cluster.with_role("store")[0].process, list[int](), list[str]()

        async def take(call: web.Request) -> web.Response:
            texts = [event["content"]["body"] for event in (await call.json())["events"] if "body" in event["content"]]
            if texts and not ports:
                ports.append(call.transport.get_extra_info("peername")[1])
                await is_store_paused.wait()
                return web.json_response({}, status=500)
            taken.extend(texts)
            return web.json_response({})

        async def relay(text: str) -> None:
            async def has_come() -> bool:
                return text in taken

            await send(ann.at(second.url), room, [text])
            assert await eventually(has_come, 60)

        app, address, is_store_paused = web.Application(), next_address(), asyncio.Event()
        app.router.add_put("/_matrix/app/v1/transactions/{id}", take)
        await (bridge := web.AppRunner(app)).setup()
        await web.TCPSite(bridge, "127.0.0.1", int(address.split(":")[1])).start()
        registration = {"id": "b", "url": f"http://{address}", "as_token": "as-token", "hs_token": "hs-token", "sender_localpart": "b"}
        registration |= {"namespaces": {"users": [{"regex": "@ann", "exclusive": False}]}}
        (file := cluster.folder / "bridge.yaml").write_text(json.dumps(registration))
        assert (await cluster.admin("bridges", "add", str(file)))[0] == 0
        ann = await first_user(session, cluster)
        await send(ann, room := await ann.create_room(), ["1"])
        while not ports:
            await asyncio.sleep(0.05)
        socket = subprocess.check_output(["ss", "-Htnp", f"src 127.0.0.1:{ports[0]}"], text=True)
        second, first = sorted(cluster.with_role("sync"), key=lambda node: f"pid={node.process.pid}," in socket)

        store.send_signal(SIGSTOP)
        is_store_paused.set()
        await asyncio.sleep(1)
        first.process.send_signal(SIGSTOP)
        links.cut(first, [second, *cluster.with_role("log")])
        store.send_signal(SIGCONT)
        for text in "23":
            await relay(text)
        first.process.send_signal(SIGKILL if CONTROL else SIGCONT)
        await asyncio.sleep(2)
        await relay("4")
        await bridge.cleanup()
        return None if taken == sorted(taken) else f"the bridge was sent {taken}"


run(case)
