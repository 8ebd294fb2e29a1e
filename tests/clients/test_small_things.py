"""Notifications, dehydrated devices, uploads, previews and presence, while a node is lost."""

import asyncio
import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import aiohttp
import pytest
from mautrix.client import ClientAPI

from servers import AFTER_503, HERE, POOL, Halyard, User, eventually


@pytest.fixture
def server(tmp_path: Path) -> Iterator[Halyard]:
    with ExitStack() as running:
        server = Halyard("small.test")
        running.callback(server.stop)
        previews = {"link_previews": "true", "preview_allowed_ranges": "127.0.0.1/32"}
        server.start(tmp_path, {}, "--no-restart", presence="true", **previews)
        yield server


def kill_a_store(server: Halyard) -> None:
    os.kill(server.nodes("store")[0]["pid"], signal.SIGKILL)


def test_a_new_login_reads_what_was_sent_while_there_was_no_device(
    server: Halyard, log_in: Callable
) -> None:
    ann, bob = (log_in("matrix-js-sdk", server.register(name)) for name in ("ann", "bob"))
    room = bob.user.create_room(encrypted=True)
    key = ann.ask("set_up_recovery")
    ann.ask("dehydrate")
    ann.ask("log_out")
    ann.user.call("POST", f"/join/{room}", {})
    bob.sees(room, ann.user.id)
    bob.send(room, "while you were out")
    kill_a_store(server)

    new = log_in("matrix-js-sdk", ann.user)
    new.sees(room, bob.user.id)
    new.ask("recover", key=key)
    assert "while you were out" not in new.ask("messages", room=room)
    new.ask("dehydrate")
    new.reads(room, "while you were out")


class Site(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        page = b"<title>Knots</title><meta property='og:image' content='/knot.png'>"
        is_picture = self.path.endswith(".png")
        self.send_response(200)
        self.send_header("Content-Type", "image/png" if is_picture else "text/html")
        self.end_headers()
        self.wfile.write(
            (HERE.parents[1] / "docs/hydrogen.png").read_bytes() if is_picture else page
        )


def test_mentions_are_listed_and_links_and_files_are_shown(
    server: Halyard, log_in: Callable
) -> None:
    ann, bob = log_in("matrix-js-sdk", server.register("ann")), server.register("bob")
    rooms = [bob.create_room(encrypted=False) for _ in range(2)]
    for room in rooms:
        ann.join(room)
    for nth in range(10):
        mentions = {"user_ids": [ann.user.id] * (nth % 2)}
        content = {"msgtype": "m.text", "body": str(nth), "m.mentions": mentions}
        bob.call("PUT", f"/rooms/{rooms[nth % 3 % 2]}/send/m.room.message/{nth}", content)
    eventually("Ann has them", lambda: "9" in ann.ask("messages", room=rooms[0]))
    assert ann.ask("mentions") == list("13579")

    async def upload_around_the_kill() -> str:
        async with aiohttp.ClientSession() as session:
            bridge = ClientAPI(bob.id, base_url=server.url, token=bob.token, client_session=session)
            reserved = (await bridge.create_mxc()).content_uri
            kill_a_store(server)
            return await bridge.upload_media(b"late", mxc=reserved)

    address = asyncio.run(upload_around_the_kill()).removeprefix("mxc://")
    assert server.request("GET", f"/v1/media/download/{address}", token=ann.user.token) == b"late"
    assert ann.ask("mentions") == list("13579")
    with ThreadingHTTPServer(("127.0.0.1", 0), Site) as site:
        threading.Thread(target=site.serve_forever, daemon=True).start()
        preview = ann.ask("preview", url=f"http://127.0.0.1:{site.server_port}/")
        site.shutdown()
    picture = server.request(
        "GET", f"/v1/media/download/{preview['og:image'][6:]}", token=bob.token
    )
    assert (preview["og:title"], preview["matrix:image:size"]) == ("Knots", len(picture))


def test_clients_see_who_is_online_though_a_sync_node_dies(
    server: Halyard, log_in: Callable
) -> None:
    ann, bob = (log_in("matrix-js-sdk", server.register(name)) for name in ("ann", "bob"))
    room = ann.user.create_room(encrypted=False)
    bob.join(room)

    def bob_sees(user: User, *presence: str | None) -> None:
        eventually(
            f"Bob sees {presence}", lambda: bob.ask("presence", user=user.id) == list(presence)
        )

    ann.ask("set_presence", presence="online", message="Here")
    bob_sees(ann.user, "online", "Here")
    # Cara's device is at the other sync node, which is the one that dies.
    other, cara = server.nodes("sync")[1], server.register("cara")
    cara.call("POST", f"/join/{room}", {})
    POOL.request(
        "GET",
        f"{other['client_url']}/_matrix/client/v3/sync?access_token={cara.token}",
        retries=AFTER_503,
    )
    bob_sees(cara, "online", None)
    os.kill(other["pid"], signal.SIGKILL)
    cara.call("GET", "/sync?set_presence=unavailable")
    bob_sees(cara, "unavailable", None)
    ann.ask("set_sync_presence", presence="unavailable")
    bob.send(room, "This ends Ann's poll")
    bob_sees(ann.user, "unavailable", "Here")
