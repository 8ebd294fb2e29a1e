"""Requests for rooms that have been made, and whose clients have hung up."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass

from aiohttp import web
from bridge_kit import listening
from outage import Stage, staged
from promises.client import Device, Json, eventually
from rigs.launch import next_address


class Slow:
    """A server that refuses each invite, but only once it is told to."""

    ROUTE = "*", "/{rest:.*}"

    def __init__(self) -> None:
        self.address, self.invites, self.answers = next_address(), asyncio.Queue[str](), asyncio.Event()

    async def take(self, call: web.Request) -> web.Response:
        if "/invite/" in call.path:
            self.invites.put_nowait(call.path.split("/")[5])
            await self.answers.wait()
        return web.json_response({"errcode": "M_FORBIDDEN"}, status=403)


@dataclass
class Asker:
    user: Device
    body: Json

    async def ask(self, patience: float = 30) -> int:
        return (await self.user.call("POST", "/createRoom", self.body, patience=patience)).status

    async def insist(self) -> int:
        """The first status that asks for no retry, or the last within a minute."""
        statuses = []

        async def is_answered() -> bool:
            statuses.append(await self.ask())
            return 200 <= statuses[-1] < 429

        await eventually(is_answered, 60, 0.5)
        return statuses[-1]

    async def count_rooms(self) -> int:
        return len((await self.user.insist("GET", "/joined_rooms"))["joined_rooms"])


@asynccontextmanager
async def unanswered(count: int = 1, with_alias: bool = False) -> AsyncIterator[tuple[Stage, list[Asker]]]:
    """Each user is on a healthy partition, and hung up while a room on a doomed one waited for an invitee's server."""
    async with listening(Slow()) as far, staged(log=1, sync=1, peers={"far.test": f"http://{far.address}"}) as stage:
        askers = []
        while len(askers) < count:
            alias = {"room_alias_name": stage.name("#a{}:tern.test")[1:].split(":")[0]} if with_alias else {}
            asker = Asker(await stage.user(), {"invite": ["@bob:far.test"]} | alias)
            far.answers.clear()
            first = asyncio.create_task(asker.ask())
            if stage.is_doomed(await asyncio.wait_for(far.invites.get(), 30)):
                askers.append(asker)
                first.cancel()
                await asyncio.wait([first])
                # The connection closes in the loop's next turn.
                await asyncio.sleep(0.1)
            far.answers.set()
            await asyncio.wait([first])
        yield stage, askers
