"""Many users on bare sockets, so that they cost little."""

import asyncio
import json
import resource
from collections.abc import Callable, Iterable
from typing import Any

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
