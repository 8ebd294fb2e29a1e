"""A partition without a majority holds up only those who need it, and a write gives up after 10 s.

Two of six stores are killed. 1,500 members of an encrypted room that they held upload their device's keys, one request at a time,
and try again after each 503. Their accounts are on one healthy partition. After 75 s they all stop and hang up. 12 s later, with
no request under way anywhere, a bystander whose account and only room are on that healthy partition sends five messages and
sets account data. Each must be acknowledged. With `--control` the members try only once.
"""

import asyncio
import random
import time
from collections.abc import Awaitable
from itertools import count, islice

from cases import CONTROL, verdict
from crowd import enrol, several
from forkcheck.common import escape
from outage import staged
from promises.client import Device, Reply
from promises.cluster import partition_of

MEMBERS, SECONDS = 1500, 75


async def main() -> tuple[bool, str]:
    async with staged() as stage:
        urls, bystander = stage.cluster.urls, await stage.user()
        healthy, room = partition_of(bystander.user), await stage.room(await stage.user(), doomed=True, encrypted=True)
        while partition_of(own := await stage.maker.create_room()) != healthy:
            pass
        await bystander.must("POST", f"/join/{escape(own)}", {})
        names = islice((n for n in count() if partition_of(f"@m{n}:tern.test") == healthy), MEMBERS)
        members = await several(names, lambda n: enrol(urls[n % 2], f"m{n}"))
        await several(members, lambda it: it.must("POST", f"/join/{escape(room)}", {}))
        await stage.strike()
        attempts, first_refusal, began = 0, None, time.monotonic()

        async def upload(member: Device) -> None:
            nonlocal attempts
            await asyncio.sleep(random.uniform(0, 10))
            while True:
                attempts += 1
                status, body = await member.call("POST", "/keys/upload", Device(None, "", member.user, member.device, "").identity())
                if status == 200 or CONTROL:
                    return
                await asyncio.sleep(body.get("retry_after_ms", 1000) / 1000)

        def send(name: str) -> Awaitable[Reply]:
            return bystander.call("PUT", f"/rooms/{escape(own)}/send/m.room.message/{name}", {"msgtype": "m.text", "body": "hello"})

        tasks = [asyncio.create_task(upload(it)) for it in members]
        while (age := time.monotonic() - began) < SECONDS:
            if (await send(age)).status != 200:
                first_refusal = first_refusal or f"after {age:.0f} s and {attempts} uploads"
            await asyncio.sleep(1)
        for task in tasks:
            task.cancel()
        await asyncio.sleep(12)
        statuses = []
        for number in range(5):
            statuses.append((await send(number)).status)
            await asyncio.sleep(1)
        statuses.append((await bystander.call("PUT", f"/user/{escape(bystander.user)}/account_data/a", {})).status)
        await stage.heal()
        await asyncio.sleep(5)
        seen = f"first refused {first_refusal}; with all quiet the bystander got {statuses}"
        seen += f"; with the stores back {(await send('last')).status}"
        return set(statuses) != {200}, seen


verdict(main)
