"""A Synapse on PostgreSQL that can reach only loopback, Halyards that it federates with, and the Halyard that takes its place.

It needs PostgreSQL's programs in /usr/lib/postgresql.
"""

import asyncio
import ipaddress
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import Any

from aiohttp import web
from beside_synapse import LOOPBACK, UNLIMITED, certificate
from fed import Call, Net
from ops import sites
from promises.client import Device, eventually, request
from rigs.launch import next_address


def port_of(address: str) -> int:
    return int(address.split(":")[1])


def start_postgres(stack: AsyncExitStack) -> dict:
    programs, port = max(Path("/usr/lib/postgresql").glob("*/bin")), port_of(next_address())
    data = stack.enter_context(tempfile.TemporaryDirectory(prefix="postgres-"))
    owner = "postgres" if os.geteuid() == 0 else None
    if owner:
        shutil.chown(data, owner)

    def run(program: str, *options: str) -> None:
        subprocess.run([programs / program, "-D", data, *options], user=owner, cwd=data, check=True, stdout=subprocess.DEVNULL)

    run("initdb", "--username=synapse", "--locale=C", "--encoding=UTF8", "--auth=trust", "--no-sync")
    run("pg_ctl", "-l", f"{data}/log", "-o", f"-h 127.0.0.1 -p {port} -k {data} -F", "start")
    stack.callback(run, "pg_ctl", "-m", "immediate", "stop")
    return {"name": "psycopg2", "args": {"host": "127.0.0.1", "port": port, "dbname": "postgres", "user": "synapse"}}


class Move:
    """`name` is Synapse's, and after `finish` that of `site`. `others` are the names of the other servers."""

    async def start(self, stack: AsyncExitStack, others: int, nodes: tuple[str, ...], more: dict) -> None:
        self.stack, self.name, self.others = stack, next_address(), [next_address() for _ in range(others)]
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="synapse-")))
        self.site, *self.far = everyone = await stack.enter_async_context(sites(self.name, *self.others))
        self.net, self.listen, tls = Net(self.site.session), next_address(), certificate(self.folder)
        await self._serve(self.net.address, self.net.relay, None)
        for name in self.others:

            async def carry(got: web.Request, name: str = name) -> web.Response:
                return await self.net.carry(Call(self.name, name, got.method, got.raw_path, await got.read()), got)

            await self._serve(name, carry, tls)
        listener = {"port": port_of(self.listen), "bind_addresses": ["127.0.0.1"], "type": "http"}
        self.database = start_postgres(stack)
        retries = {"destination_min_retry_interval": "100", "destination_max_retry_interval": "100"}
        settings = {
            "server_name": self.name,
            "listeners": [listener | {"resources": [{"names": ["client", "federation"], "compress": False}]}],
            "database": self.database,
            "signing_key": "ed25519 a_1 " + "A" * 43,
            "media_store_path": str(self.folder / "media"),
            "macaroon_secret_key": "for tests only",
            "report_stats": False,
            "trusted_key_servers": [],
            "federation_domain_whitelist": [self.name, *self.others],
            "ip_range_blacklist": ["::/0", *map(str, ipaddress.ip_network("0.0.0.0/0").address_exclude(LOOPBACK))],
            "federation_custom_ca_list": [str(self.folder / "cert.pem")],
            "federation": retries | {"max_long_retries": 0, "max_short_retries": 0},
            "enable_registration": True,
            "enable_registration_without_verification": True,
            "bcrypt_rounds": 4,
            "presence": {"enabled": False},
            "caches": {"sync_response_cache_duration": 0},
            "rc_login": dict.fromkeys(["address", "account"], UNLIMITED),
            "rc_joins": dict.fromkeys(["local", "remote"], UNLIMITED),
            "rc_invites": dict.fromkeys(["per_room", "per_user", "per_issuer"], UNLIMITED),
            "rc_federation": {"sleep_limit": 1000000, "reject_limit": 1000000, "concurrent": 100},
        } | dict.fromkeys(["rc_message", "rc_registration", "rc_room_creation", "rc_joins_per_room"], UNLIMITED)
        self.config = self.folder / "homeserver.yaml"
        self.config.write_text(json.dumps(settings | more))
        self.site.settings = f'[media]\nfolder = "{self.site.folder / "media"}"\n'
        for site in everyone:
            site.peers = {it.name: f"http://{self.net.address}/{site.name}/{it.name}" for it in everyone if it is not site}
        await asyncio.gather(self.start_synapse(), self.site.launch(*nodes), *(it.launch("node-1") for it in self.far))
        self.net.urls |= {it.name: it.urls for it in self.far}

    async def _serve(self, address: str, handler: Callable[..., Any], tls: bool) -> None:
        app = web.Application(client_max_size=64 << 20)
        app.router.add_route("*", "/{rest:.*}", handler)
        runner = web.AppRunner(app, shutdown_timeout=0.2, access_log=None)
        await runner.setup()
        self.stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, "127.0.0.1", port_of(address), ssl_context=tls).start()

    async def start_synapse(self) -> None:
        environment = {key: value for key, value in os.environ.items() if key != "PYTHONPATH" and "proxy" not in key.lower()}
        with (self.folder / "log").open("a") as log:
            command = [sys.executable, "-m", "synapse.app.homeserver", "-c", self.config]
            self.synapse = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.folder, env=environment)
        self.stack.callback(self.synapse.wait)
        self.stack.callback(self.synapse.kill)
        self.net.urls[self.name] = [f"http://{self.listen}"]

        async def is_up() -> bool:
            return (await request(self.net.session, "GET", f"http://{self.listen}/health")).status == 200

        assert await eventually(is_up, 90, 0.2), "Synapse did not start"

    async def stop_synapse(self) -> None:
        self.synapse.terminate()
        await asyncio.to_thread(self.synapse.wait)

    def sql(self, query: str) -> list[list[str]]:
        where = ["-h", "127.0.0.1", "-p", str(self.database["args"]["port"]), "-U", "synapse", "postgres"]
        shown = subprocess.run(["psql", "-XAt", *where, "-c", query], check=True, capture_output=True, text=True)
        return [line.split("|") for line in shown.stdout.splitlines()]

    async def settled(self) -> None:
        """Waits until Synapse has judged what it was sent, and has finished its joins."""

        async def is_done() -> bool:
            return not self.sql("SELECT room_id FROM partial_state_rooms UNION SELECT room_id FROM federation_inbound_events_staging")

        await self.net.quiet(0.7)
        assert await eventually(is_done, 60, 0.3), "Synapse stays busy"

    async def copy(self, *flags: str) -> str:
        return await self.site.must("import-synapse", self.config, *flags)

    async def finish(self, *users: int) -> list[Device]:
        """Returns the same devices, at Halyard."""
        await self.stop_synapse()
        self.report = await self.copy("--last")
        assert "The move has ended" in self.report, self.report
        self.net.urls[self.name] = self.site.urls
        return [user.at(self.site.urls[0]) for user in users]


@asynccontextmanager
async def moving(others: int = 1, nodes: tuple[str, ...] = ("node-1",), **settings: Any) -> AsyncIterator[Move]:
    async with AsyncExitStack() as stack:
        move = Move()
        await move.start(stack, others, nodes, settings)
        yield move
