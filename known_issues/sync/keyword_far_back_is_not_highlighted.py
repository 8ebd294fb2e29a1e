"""An unread message with a user's keyword is a highlight, however many follow it.

Ann has a rule for the word `cake`. Bob says it, and then sends 1,050 other messages. With `--control` he sends 950.
"""

import asyncio

import aiohttp
from common import CONTROL, run, say, section, serving, sync
from promises.client import Device

MESSAGES, SENDERS = 950 if CONTROL else 1050, 50


async def case(session: aiohttp.ClientSession) -> str | None:
    async with serving() as cluster:
        ann, bob = [await Device.register(session, cluster.urls[0], name) for name in ("ann", "bob")]
        room = await bob.create_room()
        await ann.must("POST", f"/join/{room}", {})
        await ann.must("PUT", "/pushrules/global/content/cake", {"pattern": "cake", "actions": ["notify", {"set_tweak": "highlight"}]})
        await say(bob, room, "there is cake")

        async def chat(sender: int) -> None:
            for number in range(MESSAGES // SENDERS):
                await bob.insist("PUT", f"/rooms/{room}/send/m.room.message/{sender}-{number}", {"msgtype": "m.text", "body": "hello"})

        await asyncio.gather(*map(chat, range(SENDERS)))
        counts = section(await sync(ann), room)["unread_notifications"]
        return None if counts["highlight_count"] == 1 else f"her counts are {counts}"


run(case)
