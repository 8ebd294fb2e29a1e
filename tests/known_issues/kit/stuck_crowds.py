"""Crowds that are stuck. Each sets itself up, and returns the requests that it makes in one round."""

import asyncio
import json
import socket
import sys
from collections.abc import Callable, Coroutine
from functools import partial
from itertools import count
from typing import Any

from aiohttp import web
from cases import noise
from crowd import Wire, several
from forkcheck.common import escape
from outage import Stage, say
from promises.client import API, Device
from rigs.launch import next_address
from waiting import imported

Stuck = Callable[[], Coroutine[Any, Any, object]]
Call = tuple[str, str, Any]

SLIDING = "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync"
LISTS = {"lists": {"all": {"ranges": [[0, 9]], "timeline_limit": 1, "required_state": []}}}
# A timed run has a release build, and can afford a crowd that takes seconds to pass any fixed number of places.
MANY = 300 if "--timed" in sys.argv else 70
_numbers = count()


class Far:
    """Another server, which answers questions about its users and files, or hangs."""

    ROUTE = "*", "/{path:.*}"

    def __init__(self, *, hangs: bool) -> None:
        self.address, self.hangs = next_address(), hangs

    async def take(self, call: web.Request) -> web.Response:
        if self.hangs:
            await asyncio.Event().wait()
        if "/media/" in call.path:
            parts = "--b\r\nContent-Type: application/json\r\n\r\n{}\r\n--b\r\nContent-Type: text/plain\r\n\r\na file\r\n--b--\r\n"
            return web.Response(body=parts.encode(), headers={"Content-Type": "multipart/mixed; boundary=b"})
        return web.json_response({"pdus": {}, "device_keys": {}, "one_time_keys": {}, "displayname": "Far", "chunk": []})


def about_user(user: str) -> list[Call]:
    return [
        ("GET", f"/profile/{escape(user)}", None),
        ("POST", "/keys/query", {"device_keys": {user: []}}),
        ("POST", "/keys/claim", {"one_time_keys": {user: {"D": "signed_curve25519"}}}),
        ("PUT", "/sendToDevice/m.test/{n}", {"messages": {user: {"D": {}}}}),
    ]


def each_makes(devices: list[Device], calls: list[Call]) -> list[Stuck]:
    async def make(device: Device, method: str, path: str, body: Any) -> int:
        wire = Wire(device.url, device.token)
        try:
            return (await wire.call(method, path.format(n=next(_numbers)), body, patience=300))[0]
        finally:
            wire.close()

    return [partial(make, device, *call) for call in calls for device in devices]


async def accounts(stage: Stage, many: int, *, doomed: bool = False) -> list[Device]:
    return await imported(stage.session, stage.cluster, [stage.name(doomed=doomed) for _ in range(many)])


async def on_a_dead_partition(stage: Stage, _: Far) -> list[Stuck]:
    """Some have their accounts there, and others a room. The caller kills it."""
    lost, members = await accounts(stage, MANY, doomed=True), await accounts(stage, MANY)
    room = escape(await stage.room(await stage.user(), doomed=True, encrypted=True))
    await several(members, lambda it: it.insist("POST", f"/join/{room}", {}), 8)
    # The node then holds them, so that their first syncs get as far as reading the room.
    await several(lost + members, lambda it: it.insist("GET", "/sync?filter=" + escape('{"room":{"rooms":[]}}')), 8)
    syncs: list[Call] = [("GET", "/sync", None), ("POST", SLIDING, LISTS)]
    of_room: list[Call] = [
        ("PUT", f"/rooms/{room}/send/m.room.message/{{n}}", {}),
        ("GET", f"/rooms/{room}/messages?dir=b", None),
        ("GET", f"/rooms/{room}/members", None),
        ("POST", "/search", {"search_categories": {"room_events": {"search_term": "hello"}}}),
    ]
    login = "POST", "/login", lost[0].password_auth()
    return (
        each_makes(lost, [*syncs, ("POST", "/keys/upload", {})])
        + each_makes(members, [*syncs, *of_room, *about_user(lost[0].user)])
        + each_makes(lost[:20], [login])
    )


async def on_a_hung_server(stage: Stage, hung: Far) -> list[Stuck]:
    crowd, name = await accounts(stage, MANY), hung.address
    room = escape(await stage.room(crowd[0]))
    calls: list[Call] = [
        ("POST", f"/join/{escape('!r')}{{n}}:{name}?via={name}", {}),
        ("POST", f"/knock/{escape('!r')}{{n}}:{name}?via={name}", {}),
        ("GET", f"/directory/room/{escape('#a')}{{n}}:{name}", None),
        ("GET", f"/publicRooms?server={name}", None),
        ("GET", f"/_matrix/client/v1/media/download/{name}/f{{n}}", None),
        *about_user(f"@far:{name}"),
    ]
    invites = [("POST", f"/rooms/{room}/invite", {"user_id": f"@far{nth}:{name}"}) for nth in range(70)]
    return each_makes(crowd, calls) + each_makes(crowd[:1], invites)


async def in_a_large_room(stage: Stage, many: int, events: int, size: int) -> tuple[list[Device], str]:
    crowd = await accounts(stage, many)
    room = await stage.room(*crowd)
    await several(range(events), lambda nth: crowd[0].insist("PUT", f"/rooms/{escape(room)}/state/big/{nth}", {"a": noise(size)}), 8)
    await say(crowd[0], room)
    return crowd, escape(room)


async def on_unread_sockets(stage: Stage, _: Far) -> list[Stuck]:
    """They take none of a large answer, or send half of a large body."""
    crowd, room = await in_a_large_room(stage, 2, 100, 60_000)

    async def stall(device: Device, method: str, path: str) -> None:
        length = 0 if method == "GET" else 200_000
        head = f"{method} {path} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {device.token}\r\nContent-Length: {length}\r\n\r\n"
        loop = asyncio.get_running_loop()
        with socket.socket() as link:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            link.setblocking(False)
            await loop.sock_connect(link, ("127.0.0.1", int(device.url.rsplit(":", 1)[1])))
            await loop.sock_sendall(link, head.encode() + b" " * (length // 100))
            # By then the server has given up on it.
            await asyncio.sleep(20)

    paths = [f"{API}/sync", f"{API}/rooms/{room}/state", f"{API}/rooms/{room}/messages?dir=b&limit=100"]
    calls = [("GET", it) for it in paths] + [("POST", f"{API}/keys/upload"), ("POST", "/_matrix/media/v3/upload")]
    return [partial(stall, device, *call) for _ in range(80) for call in calls for device in crowd]


async def on_their_own_work(stage: Stage, _: Far) -> list[Stuck]:
    """Each request reads a room's 2,000 events, and returns next to none."""
    crowd, room = await in_a_large_room(stage, 2, 2000, 500)
    nothing = {"types": ["none"]}
    calls: list[Call] = [
        ("GET", f"/rooms/{room}/messages?dir=b&filter={escape(json.dumps(nothing))}", None),
        ("GET", f"/sync?filter={escape(json.dumps({'room': {'state': nothing, 'timeline': nothing}}))}", None),
    ]
    return each_makes(crowd, calls * 400)
