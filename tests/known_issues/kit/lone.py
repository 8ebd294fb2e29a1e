"""One node with every role, a web site for its previews, and sliding connections."""

from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import Any

from aiohttp import web
from forkcheck.common import escape
from ops import Site, sites
from promises.client import Device, Json, Reply, request
from rigs.launch import next_address

PREVIEWS = 'link_previews = true\npreview_allowed_ranges = ["127.0.0.1/32"]\n'


@asynccontextmanager
async def lone(clients: str = "", **fields: Any) -> AsyncIterator[Site]:
    """`clients` continues that table of the plan, and `fields` are those of `Cluster`."""
    async with sites() as (site,):
        vars(site).update(fields, settings=f'[media]\nfolder = "{site.folder}/media"\n')
        (site.folder / "media/files").mkdir(parents=True)
        await site.launch("node-1", edit=lambda plan: plan.replace("[clients]\n", f"[clients]\n{clients}"))
        yield site


@asynccontextmanager
async def web_site(answer: Callable[[web.BaseRequest], Awaitable[web.Response]]) -> AsyncIterator[str]:
    """Yields its URL."""
    await (runner := web.ServerRunner(web.Server(answer), shutdown_timeout=0.1)).setup()
    host, port = (address := next_address()).split(":")
    await web.TCPSite(runner, host, int(port)).start()
    try:
        yield f"http://{address}"
    finally:
        await runner.cleanup()


async def ask(device: Device, method: str, path: str, body: Any = None) -> Reply:
    """`path` follows `/_matrix/`."""
    return await request(device.session, method, f"{device.url}/_matrix/{path}", device.token, body)


async def preview(device: Device, link: str) -> Reply:
    return await ask(device, "GET", f"client/v1/media/preview_url?url={escape(link)}")


async def search(device: Device, term: str, patience: float = 60, **options: Any) -> Reply:
    return await device.call("POST", "/search", {"search_categories": {"room_events": {"search_term": term} | options}}, patience)


async def count_found(device: Device, term: str, **options: Any) -> int:
    """It waits for the index."""
    body = {"search_categories": {"room_events": {"search_term": term} | options}}
    return (await device.insist("POST", "/search", body))["search_categories"]["room_events"]["count"]


@dataclass
class Connection:
    device: Device
    body: Json
    pos: str = ""

    async def next(self, timeout_ms: int = 0) -> Json:
        path = f"client/unstable/org.matrix.simplified_msc3575/sync?timeout={timeout_ms}" + f"&pos={escape(self.pos)}" * bool(self.pos)
        answer = (await ask(self.device, "POST", path, self.body)).ok("a sliding sync")
        self.pos = answer["pos"]
        return answer
