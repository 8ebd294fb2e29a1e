"""The cluster in three zones behind its proxies, and the servers outside it: a homeserver, a push gateway, a mail server and a web site."""

import asyncio
import json
import re
import subprocess
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from email import message_from_bytes, policy
from pathlib import Path
from typing import Any, TextIO

import rig
from aiohttp import ClientSession, ClientTimeout, TCPConnector, web
from forkcheck import pdu
from promises.peer import Peer, listening
from rigs.launch import Cluster, Process, binary, next_address
from rigs.proxies import start_chain

COUNTS = {"log": 3, "store": 4, "relay": 2, "sync": 4}
GATEWAY = "push.test"
# The stage's web site has both addresses, and previews may come only from the first.
OPEN_HOST, CLOSED_HOST = "127.0.0.1", "127.0.0.2"


def open_session() -> ClientSession:
    session = ClientSession(connector=TCPConnector(limit=0))
    # Otherwise aiohttp repeats a PUT or GET whose connection was closed, and the record would lack that attempt.
    assert session._retry_connection
    session._retry_connection = False
    return session


class Recorder:
    def __init__(self, file: TextIO) -> None:
        self.file = file

    def note(self, tag: str, **fields: Any) -> None:
        now = time.time()
        self.file.write(json.dumps({"tag": tag, "began": now, "ended": now} | fields) + "\n")


@dataclass(eq=False)
class ZonedNode(rig.ProxiedNode):
    zone: str = ""
    # Each node has its own release, and keeps it through restarts.
    program: str = ""

    def start(self, **environment: str) -> Process:
        usual, self.cluster.program = self.cluster.program, self.program or self.cluster.program
        self.program = self.cluster.program
        process = super().start(**environment)
        self.cluster.program = usual
        return process

    def entry(self) -> str:
        return f'{super().entry()}zone = "{self.zone}"\n'


@dataclass
class FarServer(Peer):
    recorder: Recorder | None = None
    is_down: bool = False

    async def receive(self, request: web.Request) -> web.Response:
        body = await request.json()
        if self.is_down:
            return web.json_response({"errcode": "M_UNKNOWN"}, status=503)
        events = [{"event_id": pdu.event_id(it, 11), "room_id": it["room_id"], "content": it["content"]} for it in body.get("pdus", [])]
        self.recorder.note("transaction", id=request.match_info["transaction"], pdus=events, edus=body.get("edus", []))
        return web.json_response({"pdus": {}})


@dataclass
class Stage:
    cluster: Cluster
    links: rig.Links
    peer: FarServer
    recorder: Recorder
    # Of the push gateway and the web site.
    port: int
    # From the clients' side on.
    proxies: list[str]
    balancer: str = field(default_factory=next_address)
    smtp: str = field(default_factory=next_address)
    # The links in the mails that have come.
    mailed: list[str] = field(default_factory=list)
    # Whether the features of the newest format are on.
    has_features: bool = False

    @property
    def url(self) -> str:
        return f"http://{self.balancer}"

    def plan(self, with_features: bool) -> None:
        cluster = self.cluster
        text = f'server_name = "{cluster.name}"\npartitions = 4\n[media]\nfolder = "{cluster.folder}/media"\n[federation.peers]\n'
        text += "".join(f'"{name}" = "{url}"\n' for name, url in cluster.peers.items())
        text += f'[clients]\nopen_registration = true\nrate_limits = false\npublic_url = "{self.url}"\n'
        if with_features:
            text += f'link_previews = true\npreview_allowed_ranges = ["{OPEN_HOST}/32"]\n'
            text += 'presence = true\n[email]\nfrom = "chat@example.org"\nhost = "127.0.0.1"\nsecurity = "none"\n'
            text += f"port = {self.smtp.split(':')[1]}\n"
        cluster.plan(text)
        cluster.hand_out()

    def start_proxies(self) -> None:
        cluster, folder = self.cluster, self.cluster.folder
        subprocess.run(["cc", "-O2", "-w", "-pthread", Path(rig.__file__).with_name("links.c"), "-o", folder / "links"], check=True)
        pairs = [f"{node.address.split(':')[1]}:{node.listen.split(':')[1]}" for node in cluster.nodes.values()]
        Process(cluster.cleanup, [folder / "links", self.links.path, *pairs], folder / "links.log")
        nodes = {node.name: node.client_listen for node in cluster.with_role("sync")}
        start_chain(cluster.cleanup, folder, self.proxies, self.balancer, nodes)

    async def take_push(self, request: web.Request) -> web.Response:
        body = await request.json()
        if self.peer.is_down:
            return web.json_response({}, status=503)
        self.recorder.note("push", **body["notification"])
        return web.json_response({"rejected": []})

    async def show_page(self, request: web.Request) -> web.Response:
        if request.transport.get_extra_info("sockname")[0] == CLOSED_HOST:
            self.recorder.note("trespass", url=str(request.url))
        if "onward" in request.query:
            raise web.HTTPFound(request.query["onward"])
        return web.Response(text=f"<title>{request.match_info['title']}</title>", content_type="text/html")

    async def take_mail(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, asyncio.IncompleteReadError, asyncio.CancelledError):
            writer.write(b"220 ready\r\n")
            while (line := await reader.readline()) and not line.startswith(b"QUIT"):
                if line.startswith(b"DATA"):
                    writer.write(b"354 go on\r\n")
                    mail = message_from_bytes(await reader.readuntil(b"\r\n.\r\n"), policy=policy.default)
                    self.mailed += re.findall(r"https?://\S+", mail.get_content())
                writer.write(b"250 ok\r\n")
            writer.write(b"221 bye\r\n")
        writer.close()


@asynccontextmanager
async def staged(folder: Path, recorder: Recorder, previous: str | None, proxies: list[str]) -> AsyncIterator[Stage]:
    """The nodes start from the binary `previous`, if there is one."""
    far, gateway = next_address(), next_address()
    cluster = Cluster(folder, peers={far: f"http://{far}", GATEWAY: f"http://{gateway}"}, program=previous or binary())
    links = rig.Links(folder)
    for role, many in COUNTS.items():
        for n in range(many):
            cluster.add(
                ZonedNode(f"{role}-{n + 1}", [role], listen=next_address(), rank=len(cluster.nodes), links=links, zone="abc"[n % 3])
            )
    (folder / "media/files").mkdir(parents=True)
    async with ClientSession(timeout=ClientTimeout(total=5)) as session:
        peer = FarServer(session, far, cluster.urls[0], cluster.name, 11, recorder=recorder)
        stage = Stage(cluster, links, peer, recorder, int(gateway.split(":")[1]), proxies, has_features=not previous)
        app = web.Application()
        app.router.add_post("/_matrix/push/v1/notify", stage.take_push)
        app.router.add_get("/pages/{title}", stage.show_page)
        await (runner := web.AppRunner(app, shutdown_timeout=1)).setup()
        for host in OPEN_HOST, CLOSED_HOST:
            await web.TCPSite(runner, host, stage.port).start()
        with cluster.cleanup:
            try:
                async with listening(peer), await asyncio.start_server(stage.take_mail, *stage.smtp.split(":")):
                    stage.plan(stage.has_features)
                    stage.start_proxies()
                    cluster.start()
                    assert "COULD BE LOST" in await cluster.in_order(), "the nodes have no zones"
                    await cluster.listening()
                    yield stage
            finally:
                cluster.kill()
                await runner.cleanup()
