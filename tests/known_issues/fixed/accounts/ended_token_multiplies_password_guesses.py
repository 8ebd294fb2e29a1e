"""Guesses at one account's password are limited to 30 at once and 20 more, and 20 for where it is in use (docs/limits.md).

One of Ann's tokens asks `whoami` from 12 addresses (by X-Forwarded-For from loopback). Ann then changes her password, which ends that
token. Those addresses now each try 25 wrong passwords. At most 70, and three for each 5 s, may be checked.
With --control the token is used from none of them.
"""

import asyncio
import time

from cases import CONTROL, verdict
from promises.client import API, Device, open_session
from promises.cluster import running


async def main() -> tuple[bool, str]:
    async with open_session() as session, running(single=True, rate_limits=True) as cluster:
        ann = await Device.register(session, cluster.urls[0], "ann")
        lost, places = await ann.another(), [{"X-Forwarded-For": f"192.0.2.{n + 1}"} for n in range(12)]
        for place in [] if CONTROL else places:
            async with session.get(ann.url + API + "/account/whoami", headers=place | {"Authorization": f"Bearer {lost.token}"}) as got:
                assert got.status == 200
        await ann.must("POST", "/account/password", {"new_password": "another long password", "auth": ann.password_auth()})
        assert (await lost.call("GET", "/account/whoami")).status == 401

        async def guess(place: dict[str, str]) -> int:
            checked = 0
            for n in range(25):
                async with session.post(ann.url + API + "/login", headers=place, json=ann.password_auth() | {"password": f"x{n}"}) as got:
                    checked += got.status == 403
            return checked

        began = time.monotonic()
        checked = sum(await asyncio.gather(*map(guess, places)))
        allowed = 73 + 3 * int((time.monotonic() - began) / 5)
        return checked > allowed, f"{checked} of 300 wrong passwords were checked, where the limits allow {allowed}"


verdict(main)
