"""A write whose client has closed its connection does not land over that user's later, acknowledged write.

A client sends a write to a paused worker, and behind it more bytes than the worker's socket holds. It closes the
connection, and writes that key again through another worker. With --control nothing follows the first write.
"""

import asyncio
import signal
import socket

from acc import CONTROL, escape, judge, world


async def check() -> list[str]:
    async with world(log=1, store=1, sync=2) as w:
        [ann] = await w.users("ann")
        first, second = w.cluster.with_role("sync")
        path, body = f"/user/{escape(ann.user)}/account_data/org.example", '{"value": "given up"}'
        await ann.at(first.url).must("PUT", path, {"value": "first"})
        host, port = first.url.removeprefix("http://").split(":")
        head = f"PUT /_matrix/client/v3{path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {ann.token}\r\nContent-Length: "
        first.process.send_signal(signal.SIGSTOP)
        with socket.create_connection((host, int(port))) as connection:
            connection.sendall(f"{head}{len(body)}\r\n\r\n{body}".encode())
            if not CONTROL:
                connection.setblocking(False)
                connection.send(f"{head}4000000\r\n\r\n".encode() + b" " * 3_999_999)
        await asyncio.sleep(0.2)
        await ann.at(second.url).must("PUT", path, {"value": "acknowledged"})
        first.process.send_signal(signal.SIGCONT)
        await asyncio.sleep(3)
        held = await ann.at(second.url).must("GET", path)
        return [] if held["value"] == "acknowledged" else ["the abandoned write landed over the later one"]


judge(check)
