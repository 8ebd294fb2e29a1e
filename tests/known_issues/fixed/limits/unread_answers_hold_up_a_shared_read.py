"""One user's answers delay nobody else's (docs/promises.md, "Fair").

Ann asks for forty large answers about her own room and reads none, so that her next large answer must wait. She then syncs a room with
long messages, which the sync node has yet to read. Cy, who syncs that room after her, must not wait for her answers, which the
node lets through four at a time as it finds their readers slow. With `--control` Ann does not sync that room.
"""

import asyncio
import json
import socket
from urllib.parse import urlencode

from cases import CONTROL, first_user, healthy, run, send
from promises.client import API, Device, open_session
from promises.cluster import running


def sync_of(room: str, limit: int, since: str) -> str:
    return "/sync?" + urlencode({"since": since, "filter": json.dumps({"room": {"rooms": [room], "timeline": {"limit": limit}}})})


def ask_and_read_nothing(device: Device, path: str) -> socket.socket:
    (host, port), it = device.url.removeprefix("http://").split(":"), socket.socket()
    it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    it.connect((host, int(port)))
    it.sendall(f"GET {API}{path} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {device.token}\r\n\r\n".encode())
    it.setblocking(False)
    return it


async def case() -> str | None:
    async with open_session() as session, running(log=1, store=1, sync=1) as cluster:
        (node,), ann = cluster.with_role("sync"), await first_user(session, cluster)
        cy, own, shared = await Device.register(session, node.url, "cy"), await ann.create_room(), await ann.create_room()
        await cy.must("POST", f"/join/{shared}", {})
        anns, cys = [(await it.sync())["next_batch"] for it in (ann, cy)]
        await send(ann, own, [f"own{n}" for n in range(60)], 60_000)
        await send(ann, shared, [f"shared{n}" for n in range(10)], 60_000)
        await asyncio.to_thread(node.restart)
        await healthy(session, node.url, 60)
        unread = [ask_and_read_nothing(ann, sync_of(own, 20 + n, anns)) for n in range(40)]
        begun = [asyncio.create_task(asyncio.get_running_loop().sock_recv(it, 1)) for it in unread]
        while sum(it.done() for it in begun) < 4:
            await asyncio.sleep(0.1)
        waiting = asyncio.create_task(ann.call("GET", sync_of(own if CONTROL else shared, 10, anns)))
        await asyncio.sleep(2)
        assert len((await cy.insist("GET", sync_of(shared, 10, cys)))["rooms"]["join"][shared]["timeline"]["events"]) == 10
        waiting.cancel()
        passed = sum(it.done() for it in begun)
        return f"Cy had no answer until {passed} of Ann's had begun" if passed > 12 else None


run(case)
