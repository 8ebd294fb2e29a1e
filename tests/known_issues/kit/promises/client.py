"""One device's requests. A request that gets no answer has the status 0."""

import asyncio
import json
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import Any, Self
from urllib.parse import urlencode

import aiohttp
from forkcheck.common import escape
from yarl import URL

Json = dict[str, Any]
API = "/_matrix/client/v3"
PASSWORD = "a long password"
MEGOLM = {"algorithm": "m.megolm.v1.aes-sha2"}


@dataclass(frozen=True)
class Reply:
    status: int
    body: Any

    def __str__(self) -> str:
        return f"{self.status} {json.dumps(self.body)[:160]}"

    def ok(self, request: str) -> Any:
        if self.status != 200:
            raise RuntimeError(f"{request}: {self}")
        return self.body

    def is_unread(self) -> bool:
        return self.status == 503 and "out of touch with the log" in str(self.body)


async def request(session: aiohttp.ClientSession, method: str, url: str, token: str = "", body: Any = None, patience: float = 60) -> Reply:
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    timeout = aiohttp.ClientTimeout(total=patience)
    try:
        async with session.request(method, URL(url, encoded=True), json=body, headers=headers, timeout=timeout) as got:
            text = await got.text()
    except (aiohttp.ClientError, TimeoutError) as error:
        return Reply(0, type(error).__name__)
    return Reply(got.status, json.loads(text) if text.startswith(("{", "[")) else text)


async def eventually(holds: Callable[[], Awaitable[bool]], seconds: float, every: float = 0.05) -> bool:
    deadline = time.monotonic() + seconds
    while not await holds():
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(every)
    return True


@dataclass(frozen=True)
class Device:
    session: aiohttp.ClientSession
    url: str
    user: str
    id: str
    token: str

    @classmethod
    async def register(cls, session: aiohttp.ClientSession, url: str, name: str) -> Self:
        body = {"username": name, "password": PASSWORD, "auth": {"type": "m.login.dummy"}}
        nobody = cls(session, url, name, "", "")
        first = reply = await nobody.call("POST", "/register", body)
        deadline = time.monotonic() + 60
        while reply.status in (429, 503) and time.monotonic() < deadline:
            await asyncio.sleep(0.3)
            reply = await nobody.call("POST", "/register", body)
        # A 503 leaves open whether the account was made.
        if reply is not first and reply.status == 400 and reply.body["errcode"] == "M_USER_IN_USE":
            return await nobody.another()
        return nobody._logged_in(reply.ok("POST /register"))

    async def another(self) -> Self:
        """Logs in a further device of the same user."""
        return await self._start("/login", self.password_auth())

    def password_auth(self) -> Json:
        return {
            "type": "m.login.password",
            "identifier": {"type": "m.id.user", "user": self.user},
            "password": PASSWORD,
        }

    async def _start(self, path: str, body: Json) -> Self:
        return self._logged_in(await replace(self, token="").must("POST", path, body))

    def _logged_in(self, reply: Json) -> Self:
        return replace(self, user=reply["user_id"], id=reply["device_id"], token=reply["access_token"])

    def at(self, url: str) -> Self:
        return replace(self, url=url)

    async def call(self, method: str, path: str, body: Any = None, patience: float = 60) -> Reply:
        return await request(self.session, method, self.url + API + path, self.token, body, patience)

    async def must(self, method: str, path: str, body: Any = None) -> Any:
        """A worker that is starved for a moment refuses everything, before it has looked at it. Only that is repeated."""
        deadline = time.monotonic() + 10
        while (reply := await self.call(method, path, body)).is_unread() and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        return reply.ok(f"{method} {path}")

    async def set_name(self, name: str) -> None:
        await self.must("PUT", f"/profile/{escape(self.user)}/displayname", {"displayname": name})

    async def insist(self, method: str, path: str, body: Any = None) -> Any:
        """Repeats a request that a busy server turns away, as a client does."""
        for _ in range(100):
            if (reply := await self.call(method, path, body)).status == 200:
                return reply.body
            if reply.status not in (0, 429, 503):
                break
            await asyncio.sleep(0.3)
        raise RuntimeError(f"{method} {path}: {reply}")

    async def create_room(self, *, encrypted: bool = False, **options: Any) -> str:
        state = [{"type": "m.room.encryption", "state_key": "", "content": MEGOLM}] * encrypted
        body = {"preset": "public_chat", "room_version": "11", "initial_state": state} | options
        return str((await self.must("POST", "/createRoom", body))["room_id"])

    async def sync(self, since: str | None = None) -> Json:
        return dict(await self.must("GET", sync_path(since)))

    async def member(self, room: str, user: str | None = None) -> Json:
        return dict(await self.must("GET", self.member_path(room, user)))

    def member_path(self, room: str, user: str | None = None) -> str:
        return f"/rooms/{escape(room)}/state/m.room.member/{escape(user or self.user)}"

    def identity(self, version: int = 0) -> Json:
        """A body for `/keys/upload`."""
        keys = {f"ed25519:{self.id}": f"key{version}", f"curve25519:{self.id}": f"key{version}"}
        device = {"user_id": self.user, "device_id": self.id, "algorithms": [], "keys": keys, "signatures": {}}
        return {"device_keys": device}


def sync_path(since: str | None, timeout_ms: int = 0, limit: int = 1000, state_after: bool = True) -> str:
    query = {"timeout": str(timeout_ms), "filter": json.dumps({"room": {"timeline": {"limit": limit}}})}
    query |= {"use_state_after": "true"} if state_after else {}
    return "/sync?" + urlencode(query | ({"since": since} if since else {}))


def open_session() -> aiohttp.ClientSession:
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))
