"""An admin's calls, and files."""

import asyncio
import json
import time
from typing import Any

from fed import Net
from forkcheck.common import escape
from promises.client import Device, Reply, eventually, request

NEAR, FAR = "near.test", "far.test"


async def operate(net: Net, *words: Any) -> str:
    code, output = await net.servers[NEAR].admin(*words)
    if code:
        raise RuntimeError(f"{words}: {output}")
    return output


async def add_to_plan(net: Net, text: str, server: str = NEAR) -> None:
    cluster = net.servers[server]
    [node] = cluster.nodes.values()
    cluster.change_plan(lambda plan: plan + text)
    node.stop()
    node.start()
    await cluster.in_order()
    await cluster.listening()


async def allow_uploads(net: Net, server: str = NEAR) -> None:
    await add_to_plan(net, f'[media]\nfolder = "{net.servers[server].folder / "media"}"\n', server)


async def new_admin(net: Net, name: str = "warden") -> Device:
    user = await net.user(NEAR, name)
    await operate(net, "accounts", "make-admin", name)
    return user


async def try_api(admin: Device, method: str, path: str, body: Any = None) -> Reply:
    return await request(admin.session, method, f"{admin.url}/_synapse/admin{path}", admin.token, body)


async def api(admin: Device, method: str, path: str, body: Any = None) -> Any:
    if (reply := await try_api(admin, method, path, body)).status not in (200, 201):
        raise RuntimeError(f"{method} {path}: {reply}")
    return reply.body


async def finished(admin: Device, path: str) -> Any:
    async def is_complete() -> bool:
        return (await api(admin, "GET", path))["status"] == "complete"

    if not await eventually(is_complete, 30):
        raise RuntimeError(f"{path} never ends")
    return await api(admin, "GET", path)


async def purge_until_now(admin: Device, room: str) -> None:
    await asyncio.sleep(0.02)
    order = {"purge_up_to_ts": int(time.time() * 1000) - 5, "delete_local_events": True}
    task = await api(admin, "POST", f"/v1/purge_history/{escape(room)}", order)
    await finished(admin, f"/v1/purge_history_status/{escape(task['purge_id'])}")


async def redact_all(admin: Device, user: Device) -> set[str]:
    """The ids of the events that are said to stay."""
    task = await api(admin, "POST", f"/v1/user/{escape(user.user)}/redact", {"rooms": []})
    return set((await finished(admin, f"/v1/user/redact_status/{escape(task['redact_id'])}"))["failed_redactions"])


async def upload(user: Device, data: bytes) -> str:
    headers = {"Authorization": f"Bearer {user.token}", "Content-Type": "image/png"}
    async with user.session.post(f"{user.url}/_matrix/media/v3/upload", data=data, headers=headers) as got:
        return (await got.json())["content_uri"]


async def download_status(user: Device, address: str) -> int:
    url = f"{user.url}/_matrix/client/v1/media/download/{address.removeprefix('mxc://')}"
    return (await request(user.session, "GET", url, user.token)).status


async def new_bridge(net: Net) -> Device:
    """The own user of a bridge that is sent nothing."""
    names = {"id": "relay", "as_token": "relay-as", "hs_token": "relay-hs", "sender_localpart": "relay"}
    file = net.servers[NEAR].folder / "relay.yaml"
    file.write_text(json.dumps(names | {"url": None, "namespaces": {}, "protocols": ["relay"]}))
    await operate(net, "bridges", "add", str(file))
    return Device(net.session, net.urls[NEAR][0], f"@relay:{NEAR}", "", "relay-as")


async def publish(bot: Device, room: str, on_network: bool) -> None:
    place = "appservice/relaynet" if on_network else "room"
    await bot.must("PUT", f"/directory/list/{place}/{escape(room)}", {"visibility": "public"})


async def directory(user: Device) -> list[str]:
    return [it["room_id"] for it in (await user.must("POST", "/publicRooms", {"include_all_networks": True}))["chunk"]]
