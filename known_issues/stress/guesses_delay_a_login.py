"""A stranger's wrong passwords do not keep a user out.

A stranger guesses Ann's password from several addresses, as a proxy reports them, until that is refused. Then she logs in from
her own. With `--control` the guesses are at Bob's.
"""

import asyncio

from common import CONTROL, run, running
from promises.client import API, Device, open_session


async def case():
    async with running(single=True, rate_limits=True) as cluster, open_session() as session:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]

        async def login(body, address):
            async with session.post(ann.url + API + "/login", json=body, headers={"X-Forwarded-For": address}) as answer:
                return answer.status

        guess = (bob if CONTROL else ann).password_auth() | {"password": "a guess"}
        for wave in range(20):
            if 429 in await asyncio.gather(*(login(guess, f"192.0.2.{wave}") for _ in range(10))):
                break
        await login(guess, "192.0.2.100")
        status = await login(ann.password_auth(), "198.51.100.1")
        if status not in (200, 429):
            raise RuntimeError(f"her login got {status}")
        return "her own login gets 429" if status == 429 else None


run(case)
