"""A crowd that polls and writes in waves, on bare sockets so that it costs little.    crowd.py NAME USERS LANES ON_S OFF_S URL...

With an OFF_S of 0 the load is steady, and each lane rests for about ON_S between its writes.
"""

import asyncio
import json
import os
import random
import resource
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any
from urllib.parse import quote

resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


class Wire:
    """One kept connection. No answer is the status 0."""

    def __init__(self, url: str, token: str = "") -> None:
        self.port, self.token, self.pair = int(url.rsplit(":", 1)[1]), token, None

    async def call(self, method: str, path: str, body: Any = None, token: str | None = None, patience: float = 60) -> tuple[int, Any]:
        data, token = b"" if body is None else json.dumps(body).encode(), self.token if token is None else token
        path = path if path.startswith(("/_", "/health")) else "/_matrix/client/v3" + path
        head = f"{method} {path} HTTP/1.1\r\nHost: x\r\n" + f"Authorization: Bearer {token}\r\n" * bool(token)
        head += f"Content-Type: application/json\r\nContent-Length: {len(data)}\r\n" * (method != "GET")
        try:
            async with asyncio.timeout(patience):
                if not self.pair or self.pair[0].at_eof():
                    self.close()
                    self.pair = await asyncio.open_connection("127.0.0.1", self.port, limit=1 << 20)
                reader, writer = self.pair
                writer.write(head.encode() + b"\r\n" + data)
                top = (await reader.readuntil(b"\r\n\r\n")).lower()
                if b"content-length:" in top:
                    text = await reader.readexactly(int(top.split(b"content-length:")[1].split(b"\r")[0]))
                else:
                    text = b""
                    while size := int(await reader.readline(), 16):
                        text += (await reader.readexactly(size + 2))[:-2]
                    await reader.readline()
                if b"connection: close" in top:
                    self.close()
                return int(top[9:12]), json.loads(text) if text[:1] in (b"{", b"[") else {"text": text.decode()}
        except (OSError, EOFError, TimeoutError, ValueError) as error:
            self.close()
            return 0, {"error": type(error).__name__}
        except asyncio.CancelledError:
            self.close()
            raise

    async def must(self, method: str, path: str, body: Any = None, token: str | None = None) -> Any:
        for _ in range(200):
            status, answer = await self.call(method, path, body, token)
            if status not in (0, 429, 503):
                break
            await asyncio.sleep(0.3)
        assert status == 200, (method, path, status, answer)
        return answer

    def move(self, url: str) -> None:
        self.close()
        self.port = int(url.rsplit(":", 1)[1])

    def close(self) -> None:
        if self.pair:
            self.pair[1].close()
        self.pair = None


async def several(items: Iterable[Any], work: Callable[..., Any], at_once: int = 32) -> list[Any]:
    permits = asyncio.Semaphore(at_once)

    async def one(item: Any) -> Any:
        async with permits:
            return await work(item)

    return await asyncio.gather(*map(one, items))


async def enrol(url: str, name: str) -> Any:
    wire = Wire(url)
    made = await wire.must("POST", "/register", {"username": name, "auth": {"type": "m.login.dummy"}})
    wire.token, wire.user, wire.device = made["access_token"], made["user_id"], made["device_id"]
    return wire


async def main(name: str, users: int, lanes: int, on: float, off: float, *urls: str) -> None:
    users, lanes, on, off, seen = int(users), int(lanes), float(on), float(off), Counter()
    people = await several(range(users), lambda n: enrol(urls[n % len(urls)], f"{name}{n}"))
    for at in range(0, users, 10):
        room = (await people[at].must("POST", "/createRoom", {"preset": "public_chat"}))["room_id"]
        for it in people[at : at + 10]:
            it.room = quote(room)
    await several(people, lambda it: it.must("POST", f"/join/{it.room}", {}))
    print("ready", flush=True)

    async def poll(it: Any) -> None:
        since = ""
        while True:
            status, answer = await it.call("GET", "/sync?timeout=30000" + since)
            seen["poll", status] += 1
            if status == 200:
                since = "&since=" + answer["next_batch"]
            else:
                it.move(random.choice(urls))
                await asyncio.sleep(0.2)

    async def write(it: Any, lane: int) -> None:
        wire = Wire(random.choice(urls), it.token)
        for n in range(10**9):
            if (phase := time.time() % (on + off)) > on:
                await asyncio.sleep(on + off - phase + random.random() / 2)
            status, answer = await wire.call("PUT", f"/rooms/{it.room}/send/m.room.message/{lane}-{n}", {"msgtype": "m.text", "body": "x"})
            seen["write", status] += 1
            if status == 200 and not off:
                await asyncio.sleep(random.expovariate(1 / on))
            if status != 200:
                status or wire.move(random.choice(urls))
                await asyncio.sleep(min(2, answer.get("retry_after_ms", 300) / 1000))

    tasks = [asyncio.create_task(poll(it)) for it in people] + [
        asyncio.create_task(write(it, lane)) for it in people for lane in range(lanes)
    ]
    parent = os.getppid()
    while os.getppid() == parent and tasks:
        await asyncio.sleep(on + off if off else 20)
        print("crowd", name, dict(seen), file=sys.stderr, flush=True)
        seen.clear()


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
