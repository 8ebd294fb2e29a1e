"""Logins by strangers, each from an IP address of its own."""

import asyncio
import re
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass, field

import aiohttp
from ops import sites
from promises.client import PASSWORD, Device

ADDRESSES = [f"ann@{nth}.example" for nth in range(20)]


@dataclass
class Strangers:
    ann: Device
    session: aiohttp.ClientSession
    metrics: Callable[[], str] = str
    began: float = field(default_factory=time.monotonic)
    guesses: list[asyncio.Task[int]] = field(default_factory=list)

    async def call(self, method: str, path: str, client: str, **options: object) -> int:
        headers = {"X-Forwarded-For": client, "Authorization": f"Bearer {self.ann.token}"}
        async with self.session.request(method, f"{self.ann.url}/_matrix/client/v3{path}", headers=headers, **options) as got:
            return got.status

    async def log_in(self, name: str, password: str, client: str) -> int:
        return await self.call("POST", "/login", client, json={"type": "m.login.password", "user": name, "password": password})

    async def guess_until_refused(self, name: str) -> None:
        wave = [asyncio.create_task(self.log_in(name, "wrong", f"198.51.100.{n}")) for n in range(60)]
        self.guesses += wave
        for ended in asyncio.as_completed(wave):
            if await ended == 429:
                return
        raise AssertionError("no guess was refused")

    async def guess_right(self, names: list[str]) -> list[int]:
        """A right guess shows whether the password was checked."""
        return await asyncio.gather(*(self.log_in(name, PASSWORD, f"203.0.113.{n}") for n, name in enumerate(names)))

    def passwords_checked(self) -> int:
        return sum(map(int, re.findall(r"^halyard_password_checks_total\S* (\d+)", self.metrics(), re.MULTILINE)))

    def regained(self) -> int:
        """One guess for each 5 s, of an allowance and of its reserve."""
        return 2 * int((time.monotonic() - self.began) / 5 + 1)


@asynccontextmanager
async def strangers(addresses: list[str]) -> AsyncIterator[Strangers]:
    async with sites() as (site,), aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        site.rate_limits = True
        await site.launch("node-1")
        ann = await site.user("ann")
        for address in addresses:
            await site.must("accounts", "add-email", "ann", address)
        made = Strangers(ann, session, site.nodes["node-1"].metrics)
        try:
            yield made
        finally:
            for guess in made.guesses:
                guess.cancel()
