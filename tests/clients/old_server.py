"""A Synapse that has been lived in, its peer, and the Halyard that takes its place."""

import json
import re
import subprocess
import time
import uuid
from contextlib import ExitStack, closing
from functools import partial
from importlib import import_module
from pathlib import Path
from types import SimpleNamespace

from signedjson.key import SigningKey, encode_verify_key_base64, generate_signing_key
from signedjson.sign import sign_json

from rigs.links import Link
from rigs.synapse import Authority, start_postgres, start_synapse
from servers import HERE, PASSWORD, POOL, Gateway, Halyard, User, escaped, eventually

VERSIONS = ["1", "5", "6", "9", "12"]
PICTURE = bytes(range(256)) * 300


class Synapse(Halyard):
    """It is named after the TLS proxy in front of it, and has a plain one for clients."""

    def __init__(self, authority: Authority) -> None:
        super().__init__(None)
        self.authority = authority
        self.for_servers = Link.in_background(self.port.number, authority.tls)
        self.for_clients = Link.in_background(self.port.number)
        self.name, self.url = self.for_servers.address, self.for_clients.url

    def run(self, directory: Path, peers: list[str], database: str, **settings: object) -> None:
        self.home, self.config = directory, directory / "homeserver.yaml"
        sqlite = {"name": "sqlite3", "args": {"database": str(directory / "synapse.db")}}
        self.database = start_postgres(self.running) if database == "postgres" else sqlite
        where = {"name": self.name, "port": self.port, "directory": directory}
        how = {"peers": peers, "authority": self.authority, "database": self.database}
        # Registration tokens then work, and none is needed.
        how |= {"enable_registration_token_3pid_bypass": True}
        self.launch = partial(start_synapse, self.running, **where, **how, **settings)
        self.process = self.launch()

    def sql(self, statement: str, *values: object) -> list:
        """The first column of its rows."""
        connect = import_module(self.database["name"]).connect
        with closing(connect(**self.database["args"])) as connection, connection:
            (cursor := connection.cursor()).execute(statement, values)
            return [row[0] for row in cursor] if cursor.description else []

    def start_successor(self, directory: Path, peers: dict[str, str], *options: str) -> None:
        self.successor = Halyard(self.name)
        self.running.callback(self.successor.stop)
        self.successor.start(directory, peers, f"--federation-ca={self.authority.file}", *options)

    def import_command(self, *options: str | Path) -> list[str | Path]:
        admin = [self.binary, "admin", "--dir", self.successor.directory]
        return [*admin, "import-synapse", self.config, *options]

    def copy(self, *options: str | Path, succeeds: bool = True) -> str:
        run = subprocess.run(
            self.import_command(*options), check=False, capture_output=True, text=True
        )
        print(said := run.stdout + run.stderr)
        assert (run.returncode == 0) == succeeds
        return said

    def follow_guide(self, step: int) -> str:
        """Types that one of the guide's import commands, with our two paths."""
        guide = (HERE.parents[1] / "docs/from-synapse.md").read_text()
        words = re.findall(r"^ +(halyard admin .*)", guide, re.MULTILINE)[step].split()
        ours = {
            "halyard": self.binary,
            "~/halyard": self.successor.directory,
            "homeserver.yaml": self.config,
        }
        return subprocess.check_output([ours.get(word, word) for word in words], text=True)

    def shut_down(self) -> None:
        for link in self.for_clients, self.for_servers:
            link.cut_from_outside()
        self.process.terminate()
        self.process.wait()
        POOL.clear()

    def hand_over(self) -> None:
        for link in self.for_clients, self.for_servers:
            link.target, link.is_cut = self.successor.port.number, False

    def hand_back(self) -> None:
        keys = self.exchange("GET", "/_matrix/key/v2/server", None, None).json()["verify_keys"]
        self.successor.stop()
        expiry = {"expired_ts": time.time_ns() // 1_000_000}
        self.start_again(old_signing_keys={name: key | expiry for name, key in keys.items()})

    def start_again(self, **settings: object) -> None:
        self.process = self.launch(**settings)
        for link in self.for_clients, self.for_servers:
            link.target, link.is_cut = self.port.number, False
        POOL.clear()


def attempt(user: User, method: str, path: str, body: dict | None = None) -> dict:
    """The answer, whatever its status."""
    url = user.server.url + escaped(f"/_matrix/client/v3{path}")
    return POOL.request(
        method, url, headers={"Authorization": f"Bearer {user.token}"}, json=body
    ).json()


def log_in_again(user: User) -> dict:
    who = {"type": "m.id.user", "user": user.id}
    return attempt(
        user,
        "POST",
        "/login",
        {"type": "m.login.password", "identifier": who, "password": PASSWORD},
    )


def say(user: User, room: str, body: str, **content: object) -> str:
    path = f"/rooms/{room}/send/m.room.message/{uuid.uuid4()}"
    return user.call("PUT", path, {"msgtype": "m.text", "body": body, **content})["event_id"]


def act(user: User, how: str, room: str, on: User | None = None) -> None:
    user.call("POST", f"/rooms/{room}/{how}", {"user_id": on.id} if on else {})


def join(user: User, room: str, via: Halyard) -> None:
    user.call("POST", f"/join/{room}?server_name={via.name}", {})
    # This waits until Synapse has the whole state.
    user.call("GET", f"/rooms/{room}/members")


def arrives(user: User, room: str, event: str) -> None:
    path = f"/rooms/{room}/event/{event}"
    eventually(f"{user.id} has {event}", lambda: "event_id" in attempt(user, "GET", path))


def history(user: User, room: str, start: str = "") -> list[tuple[str, dict]]:
    """Newest first. It is empty for a user who is refused."""
    events, start = [], start and f"&from={start}"
    while True:
        page = attempt(user, "GET", f"/rooms/{room}/messages?dir=b&limit=50{start}")
        events += [(event["event_id"], event["content"]) for event in page.get("chunk", [])]
        if "end" not in page:
            return events
        start = f"&from={page['end']}"


def view_of(user: User, scene: SimpleNamespace) -> dict[str, object]:
    """All that a user can ask, without what two servers may rightly say differently."""
    sync = user.call("GET", "/sync")
    by_type = lambda part: {it["type"]: it["content"] for it in part.get("events", [])}
    rooms = sync.get("rooms", {})
    joined = rooms.get("join", {}).items()
    keys = user.call("POST", "/keys/query", {"device_keys": {it.id: [] for it in scene.people}})
    rules = user.call("GET", "/pushrules/")["global"]
    untagged = {"m.tag": {"tags": {}}}
    view = {
        "joined": sorted(user.call("GET", "/joined_rooms")["joined_rooms"]),
        "invited": {
            room: by_type(it["invite_state"]).get("m.room.name")
            for room, it in rooms.get("invite", {}).items()
        },
        "data": by_type(sync["account_data"]) | {"m.push_rules": None},
        "data of rooms": {
            room: untagged | by_type(it.get("account_data", {})) for room, it in joined
        },
        "unread": {
            room: it["unread_notifications"] for room, it in joined if room in scene.counted
        },
        "receipts": {
            room: by_type(it.get("ephemeral", {})).get("m.receipt") for room, it in joined
        },
        "own rules": [it for kind in sorted(rules) for it in rules[kind] if not it["default"]],
        "devices": {
            it["device_id"]: it.get("display_name") or ""
            for it in user.call("GET", "/devices")["devices"]
        },
        "device keys": {
            (owner, device): it | {"unsigned": None}
            for owner, devices in keys["device_keys"].items()
            for device, it in devices.items()
        },
        "signing keys": [
            keys.get(f"{it}_keys", {}) for it in ["master", "self_signing", "user_signing"]
        ],
        "backup": attempt(user, "GET", "/room_keys/version") | {"error": None},
        "backed up": attempt(user, "GET", "/room_keys/keys?version=1").get("rooms"),
        "profile": user.call("GET", f"/profile/{user.id}"),
        "pushers": [(it["pushkey"], it["data"]) for it in user.call("GET", "/pushers")["pushers"]],
        "directory": [it["room_id"] for it in user.call("GET", "/publicRooms")["chunk"]],
    }
    for name, room in scene.rooms.items():
        view[f"history of {name}"] = history(user, room)
        state = attempt(user, "GET", f"/rooms/{room}/state")
        state = {} if "errcode" in state else {it["event_id"] for it in state}
        view[f"state of {name}"] = state
    return view


def first_days(home: Synapse, away: Synapse) -> SimpleNamespace:
    """What happens before the first pass."""
    ann, bob, cara, dave, erased = map(home.register, ["ann", "bob", "cara", "dave", "eve"])
    far = away.register("far")
    rooms = {}
    scene = SimpleNamespace(home=home, away=away, rooms=rooms, people=[ann, bob, cara, dave])
    vars(scene).update(ann=ann, bob=bob, cara=cara, dave=dave, erased=erased, far=far)

    scene.regretted = {}
    for version in VERSIONS:
        room = rooms[version] = ann.create_room(False, room_version=version)
        act(bob, "join", room)
        join(far, room, home)
        arrives(ann, room, say(far, room, "from afar"))
        ann.call("PUT", f"/rooms/{room}/redact/{say(bob, room, 'rude')}/1", {"reason": "rude"})
        scene.regretted[room] = say(bob, room, "regretted later")

    for visibility in "world_readable", "shared", "invited", "joined":
        room = rooms[visibility] = ann.create_room(False)
        ann.set_state(room, "m.room.history_visibility", {"history_visibility": visibility})
        act(erased, "join", room)
        for user, how, on in [
            (ann, "invite", bob),
            (bob, "join", None),
            (cara, "join", None),
            (bob, "leave", None),
            (ann, "kick", cara),
            (bob, "join", None),
        ]:
            say(ann, room, f"before a {how}")
            say(erased, room, "to be erased")
            act(user, how, room, on)
    # Synapse shows a former member less of such a room than it shows a stranger.
    act(cara, "join", rooms["world_readable"])
    auth = {"type": "m.login.password", "user": erased.id, "password": PASSWORD}
    erased.call("POST", "/account/deactivate", {"erase": True, "auth": auth})

    for name in "paged at once", "paged later", "never paged":
        room = rooms[name] = far.create_room(False, name=name)
        for nth in range(5):
            say(far, room, f"before we came {nth}")
            far.set_state(room, "m.room.topic", {"topic": str(nth)})
        join(ann, room, away)
        say(ann, room, "here we are")
    history(ann, rooms["paged at once"])
    room = scene.never_paged = rooms.pop("never paged")
    act(ann, "leave", room)
    eventually("Ann has left", lambda: ann.id not in far.members(scene.never_paged))
    say(far, room, "while we were away")
    join(ann, room, away)
    for name in "invite", "declined invite", "invite taken later":
        rooms[name] = far.create_room(False, name=name, preset="private_chat", invite=[cara.id])
    act(cara, "leave", rooms["declined invite"])
    room = rooms["left by all"] = far.create_room(False)
    join(cara, room, away)
    history(cara, room)
    say(cara, room, "goodbye")
    act(cara, "leave", room)

    room = rooms["lobby"] = ann.create_room(False, room_alias_name="lobby", visibility="public")
    scene.counted = [room]
    # Synapse writes a whole state after a hundred changes.
    for nth in range(105):
        ann.call("PUT", f"/rooms/{room}/state/org.example.board/{nth % 50}", {"nth": nth})
    bob.call("PUT", f"/profile/{bob.id}/m.tz", {"m.tz": "Europe/Oslo"})
    loud = ["notify", {"set_tweak": "highlight"}]
    bob.call("PUT", "/pushrules/global/content/cake", {"pattern": "cake", "actions": loud})
    bob.call("PUT", "/pushrules/global/content/tea", {"pattern": "tea", "actions": loud})
    bob.call("PUT", "/pushrules/global/content/tea/enabled", {"enabled": False})
    dave.call("PUT", f"/pushrules/global/room/{room}", {"actions": []})
    for user in bob, cara, dave:
        act(user, "join", room)
    read = say(ann, room, "read")
    bob.call("POST", f"/rooms/{room}/read_markers", {"m.read": read, "m.fully_read": read})
    for body in "cake", "tea":
        scene.last_in_lobby = say(ann, room, body)

    ann.call("PUT", f"/user/{ann.id}/account_data/org.example", {"colour": "red"})
    for room in rooms["1"], rooms["5"]:
        ann.call("PUT", f"/user/{ann.id}/rooms/{room}/tags/m.favourite", {"order": 0.5})
    scene.files = [upload(ann)]
    scene.ended = User(home, ann.id, log_in_again(ann)["access_token"])
    keys = {f"signed_curve25519:{name}": {"key": name, "signatures": {}} for name in "ABC"}
    fallback = {"signed_curve25519:F": {"key": "F", "fallback": True, "signatures": {}}}
    cara.call("POST", "/keys/upload", {"one_time_keys": keys, "fallback_keys": fallback})
    write_to(ann, dave, "taken before the move")
    (_, anns), (bobs_master, _) = cross_sign(ann), cross_sign(bob)
    [public] = bobs_master["keys"].values()
    signed = {bob.id: {public: sign_json(bobs_master, ann.id, anns)}}
    assert not ann.call("POST", "/keys/signatures/upload", signed)["failures"]
    return scene


def last_days(scene: SimpleNamespace) -> None:
    """What happens between the first pass and the last."""
    ann, bob, cara, dave, far, rooms = *scene.people[:4], scene.far, scene.rooms
    room = rooms["slept in"] = ann.create_room(True)
    rooms["slept through a kick"] = ann.create_room(False)
    for user, name in (dave, "slept in"), (cara, "slept in"), (dave, "slept through a kick"):
        act(user, "join", rooms[name])
    lazy = {"room": {"state": {"lazy_load_members": True}, "timeline": {"limit": 2}}}
    scene.filter = dave.call("POST", f"/user/{dave.id}/filter", lazy)["filter_id"]
    scene.slept = dave.call("GET", f"/sync?filter={scene.filter}")
    dave.call("GET", f"/sync?since={scene.slept['next_batch']}")
    scene.pos = slide(dave)["pos"]
    act(cara, "leave", room)
    act(cara, "forget", room)
    act(ann, "kick", rooms["slept through a kick"], dave)
    write_to(ann, dave, "a room key")
    for nth in range(3):
        say(ann, room, f"over the departure {nth}")

    for room, event in scene.regretted.items():
        bob.call("PUT", f"/rooms/{room}/redact/{event}/1", {})
    history(ann, rooms["paged later"])
    join(cara, rooms["invite taken later"], scene.away)
    history(cara, rooms["invite taken later"])
    act(dave, "join", rooms["shared"])
    say(ann, rooms["lobby"], "you there", **{"m.mentions": {"user_ids": [cara.id]}})
    cara.call("POST", f"/rooms/{rooms['lobby']}/receipt/m.read.private/{scene.last_in_lobby}", {})
    ann.call("PUT", f"/user/{ann.id}/account_data/org.example", {"colour": "blue"})
    ann.call("DELETE", f"/user/{ann.id}/rooms/{rooms['5']}/tags/m.favourite")
    scene.files.append(upload(ann))
    scene.ended.call("POST", "/logout", {})
    scene.claimed = claim(ann, cara)

    # Two sides, of which neither cites the other.
    for version in VERSIONS:
        arrives(far, rooms[version], say(ann, rooms[version], "before the split"))
    links = scene.home.for_servers, scene.away.for_servers
    for link in links:
        link.holds = b"PUT /_matrix/federation/v1/send/"
    sides = []
    for room in map(rooms.get, VERSIONS):
        sides.append((far, room, ann.set_state(room, "m.room.topic", {"topic": "ours"})))
        renamed = {"membership": "join", "displayname": "Afar"}
        answer = far.call("PUT", f"/rooms/{room}/state/m.room.member/{far.id}", renamed)
        sides.append((ann, room, answer["event_id"]))
    for link in links:
        link.holds = None
    for side in sides:
        arrives(*side)

    names = dict.fromkeys(
        ["app_id", "app_display_name", "device_display_name", "lang", "pushkey"], "x"
    )
    bob.call("POST", "/pushers/set", {"kind": "http", "data": {"url": Gateway.URL}, **names})


def cross_sign(user: User) -> tuple[dict, SigningKey]:
    """Returns the public master key, and the secret one with which the user signs others."""
    body, secrets = {}, []
    for usage in "master", "self_signing", "user_signing":
        secrets.append(secret := generate_signing_key(""))
        secret.version = public = encode_verify_key_base64(secret.verify_key)
        key = {"user_id": user.id, "usage": [usage], "keys": {f"ed25519:{public}": public}}
        body[f"{usage}_key"] = sign_json(key, user.id, secrets[0])
    user.call("POST", "/keys/device_signing/upload", body)
    return body["master_key"], secret


def upload(user: User) -> str:
    path = "/_matrix/media/v3/upload?filename=a.bin"
    return user.server.exchange("POST", path, PICTURE, f"Bearer {user.token}").json()["content_uri"]


def write_to(sender: User, user: User, text: str) -> None:
    messages = {user.id: {"*": {"text": text}}}
    sender.call("PUT", f"/sendToDevice/org.example/{uuid.uuid4()}", {"messages": messages})


def claim(user: User, owner: User) -> str:
    device = owner.call("GET", "/account/whoami")["device_id"]
    wanted = {"one_time_keys": {owner.id: {device: "signed_curve25519"}}}
    [key] = user.call("POST", "/keys/claim", wanted)["one_time_keys"][owner.id][device].values()
    return key["key"]


def slide(user: User, query: str = "") -> dict:
    wanted = {
        "ranges": [[0, 50]],
        "timeline_limit": 1,
        "required_state": [["m.room.member", "$ME"]],
    }
    path = f"/unstable/org.matrix.simplified_msc3575/sync?{query}"
    return json.loads(user.server.request("POST", path, {"lists": {"all": wanted}}, user.token))


def start_all(
    running: ExitStack, directory: Path, database: str
) -> tuple[Synapse, Synapse, Gateway]:
    authority, gateway = Authority(directory), Gateway()
    home, away = Synapse(authority), Synapse(authority)
    for name in "home", "away", "halyard":
        (directory / name).mkdir()
    running.callback(home.stop)
    running.callback(away.stop)
    settings = {
        "room_list_publication_rules": [{"action": "allow"}],
        "password_config": {"pepper": "hot"},
    }
    home.run(directory / "home", [away.name], database, **settings)
    away.run(directory / "away", [home.name], "sqlite")
    small = ["--log=1", "--store=1", "--sync=1"] if database == "sqlite" else []
    peers = {away.name: f"https://{away.name}"} | gateway.peer
    home.start_successor(directory / "halyard", peers, *small)
    return home, away, gateway
