"""No number of connections takes the files that the disk needs (docs/limits.md, "Connections").

One node has every role, and may open 1,024 files. Six users each claim keys on 250 servers that hang, and on one that is well.
The node must leave the disk its files, and each user must get the key of the healthy server.

With `--sending` Ann sends a to-device message to 1,200 servers, which all answer and keep their connections. Each must get it.
With `--private` 1,200 connections are opened to the admin port, and then as many to the port for other nodes.
`--control` has a tenth of each.
"""

# Also: --sending
# Also: --private

import asyncio
import contextlib
import json
import re
import sys
from collections import Counter
from pathlib import Path

from cases import CONTROL, run
from crowd import enrol
from promises.cluster import launched, planned
from rigs.launch import Node

FILES, MOST_SOCKETS, FEWER = 1024, 800, 10 if CONTROL else 1
SERVERS = [f"s{n}.test" for n in range(1200 // FEWER)]
KEYS = json.dumps({"pdus": {}, "one_time_keys": {"@bob:well.test": {"D": {"signed_curve25519:A": {"key": "k", "signatures": {}}}}}})
asked: Counter[str] = Counter()


async def other_servers(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
        while True:
            head = (await reader.readuntil(b"\r\n\r\n")).decode().lower()
            await reader.readexactly(int(re.findall(r"content-length: (\d+)", head)[0]))
            asked[server := head.split("/")[1]] += 1
            if server == "well.test" or "--sending" in sys.argv:
                writer.write(f"HTTP/1.1 200 OK\r\nContent-Length: {len(KEYS)}\r\n\r\n{KEYS}".encode())


def sockets_of(node: Node) -> int:
    count = 0
    with contextlib.suppress(OSError):
        for file in list(Path(f"/proc/{node.process.pid}/fd").iterdir()):
            with contextlib.suppress(OSError):
                count += file.readlink().name.startswith("socket:")
    return count


async def claim_keys(node: Node) -> str | None:
    users = [await enrol(node.url, f"user{n}") for n in range(6)]
    claims = {f"@bob:{it}": {"D": "signed_curve25519"} for it in [*SERVERS[: 250 // FEWER], "well.test"]}
    asking = [asyncio.create_task(it.call("POST", "/keys/claim", {"one_time_keys": claims, "timeout": 20_000})) for it in users]
    lacking = [status for status, answer in await asyncio.gather(*asking) if not answer.get("one_time_keys")]
    return f"{len(lacking)} users did not get the healthy server's key: {lacking}" if lacking else None


async def send_to_all(node: Node) -> None:
    ann = await enrol(node.url, "ann")
    for half in 0, 1:
        await ann.must("PUT", f"/sendToDevice/m.test/{half}", {"messages": {f"@bob:{it}": {"D": {}} for it in SERVERS[half::2]}})
    async with asyncio.timeout(120):
        while len(asked) < len(SERVERS):
            await asyncio.sleep(0.1)


async def visit(node: Node) -> None:
    for address in node.admin_listen, node.address:
        held = [await asyncio.open_connection(*address.split(":")) for _ in SERVERS]
        await asyncio.sleep(1)
        for _, writer in held:
            writer.close()


async def case() -> str | None:
    listeners = {it: await asyncio.start_server(other_servers, "127.0.0.1", 0) for it in [*SERVERS, "well.test"]}
    peers = {name: f"http://127.0.0.1:{it.sockets[0].getsockname()[1]}/{name}" for name, it in listeners.items()}
    cluster = planned({"node": 1}, peers=peers)
    node = cluster.nodes["node-1"]
    node.wrapper = ["prlimit", f"--nofile={FILES}"]
    async with launched(cluster):
        play = send_to_all if "--sending" in sys.argv else visit if "--private" in sys.argv else claim_keys
        playing, most = asyncio.create_task(play(node)), 0
        while not playing.done():
            await asyncio.sleep(0.05)
            if (most := max(most, sockets_of(node))) > MOST_SOCKETS or not node.is_running():
                return f"the node had {most} sockets among its {FILES} files"
        print(f"the node had at most {most} sockets")
        return await playing


run(case)
