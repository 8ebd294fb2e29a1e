"""A cluster keeps its files and its archive in a real S3 server: SeaweedFS's `weed`, from PATH."""

from __future__ import annotations

import asyncio
import contextlib
import io
import itertools
import json
import secrets
import signal
import subprocess
import time

import aiohttp
from PIL import Image

from rigs.launch import Node, start_planned
from servers import HALYARD, Server, World
from users import User, eventually

SECRET_KEY = secrets.token_hex(20)


class Seaweed(Server):
    async def start(self) -> None:
        key = {"accessKey": "halyard", "secretKey": SECRET_KEY}
        identity = {"name": "halyard", "credentials": [key], "actions": ["Read", "Write"]}
        key = {"accessKey": "archivist", "secretKey": SECRET_KEY}
        lister = {"name": "archivist", "credentials": [key], "actions": ["Read", "Write", "List"]}
        identities = {"identities": [identity, lister]}
        (config := self.directory / "s3.json").write_text(json.dumps(identities))
        ports = {"s3.port": self.port, "s3.port.iceberg": 0}
        for name in ("master.port", "volume.port", "filer.port", "s3.port"):
            ports.setdefault(name, Server(self.world).port)
            ports[f"{name}.grpc"] = Server(self.world).port
        # By default it listens on the machine's own address.
        command = ["weed", f"-logdir={self.directory}", "server", "-ip=127.0.0.1"]
        command += ["-ip.bind=127.0.0.1", "-master.telemetry=false", f"-dir={self.directory}"]
        command += ["-s3", f"-s3.config={config}", "-master.volumeSizeLimitMB=64"]
        command += [f"-{part}.localSocket={self.directory}/{part}" for part in ("filer", "s3")]
        self.process = self.spawn(command + [f"-{name}={port}" for name, port in ports.items()])
        self.world.cleanup.callback(self.process.kill)

        async def has_bucket() -> bool | None:
            assert self.process.poll() is None, f"it exited; see {self.directory}/log"
            bucket = f"http://127.0.0.1:{ports['filer.port']}/buckets/media/"
            with contextlib.suppress(aiohttp.ClientError):
                await self.world.http.get(f"{self.url}/status", raise_for_status=True)
                request = self.world.http.post(bucket, skip_auto_headers=["Content-Type"])
                async with request as response:
                    return response.ok

        await eventually("SeaweedFS is up", has_bucket)

    def section(self, name: str, access_key_id: str) -> str:
        (self.world.directory / "s3.key").write_text(f"{SECRET_KEY}\n")
        return f"""[{name}.s3]
            bucket = "media"
            region = "us-east-1"
            endpoint = "{self.url}"
            access_key_id = "{access_key_id}"
            secret_key_file = "../s3.key"
            """


class Site:
    """Two sync nodes that share nothing but the cluster and, once it is named, the bucket."""

    def __init__(self, world: World) -> None:
        self.world, self.nodes = world, [Server(world), Server(world)]
        self.planned = [
            Node(f"node-{it.port}", roles, client_listen=it.listen.address)
            for it, roles in zip(self.nodes, (["log", "store", "sync"], ["sync"]), strict=True)
        ]

    async def start(self, more: str) -> None:
        settings = 'server_name = "halyard.test"\npartitions = 2\n'
        settings += f"clients.open_registration = true\n{more}"
        self.processes = await asyncio.to_thread(
            start_planned, self.world.cleanup, HALYARD, self.world.directory, self.planned, settings
        )

    async def admin(self, *arguments: str) -> str:
        command = [HALYARD, "admin", "--config", self.planned[0].config]
        return await asyncio.to_thread(subprocess.check_output, [*command, *arguments], text=True)

    def kill(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


async def ask(user: User, node: Server, path: str, file: bytes | None = None) -> tuple[int, bytes]:
    headers = {"Authorization": f"Bearer {user.token}", "Content-Type": "image/png"}
    method, data = ("GET", None) if file is None else ("POST", io.BytesIO(file))
    request = node.world.http.request(
        method, f"{node.url}/_matrix/{path}", data=data, headers=headers
    )
    async with request as response:
        return response.status, await response.read()


async def archive(site: Site, seaweed: Seaweed, ann: User, settings: str) -> None:
    await site.start(settings)
    await site.admin("status", "--wait", "120")
    rooms = [await ann.create("12") for _ in range(6)]
    told: list[float] = []

    async def write() -> None:
        """Round and round the partitions, so that only one position has consecutive numbers."""
        for number, room in enumerate(itertools.cycle(rooms)):
            await ann.set_state(room, "count", n=number)
            told.append(time.monotonic())

    async def is_behind() -> bool:
        return "s behind (" in await site.admin("status")

    async def write_more() -> None:
        wanted = len(told) + 50
        await eventually("more is written", lambda: len(told) >= wanted)

    writing = asyncio.create_task(write())
    seaweed.process.send_signal(signal.SIGSTOP)
    await eventually("the status shows it", is_behind)
    await write_more()
    seaweed.process.send_signal(signal.SIGCONT)
    await site.admin("status", "--wait", "120")
    print("ok     a bucket that hangs stops no write, is reported, and is caught up")

    await write_more()
    writing.cancel()
    site.kill()
    destroyed = time.monotonic()
    site.planned[0].wipe()
    await site.admin("verify", "--archive")
    await site.admin("restore", "--archive")
    await site.start(settings)
    states = [await ann.call("GET", "rooms", room, "state", "count", "") for room in rooms]
    counts = sorted(state["n"] for state in states)
    assert counts == list(range(counts[0], counts[0] + len(rooms))), counts
    lost = destroyed - min([destroyed, *told[counts[-1] + 1 :]])
    assert lost <= 10, lost
    print(f"ok     the loss of every disk costs {lost:.1f} s of writes, and leaves one position")


async def main() -> None:
    Image.effect_noise((1600, 1200), 100).save(file := io.BytesIO(), "PNG")
    file, upload = file.getvalue(), "media/v3/upload"
    async with World() as world:
        site, seaweed = Site(world), Seaweed(world)
        first, second = site.nodes
        await asyncio.gather(site.start(""), seaweed.start())
        ann = await User.register(first, "ann")
        status, body = await ask(ann, first, upload, file)
        assert status == 403 and b"no S3 bucket" in body, body
        print("ok     without a bucket, an upload is refused")

        site.kill()
        bucket = seaweed.section("media", "halyard")
        await site.start(bucket)
        status, body = await ask(ann, first, upload, file)
        assert status == 200, body
        address = json.loads(body)["content_uri"].removeprefix("mxc://")
        site.kill()
        await site.start(bucket)
        assert await ask(ann, second, f"client/v1/media/download/{address}") == (200, file)
        for node in site.nodes:
            _, body = await ask(
                ann, node, f"client/v1/media/thumbnail/{address}?width=640&height=480"
            )
            assert Image.open(io.BytesIO(body)).size == (640, 480)
        assert (await ask(ann, second, "client/v1/media/download/halyard.test/none"))[0] == 404
        print("ok     one node's upload outlives a crash, and the other serves it")

        site.kill()
        await archive(site, seaweed, ann, bucket + seaweed.section("archive", "archivist"))

        seaweed.process.kill()
        seaweed.process.wait()
        assert (await ask(ann, first, upload, file))[0] == 503
        assert (await ask(ann, second, f"client/v1/media/download/{address}"))[0] == 503
        await ann.say(await ann.create("12"), "chat goes on")
        listed = await site.admin("accounts", "list", "--json")
        assert json.loads(listed)["uploaded_bytes"] == len(file), listed
        print("ok     while the bucket is down, files get 503 and cost no quota")


asyncio.run(main())
