"""Tries the features of a working day through removals, faults and restores.

CI does not run it, since it takes minutes and waits for timers. The tests share one cluster, and
run in order: `tests/run clients trial_of_features.py`.
"""

import asyncio
import gzip
import json
import re
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest

from mail import MailSite, by_password
from servers import POOL, Halyard, User, escaped, eventually
from test_email import admin, archived
from test_small_things import Site as Page

DEHYDRATED = "/unstable/org.matrix.msc3814.v1/dehydrated_device"


class Office(MailSite):
    """Three nodes with every feature on, another server, and a page to preview."""

    def launch(self, running: ExitStack) -> None:
        self.away, folder = Halyard("away.test"), self.folder
        self.page = running.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Page))
        threading.Thread(target=self.page.serve_forever, daemon=True).start()
        (folder / "archive").mkdir()
        self.settings += f"""rate_limits = false
            presence = true
            list_everyone = true
            default_rooms = ["#hall:home.test"]
            link_previews = true
            preview_allowed_ranges = ["127.0.0.1/32"]
            [archive]
            folder = "{folder}/archive"
            [media]
            folder = "{folder}/media"
            [federation]
            share_directory = true
            peers."away.test" = "{self.away.url}"
        """
        super().launch(running)
        running.callback(self.away.stop)
        small = ["--log=1", "--store=1", "--sync=1"]
        self.away.start(folder, {self.name: self.nodes[0].url}, *small)
        admin(self, "status", "--wait", "90")
        self.boss = self.register("boss")
        admin(self, "accounts", "make-admin", self.boss.id)
        listed = {"room_alias_name": "hall", "visibility": "public", "name": "Hall"}
        self.hall = self.boss.create_room(False, **listed)

    def changes(self, user: User, name: str, *args: object) -> int:
        """The status of a method of matrix-js-sdk that must know its user's id."""
        who = {"baseUrl": self.url, "accessToken": user.token, "userId": user.id}
        return self.sdk.ask("call", **who, name=name, args=args)["status"]

    def ask(self, user: User, method: str, path: str, body: dict | None = None) -> dict:
        return self.attempt(method, escaped(path), body, user.token)

    def api(self, path: str, body: dict, user: User | None = None) -> dict:
        head = {"Authorization": f"Bearer {(user or self.boss).token}"}
        url = f"{self.url}/_synapse/admin/v1{escaped(path)}"
        response = POOL.request("POST", url, json=body, headers=head)
        return response.json() | {"status": response.status}

    def synadm(self, *words: str) -> Any:
        from click.testing import CliRunner
        from synadm import cli

        file, url = self.folder / "synadm.yaml", self.nodes[0].url
        settings = {"user": self.boss.id, "token": self.boss.token, "base_url": url}
        file.write_text(json.dumps(settings | {"format": "minified"}))
        home = {"HOME": str(self.folder), "no_proxy": "*"}
        result = CliRunner(env=home).invoke(cli.root, ["--batch", "-c", file, *words])
        assert result.exit_code == 0, result.output
        return json.loads(result.stdout.splitlines()[-1])

    def found(self, user: User, term: str) -> list[str]:
        wish = {"search_categories": {"room_events": {"search_term": term, "order_by": "recent"}}}
        events = self.app_calls(user, "search", {"body": wish})["search_categories"]["room_events"]
        assert min(events["count"], 10) == len(events["results"]), events
        return [it["result"]["content"]["body"] for it in events["results"]]

    def people(self, user: User, term: str) -> list[str]:
        found = self.app_calls(user, "searchUserDirectory", {"term": term})
        return [it["user_id"] for it in found["results"]]

    def mutual(self, user: User, other: User) -> set[str]:
        rooms = self.app_calls(user, "_unstable_getSharedRooms", other.id)
        assert rooms.pop("status") == 200, rooms
        return set(rooms.values())

    def notified(self, user: User) -> list[str | None]:
        listed = user.call("GET", "/notifications")["notifications"]
        return [it["event"]["content"].get("body") for it in listed]

    def preview(self, user: User) -> dict:
        url = f"http://127.0.0.1:{self.page.server_port}/{uuid.uuid4().hex}"
        return self.app_calls(user, "getUrlPreview", url, 0)

    def newcomer(self, name: str) -> User:
        user = self.register(name)
        rooms = lambda: self.app_calls(user, "getJoinedRooms")["joined_rooms"]
        eventually("it is in the default room", lambda: self.hall in rooms())
        return user


@pytest.fixture(scope="module")
def office(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Office]:
    with ExitStack() as running:
        yield Office(running, tmp_path_factory.mktemp("office"), 3, "starttls")


def say(user: User, room: str, body: str) -> str:
    path = f"/rooms/{room}/send/m.room.message/{uuid.uuid4().hex}"
    return user.call("PUT", path, {"msgtype": "m.text", "body": body})["event_id"]


def share(owner: User, *members: User, **fields: object) -> str:
    room = owner.create_room(False, **fields)
    for member in members:
        member.call("POST", f"/join/{room}", {})
    return room


def now_ms() -> int:
    time.sleep(0.05)
    moment = int(time.time() * 1000)
    time.sleep(0.05)
    return moment


def word() -> str:
    return f"w{uuid.uuid4().hex[:8]}"


def watcher(user: User) -> Callable[[], dict[str, dict]]:
    """Each call syncs once, at the next node, and gives all that it knows of presence."""
    known, since = {}, [""]

    def look() -> dict[str, dict]:
        answer = user.call("GET", f"/sync?timeout=300{since[0]}")
        since[0] = f"&since={answer['next_batch']}"
        known.update(
            {it["sender"]: it["content"] for it in answer.get("presence", {}).get("events", [])}
        )
        return known

    return look


def a_day(office: Office) -> None:
    ann, bob, family = office.newcomer("ann"), office.newcomer("bob"), word()
    assert office.changes(bob, "setDisplayName", f"Bob {family}") == 200
    eventually("Bob is found", lambda: office.people(ann, f"{family}, bob") == [bob.id])
    bob.call("POST", f"/rooms/{office.hall}/leave", {})
    eventually(
        "he is found without a room", lambda: office.people(ann, f"{family} BOB") == [bob.id]
    )
    assert office.changes(bob, "setExtendedProfileProperty", "m.tz", "Europe/Oslo") == 200
    assert office.app_calls(ann, "getExtendedProfile", bob.id)["m.tz"] == "Europe/Oslo"

    room = share(ann, bob)
    assert office.mutual(ann, bob) == {room}
    before, moment, after = (
        say(ann, room, f"{family} one"),
        now_ms(),
        say(ann, room, f"{family} two"),
    )
    at = lambda way: office.app_calls(bob, "timestampToEvent", room, moment, way)["event_id"]
    assert [at("b"), at("f")] == [before, after]
    assert office.found(bob, family) == office.notified(bob) == [f"{family} two", f"{family} one"]
    assert office.preview(ann)["og:title"] == "Knots"

    far = office.away.register("far")
    asked = {"baseUrl": office.away.url, "accessToken": far.token}
    listed = office.sdk.ask("call", **asked, name="publicRooms", args=[{"server": office.name}])
    assert [it["name"] for it in listed["chunk"]] == ["Hall"], listed
    zone = office.sdk.ask("call", **asked, name="getExtendedProfile", args=[bob.id])
    assert zone["m.tz"] == "Europe/Oslo", zone
    far.call("POST", f"/join/{room}?via={office.name}", {})

    closed = ann.create_room(False, preset="private_chat")
    assert office.synadm("room", "make-admin", closed, "-u", office.boss.id) == {}
    office.boss.call("POST", f"/join/{closed}", {})
    assert office.synadm("room", "join", closed, bob.id) == {"room_id": closed}
    assert set(ann.members(closed)) == {ann.id, bob.id, office.boss.id}
    assert office.boss.power(closed) >= 50
    assert office.synadm("user", "whois", ann.id)["devices"]
    admin(office, "notice", "--to", bob.id, f"{family} notice")
    assert office.found(bob, f"{family} notice") == [f"{family} notice"]
    assert json.loads(admin(office, "disk", "--json"))["rooms"]
    say(ann, room, "to the other server")
    eventually(
        "it is well", lambda: re.search(r"away.test +ok", admin(office, "servers", "health"))
    )


def test_a_day_on_a_whole_cluster(office: Office) -> None:
    a_day(office)


@pytest.mark.parametrize("nth", [1, 2])
def test_a_day_just_after_a_node_was_killed(office: Office, nth: int) -> None:
    office.nodes[nth].kill()
    try:
        a_day(office)
        assert "Not in order" in admin(office, "status")
    finally:
        office.nodes[nth].start()
        admin(office, "status", "--wait", "90")


def test_a_profile_field_is_set_and_deleted_and_bad_ones_lose_nothing(office: Office) -> None:
    ann, bob = office.newcomer("ann"), office.newcomer("bob")
    set_field = lambda *args: office.changes(ann, "setExtendedProfileProperty", *args)
    assert [set_field("m.tz", "UTC"), set_field("org.example.a", {"b": [1]})] == [200, 200]
    for key, value in [("org.example.big", "x" * 70_000), ("k" * 300, 1), ("Bad Key", 1)]:
        assert set_field(key, value) in (400, 413), key
    assert office.ask(bob, "PUT", f"/v3/profile/{ann.id}/m.tz", {"m.tz": "x"})["status"] == 403
    assert office.changes(ann, "deleteExtendedProfileProperty", "org.example.a") == 200
    profile = office.app_calls(bob, "getExtendedProfile", ann.id)
    assert profile == {"displayname": "Ann", "m.tz": "UTC", "status": 200}


def test_strangers_and_latecomers_read_nothing(office: Office) -> None:
    ann, bob, eve, secret = *map(office.register, ["ann", "bob", "eve"]), word()
    room = share(ann)
    ann.set_state(room, "m.room.history_visibility", {"history_visibility": "joined"})
    moment, hidden = now_ms(), say(ann, room, f"{secret} before")
    bob.call("POST", f"/join/{room}", {})
    say(ann, room, f"{secret} during")
    assert office.notified(bob) == [f"{secret} during"]
    bob.call("POST", f"/rooms/{room}/leave", {})
    later, last = now_ms(), say(ann, room, f"{secret} after")
    assert (office.found(bob, secret), office.found(eve, secret)) == ([f"{secret} during"], [])
    at = lambda user, ts: office.app_calls(user, "timestampToEvent", room, ts, "f")
    assert at(bob, moment).get("event_id") != hidden and at(bob, later).get("event_id") != last
    assert at(eve, moment)["status"] == 403
    assert room not in office.mutual(eve, ann) | office.mutual(bob, ann)
    assert f"{secret} after" not in office.notified(bob)

    other = share(ann, eve)
    say(ann, other, f"{secret} ignored")
    ignored = {"ignored_users": {ann.id: {}}}
    eve.call("PUT", f"/user/{eve.id}/account_data/m.ignored_user_list", ignored)
    assert office.found(eve, secret) == office.notified(eve) == []
    for path in f"/join/{room}", f"/rooms/{room}/make_room_admin", "/send_server_notice":
        assert office.api(path, {"user_id": eve.id, "content": {}}, eve)["status"] == 403
    ann.call("POST", f"/rooms/{other}/ban", {"user_id": bob.id})
    assert office.api(f"/join/{other}", {"user_id": bob.id})["status"] == 403
    twice = [office.api(f"/join/{room}", {"user_id": eve.id})["status"] for _ in range(2)]
    joins = ann.call("GET", f"/rooms/{room}/messages?dir=b")["chunk"]
    assert twice == [200, 200] and [it.get("state_key") for it in joins].count(eve.id) == 1


def test_what_is_removed_is_found_nowhere(office: Office) -> None:
    ann, bob, secret = office.newcomer("ann"), office.newcomer("bob"), word()
    room, start = share(ann, bob), now_ms()
    purged, moment = say(ann, room, f"{secret} purged"), now_ms()
    time.sleep(1.1)
    cut = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    redacted = say(ann, room, f"{secret} redacted")
    say(ann, room, f"{secret} erased")
    assert len(office.found(bob, secret)) == len(office.notified(bob)) == 3
    ann.call("PUT", f"/rooms/{room}/redact/{redacted}/1", {})
    assert (
        office.found(bob, secret)
        == office.notified(bob)
        == [f"{secret} erased", f"{secret} purged"]
    )
    admin(office, "rooms", "purge-history", room, "--before", cut, "--for-good")
    eventually("it is purged", lambda: office.notified(bob) == [f"{secret} erased"])
    assert office.found(bob, secret) == [f"{secret} erased"]
    for ts, way in (start, "f"), (moment, "b"):
        assert office.app_calls(bob, "timestampToEvent", room, ts, way).get("event_id") != purged

    ann.call("PUT", f"/profile/{ann.id}/m.tz", {"m.tz": "UTC"})
    ann.call("PUT", f"/presence/{ann.id}/status", {"presence": "online", "status_msg": secret})
    look, name = watcher(bob), ann.id[1:].split(":")[0]
    eventually("Bob sees it", lambda: look().get(ann.id, {}).get("status_msg") == secret)
    admin(office, "accounts", "lock", ann.id)
    assert office.ask(ann, "GET", "/v3/notifications")["errcode"] == "M_USER_LOCKED"
    assert office.preview(ann)["status"] == 401
    admin(office, "accounts", "deactivate", ann.id, "--erase", "--for-good")
    eventually("her message is not found", lambda: office.found(bob, secret) == [])
    eventually("she is not found", lambda: office.people(bob, name) == [])
    eventually("she is offline", lambda: look()[ann.id]["presence"] == "offline")
    assert secret not in json.dumps([look(), watcher(bob)()])
    assert "m.tz" not in office.app_calls(bob, "getExtendedProfile", ann.id)
    assert office.mutual(bob, ann) == set()
    assert office.api(f"/join/{room}", {"user_id": ann.id})["status"] >= 400


def test_a_dehydrated_device_and_a_reserved_address_are_their_owners(office: Office) -> None:
    ann, eve = office.register("ann"), office.register("eve")
    keys = {"user_id": ann.id, "device_id": "DRY", "algorithms": [], "keys": {}, "signatures": {}}
    device = {"device_id": "DRY", "device_data": {"algorithm": "a"}, "device_keys": keys}
    assert [office.ask(ann, "PUT", DEHYDRATED, device)["status"] for _ in range(2)] == [200, 200]
    big = device | {"device_data": {"algorithm": "a", "data": "x" * 300_000}}
    assert office.ask(ann, "PUT", DEHYDRATED, big)["status"] == 413
    assert office.ask(ann, "GET", DEHYDRATED)["device_data"] == {"algorithm": "a"}
    assert office.ask(eve, "POST", f"{DEHYDRATED}/DRY/events", {})["status"] in (403, 404)
    assert office.log_in(ann.id, device_id="DRY")["status"] in (200, 400, 403)
    ann.call("POST", "/account/password", {"new_password": "another"} | by_password(ann))
    assert office.ask(ann, "GET", DEHYDRATED)["status"] == 404

    def media(user: User, method: str, path: str, body: bytes = b"{}") -> Any:
        head = {"Authorization": f"Bearer {user.token}"}
        return POOL.request(method, f"{office.url}/_matrix/{path}", body=body, headers=head)

    uri = media(ann, "POST", "media/v1/create").json()["content_uri"]
    put = lambda user, body: media(user, "PUT", f"media/v3/upload/{uri[6:]}", body).status
    get = lambda: media(eve, "GET", f"client/v1/media/download/{uri[6:]}?timeout_ms=1", b"")
    assert (put(eve, b"eve"), get().status) == (403, 504)
    with ThreadPoolExecutor() as pool:
        codes = list(pool.map(put, [ann] * 6, [bytes([nth]) * 9999 for nth in range(6)]))
    assert sorted(codes) == [200] + [409] * 5 and get().data == bytes([codes.index(200)]) * 9999
    admin(office, "files", "delete", uri, "--for-good")
    assert put(ann, b"again") >= 400 and get().status == 404


def test_a_preview_stays_within_its_ranges_and_limits(office: Office) -> None:
    ann, hits = office.register("ann"), []

    class Odd(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            hits.append(self.server)
            self.send_response(302 if self.path in ("/away", "/circle") else 200)
            self.send_header(
                "Location", f"http://127.0.0.2:{port}/" if self.path == "/away" else "/circle"
            )
            self.send_header("Content-Type", "text/html")
            page = f"<title>Odd</title><meta property=og:image content=http://127.0.0.2:{port}/>".encode()
            if self.path == "/bomb":
                self.send_header("Content-Encoding", "gzip")
                page = gzip.compress(page + b"<b>" * 50_000_000, 1)
            self.end_headers()
            with suppress(OSError):
                self.wfile.write(page)
                while self.path == "/slow":
                    self.wfile.write(b" ")
                    time.sleep(0.5)

    with (
        ThreadingHTTPServer(("127.0.0.1", 0), Odd) as allowed,
        ThreadingHTTPServer(("127.0.0.2", 0), Odd) as closed,
    ):
        for server in allowed, closed:
            threading.Thread(target=server.serve_forever, daemon=True).start()
        port, base = closed.server_port, f"http://127.0.0.1:{allowed.server_port}"
        preview = lambda url: office.app_calls(ann, "getUrlPreview", url, 0)
        for host in "127.0.0.2", "2130706434", "0x7f.2", "[::ffff:127.0.0.2]":
            assert preview(f"http://{host}:{port}/")["status"] == 403, host
        assert [preview(f"{base}/{it}")["status"] for it in ("away", "circle", "x" * 5000)] == [
            403,
            502,
            400,
        ]
        for page in preview(f"{base}/"), preview(f"{base}/bomb"):
            assert page["og:title"] == "Odd" and "og:image" not in page
        began = time.monotonic()
        assert preview(f"{base}/slow")["status"] in (200, 502) and time.monotonic() - began < 15
        assert closed not in hits
        allowed.shutdown()
        closed.shutdown()


def press(url: str, link: str, password: str) -> int:
    fields = {"link": link.split("?link=")[1], "act": "password", "password": password}
    return POOL.request(
        "POST", f"{url}/_matrix/sign-on/mail", fields=fields, encode_multipart=False
    ).status


def test_of_resets_that_race_at_three_nodes_one_wins(office: Office) -> None:
    ann, address = office.register_with_address("ann")
    links = [office.ask_for_reset(address) for _ in range(2)]
    passwords = [f"new password {nth}" for nth in range(6)]
    with ThreadPoolExecutor(6) as pool:
        codes = list(pool.map(press, [it.url for it in office.nodes] * 2, links * 3, passwords))
    assert sorted(codes) == [200] + [403] * 5
    winner = codes.index(200)
    assert office.log_in(address, passwords[winner])["user_id"] == ann.id
    assert office.app_calls(ann, "whoami")["status"] == 401
    again = [press(office.url, it, passwords[winner]) for it in links]
    assert again == [200 if nth == winner % 2 else 403 for nth in range(2)]


def test_a_forced_recovery_and_a_rehearsed_restore(office: Office) -> None:
    ann, bob, secret = office.newcomer("ann"), office.newcomer("bob"), word()
    room, look = share(ann, bob), watcher(bob)
    say(ann, room, f"{secret} kept")
    gone = say(ann, room, f"{secret} redacted")
    assert len(office.found(bob, secret)) == 2
    is_online = lambda: (
        ann.call("GET", "/sync?timeout=0") and look().get(ann.id, {}).get("currently_active")
    )
    eventually("Ann is online", is_online)

    link = office.ask_for_reset(office.register_with_address("cal")[1])
    first, *others = office.nodes
    for node in others:
        node.kill()
    wish = {"search_categories": {"room_events": {"search_term": secret}}}
    url, head = f"{first.url}/_matrix/client/v3/search", {"Authorization": f"Bearer {bob.token}"}
    alone = POOL.request("POST", url, json=wish, headers=head)
    assert alone.status == 503 or alone.json()["search_categories"]["room_events"]["count"] == 2
    first.kill()
    for node in first, others[0]:
        node.start()
    force = lambda: asyncio.run(
        first.cluster.admin("force-recovery", "--accept-lost-writes", on="node-0")
    )
    eventually("it is forced", lambda: force()[0] == 0)
    for node in first, others[0]:
        node.process.wait_until(node.is_healthy)
    say(ann, room, f"{secret} forced")
    assert press(first.url, link, "a new password") in (400, 403)
    assert office.found(bob, secret) == office.notified(bob) and len(office.notified(bob)) == 3
    # It sets its data aside, and exits.
    others[1].start().wait()
    others[1].start()
    admin(office, "status", "--wait", "90")
    eventually("Ann is online", is_online)

    moment = archived(office)
    ann.call("PUT", f"/rooms/{room}/redact/{gone}/1", {})
    say(ann, room, f"{secret} lost")
    assert len(office.found(bob, secret)) == 3
    archived(office)
    for node in office.nodes:
        node.stop()
        node.wipe()
    for node in office.nodes:
        words = ["restore", "--archive", "--at", moment, "--rehearsal"]
        asyncio.run(first.cluster.must(*words, on=node.name))
    for node in office.nodes:
        node.start()
    for node in office.nodes:
        node.process.wait_until(node.is_healthy)
    page = bob.call("GET", f"/rooms/{room}/messages?dir=b")["chunk"]
    readable = [it["content"]["body"] for it in page if "body" in it["content"]]
    assert office.found(bob, secret) == office.notified(bob) == readable
    assert f"{secret} lost" not in readable and f"{secret} forced" in readable
    asked = escaped(f"/v1/media/preview_url?url=http://127.0.0.1:{office.page.server_port}/new")
    refusal = POOL.request("GET", f"{first.url}/_matrix/client{asked}", headers=head)
    assert "does not act as the server" in refusal.json()["error"]
    eventually("Ann is online", is_online)
