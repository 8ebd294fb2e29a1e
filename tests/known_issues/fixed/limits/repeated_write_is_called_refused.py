"""A 429 says that a write had no effect. So HAProxy must not pass one on for a write that an earlier sync node may have taken.

The sync nodes are mocks: the first to get a write drops the connection, as one that dies does, and the next is overloaded.
`--control` drops nothing.
"""

from contextlib import ExitStack
from pathlib import Path

from aiohttp import web
from cases import CONTROL, healthy, run
from promises.client import API, open_session, request
from promises.cluster import scratch_folder
from rigs.launch import Process, next_address

CONFIG = Path(__file__).parents[4] / "deploy/haproxy.cfg"


async def case() -> str | None:
    taken: list[str] = []

    async def answer(asked: web.Request) -> web.Response:
        if asked.method != "PUT":
            return web.json_response({}, status=200 if asked.path == "/health" else 404)
        if asked.path.endswith("/dropped") and not taken and not CONTROL:
            taken.append(await asked.text())
            asked.transport.close()
        return web.json_response({"errcode": "M_LIMIT_EXCEEDED"}, status=429)

    await (runner := web.ServerRunner(web.Server(answer), shutdown_timeout=1)).setup()
    addresses = {f"HALYARD_{it}": next_address() for it in ("LISTEN", "SYNC_1", "SYNC_2")}
    url, *nodes = addresses.values()
    for node in nodes:
        await web.TCPSite(runner, "127.0.0.1", int(node.split(":")[1])).start()
    with ExitStack() as running:
        Process(running, ["haproxy", "-n", "200", "-f", CONFIG], scratch_folder() / "haproxy.log", **addresses)
        async with open_session() as session:
            assert await healthy(session, f"http://{url}")
            path = f"http://{url}{API}/rooms/r/send/m.room.message"
            dropped, refused = [await request(session, "PUT", f"{path}/{it}", "hly_7_x", {}) for it in ("dropped", "refused")]
    await runner.cleanup()
    assert refused.status == 429 and (taken or CONTROL), (refused, taken)
    return None if dropped.status == (503 if taken else 429) else f"a write that a sync node had taken got {dropped}"


run(case)
