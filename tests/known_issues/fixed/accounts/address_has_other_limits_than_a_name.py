"""Guesses by email address count against the account, and do not keep its owner out from where she uses it.

Strangers guess by two addresses. With `--control` they use only the name.
"""

import asyncio
import time

import aiohttp
from ops import CONTROL, run, sites
from promises.client import PASSWORD

HOME, NAMES = "192.0.2.1", ["ann"] * 2 if CONTROL else ["ann@a.example", "ann@b.example"]


async def main() -> list[str]:
    async with sites() as (site,), aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        site.rate_limits = True
        await site.launch("node-1")
        ann = await site.user("ann")
        for address in "ann@a.example", "ann@b.example":
            await site.must("accounts", "add-email", "ann", address)

        async def call(method: str, path: str, client: str, **options: object) -> int:
            headers = {"X-Forwarded-For": client, "Authorization": f"Bearer {ann.token}"}
            async with session.request(method, f"{ann.url}/_matrix/client/v3{path}", headers=headers, **options) as got:
                return got.status

        async def log_in(name: str, password: str, client: str) -> int:
            return await call("POST", "/login", client, json={"type": "m.login.password", "user": name, "password": password})

        assert await call("GET", "/devices", HOME) == 200
        began, guesses = time.monotonic(), []
        for name in NAMES:
            wave = [asyncio.create_task(log_in(name, "wrong", f"198.51.100.{n}")) for n in range(60)]
            guesses += wave
            for ended in asyncio.as_completed(wave):
                if await ended == 429:
                    break
        own = await log_in(NAMES[1], PASSWORD, HOME)
        # A stranger's right guess shows whether the password was checked. One is, for each 5 s of both allowances.
        strangers = [await log_in("ann", PASSWORD, f"203.0.113.{n}") for n in range(20)]
        allowed = 2 * int((time.monotonic() - began) / 5 + 1)
        for guess in guesses:
            guess.cancel()
        wrong = {
            f"her own login gets {own}": own != 200,
            f"{strangers.count(200)} further passwords are checked": strangers.count(200) > allowed,
        }
        return [what for what, holds in wrong.items() if holds]


run(main)
