"""Clients that poll `/sync`, and show the last presence that they were told of each user."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Any, Self
from urllib.parse import urlencode

from forkcheck.common import escape
from ops import Site, in_room, sites
from promises.client import Device, Json, eventually
from rigs.launch import Node

# Far longer than a change may take. What these scripts look for does not mend by itself.
GIVEN_UP_AFTER = 60


def with_presence(plan: str) -> str:
    return plan.replace("[clients]\n", "[clients]\npresence = true\n")


@asynccontextmanager
async def present(*nodes: str, **fields: Any) -> AsyncIterator[Site]:
    """`fields` are those of `Cluster`."""
    async with sites() as (site,):
        vars(site).update(fields)
        await site.launch(*nodes or ["node-1"], edit=with_presence)
        try:
            yield site
        finally:
            for task in asyncio.all_tasks() - {asyncio.current_task()}:
                task.cancel()


async def stores_of_first_partition(site: Site) -> tuple[list[Node], set[int]]:
    """And all partitions that have no majority without them."""
    groups = await site.groups()
    stores = groups["0"].replicas
    return [site.nodes[name] for name in stores], {int(n) for n, it in groups.items() if n.isdigit() and len(it.replicas & stores) > 1}


async def together(host: Device, *guests: Device) -> str:
    room = await host.create_room()
    for guest in guests:
        await guest.insist("POST", in_room(room, "join"), {})
    return room


async def set_status(user: Device, state: str, message: str | None = None) -> None:
    await user.insist("PUT", f"/presence/{escape(user.user)}/status", {"presence": state, "status_msg": message})


@dataclass
class Screen:
    device: Device
    state: str = "online"
    token: str | None = None
    shown: dict[str, Json] = field(default_factory=dict)
    task: asyncio.Task[None] | None = None

    async def poll(self, timeout_ms: int = 0, **more: str) -> None:
        query = {"timeout": timeout_ms, "set_presence": self.state} | more | ({"since": self.token} if self.token else {})
        while (reply := await self.device.call("GET", "/sync?" + urlencode(query))).status != 200:
            await asyncio.sleep(0.3)
        self.token = reply.body["next_batch"]
        self.shown |= {it["sender"]: it["content"] for it in reply.body.get("presence", {}).get("events", [])}

    def start(self) -> Self:
        async def keep_polling() -> None:
            while True:
                await self.poll(3000)

        self.task = asyncio.create_task(keep_polling())
        return self

    def stop(self) -> None:
        self.task.cancel()

    async def comes_to_show(self, user: str, seconds: float = GIVEN_UP_AFTER, **content: str | None) -> bool:
        async def shows() -> bool:
            return all(self.shown.get(user, {"presence": "offline"}).get(name) == value for name, value in content.items())

        return await eventually(shows, seconds)

    async def must_show(self, user: str, **content: str | None) -> None:
        if not await self.comes_to_show(user, **content):
            raise RuntimeError(f"{self.device.user} is never shown {content} of {user}")
