"""What these scripts share: disks that fill, the status as data, and a service manager."""

import asyncio
import base64
import json
import os
import secrets
import signal
import time
from collections.abc import Callable, Iterable
from typing import Any

from forkcheck.common import escape
from ops import Site, in_room, patiently, say
from promises.client import Device

LOGS = ["log-1", "log-2", "log-3"]
STORES = ["store-1", "store-2", "store-3"]
QUOTA_MIB = 200


async def launch_with_quotas(site: Site, names: str, limited: Iterable[Any]) -> None:
    site.add(*names)
    site.plan()
    site.hand_out()
    for name in limited:
        give_quota(site, name)
    site.start()
    await site.in_order()


def give_quota(site: Site, name: str, mib: int = QUOTA_MIB) -> None:
    config = site.config(name)
    config.write_text(config.read_text().replace("[node]\n", f"[node]\ndisk_quota_mib = {mib}\n", 1))


def fill(site: Site, *names: str, free_mib: int = 40) -> None:
    """Something else takes the space. A node keeps a quarter of its quota free."""
    for name in names:
        used = sum(it.stat().st_blocks * 512 for it in site.data(name).rglob("*") if it.is_file())
        with (site.data(name) / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, ((QUOTA_MIB - free_mib) << 20) - used)


def free(site: Site, *names: str) -> None:
    for name in names:
        (site.data(name) / "filler").unlink(missing_ok=True)


def add_nodes(site: Site, *names: str) -> None:
    site.add(*names)
    site.plan()
    site.hand_out(*names)
    site.start(*names)


async def status(site: Site) -> Any:
    return json.loads(await site.must("status", "--json"))


async def until(site: Site, holds: Callable[[], object], seconds: float) -> bool:
    """Whether the status comes to pass this test in time."""
    deadline = time.monotonic() + seconds
    while not holds(await status(site)):
        if time.monotonic() > deadline:
            return False
        await asyncio.sleep(0.25)
    return True


def state_of(report: dict[str, Any], name: str) -> Any:
    return next((node["state"] for node in report["nodes"] if node["name"] == name), None)


async def supervise(site: Site, seconds: float) -> Any:
    """Starts again, for so long, each node that exits by itself. Returns who did, and with what."""
    exits = []
    for _ in range(int(seconds * 2)):
        for name, node in site.nodes.items():
            if node.process and node.process.poll() is not None:
                exits.append((name, node.process.poll()))
                site.start(name)
        await asyncio.sleep(0.5)
    return exits


async def populate(site: Site, count: int = 12) -> Any:
    """Users who each have a room with one acknowledged message."""
    people = []
    for number in range(count):
        user = await site.user(f"user{number}")
        room = await user.create_room()
        await say(user, room, "acknowledged")
        people.append((user, room))
    return people


async def unreadable(people: Any, patience: float = 15) -> list[str]:
    """The answers to those who cannot read their message."""
    pages = await asyncio.gather(*(u.call("GET", in_room(r, "messages?dir=f&limit=30"), None, patience) for u, r in people))
    has_it = lambda page: any(it["content"].get("body") == "acknowledged" for it in page.body["chunk"])
    return [str(page) for page in pages if page.status != 200 or not has_it(page)]


async def unwritable(people: Any, patience: float = 15) -> list[str]:
    """The answers to those who cannot send a message."""
    path = f"send/m.room.message/{secrets.token_hex(6)}"
    replies = await asyncio.gather(*(u.call("PUT", in_room(r, path), {"body": "later"}, patience) for u, r in people))
    return [str(reply) for reply in replies if reply.status != 200]


async def outgrow_raft_logs(people: Any, rounds: int) -> None:
    """Writes about 1 MB for each user in each round. A Raft log keeps 128 MiB, and is trimmed every 500 entries."""
    large = {"pad": base64.b64encode(os.urandom(700_000)).decode()}
    for content in [large] * rounds + [{}] * 150:
        for user, _ in people:
            path = f"/user/{escape(user.user)}/account_data/org.example.filler"
            await patiently(user, "PUT", path, content | {"n": secrets.token_hex(4)})
    await asyncio.sleep(4)


def copy_running(site: Site, *names: str) -> None:
    for name in names:
        site.nodes[name].process.send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    site.copy_disks(*names)
    for name in names:
        site.nodes[name].process.send_signal(signal.SIGCONT)


async def upload_keys(device: Device) -> None:
    keys = {f"curve25519:key{number}": f"value{number}" for number in range(5)}
    await device.must("POST", "/keys/upload", device.identity() | {"one_time_keys": keys})


async def claim(user: Device, device: Device) -> list[str]:
    """The one-time keys that a claim gets, which is none if it is refused."""
    body = {"one_time_keys": {device.user: {device.id: "curve25519"}}}
    for _ in range(3):
        reply = await user.call("POST", "/keys/claim", body, 15)
        if reply.status == 200:
            return list(reply.body["one_time_keys"].get(device.user, {}).get(device.id, {}))
        await asyncio.sleep(1)
    print("the claim is refused:", reply)
    return []
