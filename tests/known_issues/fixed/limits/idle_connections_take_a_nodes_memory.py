"""Nothing that one user does within the limits stops a node (promises.md, "Fair").

Eve asks for a thumbnail of 8 MB on 150 connections, and reads nothing. With `--far` she asks for 30 files of 45 MiB on another
server. With `--stranger` she has no account, and sends all but the last byte of 250 KB on 2,500 connections. The node must stay within
its budgets, and so refuse most of the stranger's bodies before their time is up. With `--control` there is one connection.

With `--heads` the stranger spends her share on 1,000 unfinished requests of 60 KB heads and 16 KB bodies. Her unfinished heads and
sliding syncs must then be refused too. Slow clients who come from the same address, as behind a proxy, must be served.
"""

# Also: --far
# Also: --stranger
# Also: --heads

import asyncio
import os
import resource
import select
import socket
import struct
import sys
import zlib
from pathlib import Path

from aiohttp import web
from cases import CONTROL, run
from lone import lone, web_site
from promises.client import API, Device, eventually

FAR, STRANGER = "--far" in sys.argv, "--stranger" in sys.argv
SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
MANY, MOST_MIB = (30, 1100) if FAR else (2500 if STRANGER else 150, 500)


def noise() -> bytes:
    def chunk(kind: bytes, data: bytes) -> bytes:
        return struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))

    rows = zlib.compress(b"".join(b"\0" + os.urandom(6800) for _ in range(1275)), 1)
    head = struct.pack(">IIBBBBB", 1700, 1275, 8, 6, 0, 0, 0)
    return b"\x89PNG\r\n\x1a\n" + chunk(b"IHDR", head) + chunk(b"IDAT", rows) + chunk(b"IEND", b"")


async def thumbnail_of_noise(eve: Device) -> str:
    headers = {"Authorization": f"Bearer {eve.token}"}
    async with eve.session.post(f"{eve.url}/_matrix/media/v3/upload", data=noise(), headers=headers) as reply:
        path = f"/_matrix/client/v1/media/thumbnail/{(await reply.json())['content_uri'][6:]}?width=1600&height=1200"
    async with eve.session.get(eve.url + path, headers=headers) as reply:
        assert len(await reply.read()) > 4 << 20, reply
    return path


def send(url: str, request: bytes) -> socket.socket:
    (host, port), it = url.removeprefix("http://").split(":"), socket.socket()
    it.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    it.connect((host, int(port)))
    it.sendall(request)
    return it


def whole(line: str, body_bytes: int, header: str = "Accept: */*") -> bytes:
    return f"{line} HTTP/1.1\r\nHost: x\r\n{header}\r\nContent-Length: {body_bytes}\r\n\r\n".encode() + b"{}".ljust(body_bytes)[:body_bytes]


async def first_statuses(sockets: list[socket.socket], count: int) -> set[bytes]:
    answers = select.poll()
    for it in sockets:
        answers.register(it, select.POLLIN)

    async def enough_have_an_answer() -> bool:
        return len(answers.poll(0)) >= count

    assert await eventually(enough_have_an_answer, 90, 0.1), "the node answers nobody"
    return {os.read(it, 12)[9:] for it, _ in answers.poll(0)}


async def heads() -> str | None:
    async with lone() as site:
        ann, query, kept = await site.user("ann"), "?pos=" + "a" * 60_000, []

        async def begin(requests: list[bytes]) -> list[socket.socket]:
            kept.append(await asyncio.to_thread(lambda: [send(ann.url, it[:-1]) for it in requests]))
            return kept[-1]

        honest = [
            whole("GET /_matrix/client/versions", 0),
            whole(f"POST {SLIDING}", 40_000, f"Authorization: Bearer {ann.token}"),
            whole(f"POST {API}/register{query}", 2, "X-Forwarded-For: 192.0.2.1"),
        ]
        for name, request, many in [
            ("long heads", whole(f"PUT {API}/sendToDevice/x/1{query}", 16_000), 1000),
            ("unfinished heads", whole(f"GET /{query}", 0), 50),
            ("sliding syncs", whole(f"POST {SLIDING}", 81_000), 50),
        ]:
            slow = await begin(honest)
            if not CONTROL and (statuses := await first_statuses(await begin([request] * many), many // 5)) != {b"429"}:
                return f"a stranger's {name} get {statuses}"
            for it, rest in zip(slow, honest, strict=True):
                it.sendall(rest[-1:])
            if not (statuses := await first_statuses(slow, len(slow))) <= {b"200", b"401", b"403"}:
                return f"beside a stranger's {name}, others get {statuses}"
        return None


async def case() -> str | None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    if "--heads" in sys.argv:
        return await heads()
    video = b"--b\r\nContent-Type: application/json\r\n\r\n{}\r\n--b\r\n\r\n" + b"v" * (FAR * 45 << 20) + b"\r\n--b--\r\n"
    served = asyncio.Semaphore(0)

    async def serve(request: web.BaseRequest) -> web.Response:
        await (response := web.Response(body=video, headers={"Content-Type": "multipart/mixed; boundary=b"})).prepare(request)
        await response.write_eof()
        served.release()
        return response

    async with web_site(serve) as far, lone(peers={"far.test": far}) as site:
        eve, status = await site.user("eve"), Path(f"/proc/{site.nodes['node-1'].process.pid}/status")

        def held_mib() -> int:
            return next(int(it.split()[1]) >> 10 for it in status.read_text().splitlines() if it.startswith("RssAnon"))

        path = "" if FAR or STRANGER else await thumbnail_of_noise(eve)
        before, seen, sockets, answers = held_mib(), [], [], select.poll()
        for nth in range(1 if CONTROL else MANY):
            request = f"GET {path or f'/_matrix/client/v1/media/download/far.test/{nth}'} HTTP/1.1\r\nAuthorization: Bearer {eve.token}"
            if STRANGER:
                request = f"PUT {API}/sendToDevice/x/1 HTTP/1.1\r\nContent-Length: 250001"
            sockets.append(await asyncio.to_thread(send, eve.url, f"{request}\r\nHost: x\r\n\r\n".encode() + b" " * STRANGER * 250_000))
            answers.register(sockets[-1], select.POLLIN)
            if FAR:
                await served.acquire()
            seen.append(held_mib())

        async def most_have_an_answer() -> bool:
            seen.append(held_mib())
            return len(answers.poll(0)) > len(sockets) // 2

        assert await eventually(most_have_an_answer, 90, 0.1), "the node answers nobody"
        print(grown := max(seen) - before, "MiB")
        if STRANGER:
            refused = sum(os.read(it, 12).endswith(b"429") for it, _ in answers.poll(0))
            return None if CONTROL or refused > MANY // 2 else f"it refuses {refused}, and grows by {grown} MiB"
        return f"the node grew by {grown} MiB" if grown > MOST_MIB else None


run(case)
