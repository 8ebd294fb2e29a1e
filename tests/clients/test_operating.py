"""What an operator asks of a cluster: notices, whois, the disk, other servers and a verdict."""

import asyncio
import html
import json
import re
import secrets
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from urllib3 import make_headers

from old_server import attempt, history, join, say, upload
from rigs.launch import Node, start_planned
from rigs.links import Link
from servers import POOL, Halyard, User, eventually


class Home(Halyard):
    """Three nodes with all roles. Users are on the first, and `away` is behind `link`."""

    def __init__(self, running: ExitStack, folder: Path) -> None:
        super().__init__("home.test")
        self.nodes = [Node(f"node-{nth}", ["log", "store", "sync"]) for nth in range(3)]
        self.url, self.away, self.media = self.nodes[0].url, Halyard("away.test"), folder / "media"
        self.link = Link.in_background(self.away.port.number)
        running.callback(self.away.stop)
        self.away.start(folder, {self.name: self.url}, "--log=1", "--store=1", "--sync=1")
        settings = f"""server_name = "{self.name}"
            partitions = 4
            clients = {{ open_registration = true, rate_limits = false }}
            media.folder = "{self.media}"
            federation.peers."away.test" = "{self.link.url}"
        """
        start_planned(running, self.binary, folder / "home", self.nodes, settings)
        self.admin("status", "--wait", "90")
        self.boss = self.register("boss")
        self.admin("accounts", "make-admin", self.boss.id)

    def admin(self, *words: str | Path, stdin: str = "") -> str:
        return asyncio.run(self.nodes[0].cluster.must(*words, on="node-0", stdin=stdin.encode()))

    def api(self, method: str, path: str, body: dict | None = None) -> dict:
        token = f"Bearer {self.boss.token}"
        return self.exchange(method, f"/_synapse/admin/v1{path}", body, token).json()

    def page(self) -> str:
        password = self.admin("page").split()[-1]
        url = f"http://{self.nodes[0].admin_listen}/"
        got = POOL.request("GET", url, headers=make_headers(basic_auth=f"admin:{password}"))
        return html.unescape(re.sub("<.*?>", " ", got.data.decode().split("<main>")[1])).strip()


@pytest.fixture(scope="module")
def home(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Home]:
    with ExitStack() as running:
        yield Home(running, tmp_path_factory.mktemp("operating"))


def notices(user: User) -> list[str]:
    [room] = user.call("GET", "/joined_rooms")["joined_rooms"]
    return [content["body"] for _, content in reversed(history(user, room)) if "body" in content]


def test_a_notice_reaches_everyone_once_although_a_node_dies(home: Home, log_in: Callable) -> None:
    names = ["_server", *(f"many{nth}" for nth in range(150))]
    lines = home.admin("accounts", "import", "-", stdin="\n".join(names)).splitlines()
    users = [User(home, it.split()[0], it.split()[-1]) for it in lines if it.startswith("@")]
    ann, gone = home.register("ann"), home.register("gone")
    home.admin("accounts", "deactivate", gone.id, "--for-good")
    device, text = log_in("matrix-js-sdk", ann), "Down at <b>noon</b>"
    with ThreadPoolExecutor() as pool:
        sending = pool.submit(home.admin, "notice", "--all", text)
        eventually(
            "it has begun",
            lambda: any(it.call("GET", "/joined_rooms")["joined_rooms"] for it in users[:9]),
        )
        home.nodes[2].kill()
        [number] = re.findall(r"--resume (\d+)", sending.result())
    assert home.page().startswith("Not in order") and "node-2 is down" in home.page()
    home.nodes[2].start()
    home.admin("notice", "--all", text, "--resume", number)
    assert [notices(it) for it in users] == [[text]] * len(names)

    [room] = ann.call("GET", "/joined_rooms")["joined_rooms"]
    device.reads(room, text)
    assert set(ann.members(room)) == {ann.id, "@_server2:home.test"}, "the first name was taken"
    assert ann.call("GET", f"/user/{ann.id}/rooms/{room}/tags")["tags"] == {"m.server_notice": {}}
    reply = attempt(ann, "PUT", f"/rooms/{room}/send/m.room.message/1", {"body": "?"})
    assert (
        reply["errcode"]
        == attempt(users[1], "POST", f"/join/{room}", {})["errcode"]
        == "M_FORBIDDEN"
    )
    ann.call("POST", f"/rooms/{room}/leave", {})
    body = {"user_id": ann.id, "content": {"msgtype": "m.text", "body": "Up again"}}
    assert home.api("PUT", "/send_server_notice/1", body) == home.api(
        "PUT", "/send_server_notice/1", body
    )
    assert notices(ann) == [text, "Up again"]
    ann.call("POST", f"/rooms/{room}/leave", {})
    home.api("PUT", f"/rooms/{room}/block", {"block": True})
    with pytest.raises(RuntimeError, match=f"{ann.id} does not get it"):
        home.admin("notice", "--to", ann.id, "Blocked")
    home.admin("status", "--wait", "90")


def test_whois_gathers_what_each_node_has_seen(home: Home) -> None:
    bob, eve = home.register("bob"), home.register("eve")
    for nth, node in enumerate(home.nodes):
        head = {"X-Forwarded-For": f"192.0.2.{nth}", "User-Agent": f"App/{nth}"}
        head["Authorization"] = f"Bearer {bob.token}"
        POOL.request("GET", f"{node.url}/_matrix/client/v3/pushrules/", headers=head)
    [(name, device)] = home.api("GET", f"/whois/{bob.id}")["devices"].items()
    assert list(bob.call("GET", f"/admin/whois/{bob.id}")["devices"]) == [name]
    seen = {it["ip"]: it["user_agent"] for it in device["sessions"][0]["connections"]}
    assert seen.pop("127.0.0.1") and seen == {f"192.0.2.{nth}": f"App/{nth}" for nth in range(3)}
    assert attempt(eve, "GET", f"/admin/whois/{bob.id}")["errcode"] == "M_FORBIDDEN"
    home.admin("accounts", "deactivate", bob.id, "--for-good")
    assert home.api("GET", f"/whois/{bob.id}")["devices"] == {}


def test_the_largest_rooms_and_users_come_first(home: Home) -> None:
    cal, dee = home.register("cal"), home.register("dee")
    room = cal.create_room(encrypted=False, name="Logs\x1b[2J")
    dee.call("POST", f"/join/{room}", {})
    for _ in range(100):
        say(cal, room, secrets.token_hex(15_000))
    home.exchange("POST", "/_matrix/media/v3/upload", bytes(9_000_000), f"Bearer {dee.token}")
    found = json.loads(home.admin("disk", "--json", "--top", "2"))
    assert found["rooms"][0]["room_id"] == room and len(found["rooms"]) == 2
    first, second = found["users"]
    assert (first["user_id"], first["uploaded_bytes"], second["user_id"]) == (
        dee.id,
        9_000_000,
        cal.id,
    )
    for it in found["rooms"][0], second:
        assert it["event_bytes"] == pytest.approx(3_000_000, rel=0.15)
    assert re.search(r"MiB +\S+ +Logs\\u", home.admin("disk"))


def test_a_server_that_cannot_be_reached_shows_as_failing(home: Home) -> None:
    fay = home.register("fay")
    room = fay.create_room(encrypted=False)
    join(home.away.register("far"), room, home)
    is_now = lambda state: re.search(rf"away.test +{state} ", home.admin("servers", "health"))
    say(fay, room, "one")
    eventually("it is well", lambda: is_now("ok"))
    home.link.cut_from_outside()
    say(fay, room, "two")
    eventually("it fails", lambda: is_now("failing"))
    [listed] = home.api("GET", "/federation/destinations?destination=AWAY")["destinations"]
    assert (
        listed["failure_ts"] >= listed["org.halyard.owed_since_ts"] and listed["org.halyard.cause"]
    )
    home.link.is_cut = False
    home.api("POST", "/federation/destinations/away.test/reset_connection", {})
    eventually("it is well again", lambda: is_now("ok"))
    assert home.api("GET", "/federation/destinations/away.test")["retry_last_ts"] == 0


def test_the_page_opens_with_a_verdict_on_disks_backups_and_media(
    home: Home, tmp_path: Path
) -> None:
    home.admin("status", "--wait", "90")
    eventually("all is well", lambda: home.page().startswith("Everything is in order"))
    assert "knows of no backup" in home.page() and re.search(
        r"node-1 +[\d.]+ .iB +[\d.]+ .iB", home.page()
    )
    home.admin("backup", tmp_path / "backup")
    assert re.search(r"The last backup was made \d+ s ago", home.page())

    gus = home.register("gus")
    upload(gus)
    home.media.rename(tmp_path / "unmounted")
    head = {"Authorization": f"Bearer {gus.token}"}
    assert (
        POOL.request("POST", f"{home.url}/_matrix/media/v3/upload", body=b"a", headers=head).status
        == 503
    )
    for verdict in home.page(), home.admin("status"):
        assert "Not in order" in verdict and "for media fails on node-0" in verdict
    (tmp_path / "unmounted").rename(home.media)
    eventually("it is mended", lambda: "for media fails" not in home.page())


def test_requests_are_timed_and_accounts_counted(home: Home) -> None:
    count = lambda: [int(it.split()[-1]) for it in home.admin("accounts", "count").splitlines()]
    before, hal, out = count(), home.register("hal"), home.register("out")
    out.call("POST", "/logout", {})
    assert [now - then for now, then in zip(count(), before, strict=True)] == [2, 1, 1]
    say(hal, hal.create_room(encrypted=False), "hello")
    hal.call("GET", "/sync")
    timed = " ".join(
        re.findall(r"^halyard_request_seconds_count.*", home.nodes[0].metrics(), re.MULTILINE)
    )
    assert "/createRoom" in timed and "/send/" in timed and "/sync" not in timed
