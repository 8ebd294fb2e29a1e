"""Halyards and real Synapses on loopback, which reach each other only through the proxy of `federation/fed.py`.

Each server's name is the address of a TLS listener of that proxy.
"""

import ipaddress
import json
import os
import re
import secrets
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import Any

import aiohttp
from aiohttp import web
from beside_synapse import LOOPBACK, UNLIMITED, certificate
from fed import Call, Net
from promises.client import Device, Json, Reply, eventually, open_session, request
from promises.cluster import running
from rigs.launch import next_address

SINGLE = {"single": True, "log": 0, "store": 0, "sync": 0}


class Synapse:
    def __init__(self, name: str, folder: Path, names: list[str], authority: Path, more: Json) -> None:
        self.name, self.folder, self.listen, self.process = name, folder, next_address(), None
        folder.mkdir()
        listener = {"port": int(self.listen.split(":")[1]), "bind_addresses": ["127.0.0.1"], "type": "http"}
        self.settings = {
            "server_name": name,
            "listeners": [listener | {"resources": [{"names": ["client", "federation"], "compress": False}]}],
            "database": {"name": "sqlite3", "args": {"database": ":memory:"}},
            "signing_key_path": str(folder / "signing.key"),
            "media_store_path": str(folder / "media"),
            "macaroon_secret_key": "for tests only",
            "report_stats": False,
            "trusted_key_servers": [],
            "federation_domain_whitelist": names,
            "ip_range_blacklist": ["::/0", *map(str, ipaddress.ip_network("0.0.0.0/0").address_exclude(LOOPBACK))],
            "federation_custom_ca_list": [str(authority)],
            "federation": {"destination_min_retry_interval": "100", "destination_max_retry_interval": "100"},
            "enable_registration": True,
            "enable_registration_without_verification": True,
            "bcrypt_rounds": 4,
            "presence": {"enabled": False},
            "caches": {"sync_response_cache_duration": 0},
            "rc_message": UNLIMITED,
            "rc_registration": UNLIMITED,
            "rc_room_creation": UNLIMITED,
            "rc_joins_per_room": UNLIMITED,
            "rc_login": dict.fromkeys(["address", "account"], UNLIMITED),
            "rc_joins": dict.fromkeys(["local", "remote"], UNLIMITED),
            "rc_invites": dict.fromkeys(["per_room", "per_user", "per_issuer"], UNLIMITED),
            "rc_federation": {"sleep_limit": 1000000, "reject_limit": 1000000, "concurrent": 100},
        } | more

    def start(self) -> None:
        (self.folder / "homeserver.yaml").write_text(json.dumps(self.settings))
        command = [sys.executable, "-m", "synapse.app.homeserver", "-c", self.folder / "homeserver.yaml"]
        environment = {key: it for key, it in os.environ.items() if key != "PYTHONPATH" and "proxy" not in key.lower()}
        with open(os.environ.get("SYNAPSE_LOG", self.folder / "log"), "a") as log:
            how = {"stdout": log, "stderr": log, "cwd": self.folder, "env": environment}
            if not (self.folder / "signing.key").exists():
                subprocess.run([*command, "--generate-keys"], check=True, **how)
            self.process = subprocess.Popen(command, **how)

    def kill(self) -> None:
        if self.process:
            self.process.kill()
            self.process.wait()
            self.process = None

    async def up(self, session: aiohttp.ClientSession) -> None:
        async def answers() -> bool:
            return (await request(session, "GET", f"http://{self.listen}/health")).status == 200

        assert await eventually(answers, 90, 0.2), "Synapse did not start"


@asynccontextmanager
async def mixed(
    halyards: int = 1, synapses: int = 1, settings: Json | None = None, shape: Json = SINGLE, apart: int | None = None
) -> AsyncIterator[Any]:
    """Yields the network, then the Halyards' names, then the Synapses'. `net.synapses` has the latter by name.

    The server at the index `apart` is called localhost, since a denied name stands for all its ports.
    """
    async with AsyncExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="mixed-")))
        net = Net(await stack.enter_async_context(open_session()))
        names, tls = [next_address() for _ in range(halyards + synapses)], certificate(folder)
        if apart is not None:
            names[apart] = names[apart].replace("127.0.0.1", "localhost")

        async def serve(address: str, handler: Callable[..., Any], context: Any) -> None:
            app = web.Application(client_max_size=64 << 20)
            app.router.add_route("*", "/{rest:.*}", handler)
            runner = web.AppRunner(app, shutdown_timeout=0.2, access_log=None)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            await web.TCPSite(runner, "127.0.0.1", int(address.split(":")[1]), ssl_context=context).start()

        def towards(target: str) -> Any:
            async def handle(got: web.Request) -> web.Response:
                origin = re.search(r'origin="?([^",]+)', got.headers.get("Authorization", ""))
                source = origin[1] if origin else names[-1]
                return await net.carry(Call(source, target, got.method, got.raw_path, await got.read()), got)

            return handle

        await serve(net.address, net.relay, None)
        for name in names:
            await serve(name, towards(name), tls)
        net.synapses = {}
        for number, name in enumerate(names[halyards:]):
            net.synapses[name] = synapse = Synapse(name, folder / str(number), names, folder / "cert.pem", settings or {})
            stack.callback(synapse.kill)
            synapse.start()
            net.urls[name] = [f"http://{synapse.listen}"]
        for name in names[:halyards]:
            peers = {it: f"http://{net.address}/{name}/{it}" for it in names if it != name}
            net.servers[name] = await stack.enter_async_context(running(name=name, peers=peers, **shape))
            net.urls[name] = net.servers[name].urls
        for synapse in net.synapses.values():
            await synapse.up(net.session)
        yield net, *names


async def send_to_device(sender: Device, to: Device, content: Json, kind: str = "org.example.note") -> Reply:
    path = f"/sendToDevice/{kind}/{secrets.token_hex(6)}"
    return await sender.call("PUT", path, {"messages": {to.user: {to.id: content}}})


def answers(net: Net, source: str, target: str, since: int = 0) -> dict[int, int]:
    """How often each status answered a transaction."""
    statuses = [it.status for it in net.calls[since:] if it.is_a(source, target, "send/")]
    return {status: statuses.count(status) for status in sorted(set(statuses))}
