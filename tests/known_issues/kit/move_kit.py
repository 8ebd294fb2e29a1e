"""A Synapse on SQLite that contacts nobody, and the Halyard that takes its place."""

import json
import os
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Callable
from contextlib import ExitStack
from hashlib import sha1
from hmac import new as hmac
from pathlib import Path
from typing import Any

from rigs.launch import next_address

NAME, PASSWORD, SECRET = "move.test", "a long password", "for tests only"
CONTROL = "--control" in sys.argv
SYNAPSE_PORT, HALYARD_PORT, MOCK_PORT = (int(next_address().split(":")[1]) for _ in range(3))
FREE = {"per_second": 1e6, "burst_count": 1000000}


class Stay(urllib.request.HTTPRedirectHandler):
    def redirect_request(self, *_: Any) -> None:
        return None


OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}), Stay)


def fetch(method: str, url: str, data: bytes | None = None, headers: dict[str, Any] | None = None) -> Any:
    if headers is None:
        headers = {}
    try:
        return OPENER.open(urllib.request.Request(url, data, headers, method=method), timeout=30)
    except urllib.error.HTTPError as refusal:
        return refusal


class Move:
    """Requests go to Synapse, and after `finish` to Halyard."""

    def __init__(self, stack: Any) -> None:
        self.stack, self.port = stack, SYNAPSE_PORT
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="move-")))
        self.config, self.data = self.folder / "homeserver.yaml", self.folder / "halyard"
        env = {k: v for k, v in os.environ.items() if k != "PYTHONPATH" and "proxy" not in k.lower()}
        log = stack.enter_context((self.folder / "log").open("w"))
        self.how = {"stdout": log, "stderr": log, "cwd": self.folder, "env": env}

    def spawn(self, command: Any, port: int) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(command, **self.how)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        for _ in range(600):
            assert process.poll() is None, (self.folder / "log").read_text()[-2000:]
            try:
                if fetch("GET", f"http://127.0.0.1:{port}/_matrix/client/versions").status == 200:
                    return process
            except OSError:
                pass
            time.sleep(0.1)
        raise AssertionError("a server did not start")

    def start(self, flags: str = (), **more: Any) -> None:
        resources = [{"names": ["client"], "compress": False}]
        settings = {
            "server_name": NAME,
            "listeners": [{"port": SYNAPSE_PORT, "bind_addresses": ["127.0.0.1"], "type": "http", "resources": resources}],
            "database": {"name": "sqlite3", "args": {"database": str(self.folder / "synapse.db")}},
            "signing_key": "ed25519 a_1 " + "A" * 43,
            "media_store_path": str(self.folder / "media"),
            "macaroon_secret_key": SECRET,
            "registration_shared_secret": SECRET,
            "report_stats": False,
            "trusted_key_servers": [],
            "federation_domain_whitelist": [],
            "bcrypt_rounds": 4,
            "presence": {"enabled": False},
            "caches": {"sync_response_cache_duration": 0},
            "rc_login": dict.fromkeys(["address", "account", "failed_attempts"], FREE),
            "rc_joins": dict.fromkeys(["local", "remote"], FREE),
            "rc_invites": dict.fromkeys(["per_room", "per_user", "per_issuer"], FREE),
        } | dict.fromkeys(["rc_message", "rc_registration", "rc_room_creation", "rc_joins_per_room"], FREE)
        self.config.write_text(json.dumps(settings | more))
        self.start_synapse()
        self.start_halyard(*flags)

    def start_halyard(self, *flags: str) -> None:
        where = ["--data", self.data, "--server-name", NAME, "--listen", f"127.0.0.1:{HALYARD_PORT}"]
        self.halyard = self.spawn([os.environ["HALYARD"], "serve", *where, *flags], HALYARD_PORT)

    def start_synapse(self) -> None:
        self.synapse = self.spawn([sys.executable, "-m", "synapse.app.homeserver", "-c", self.config], SYNAPSE_PORT)

    def stop_synapse(self) -> None:
        self.synapse.terminate()
        self.synapse.wait()

    def admin(self, *words: Any) -> tuple[int, str]:
        ran = subprocess.run([os.environ["HALYARD"], "admin", "--dir", self.data, *words], check=False, capture_output=True, text=True)
        return ran.returncode, ran.stdout + ran.stderr

    def copy(self, *flags: str, code: int = 0) -> str:
        got, said = self.admin("import-synapse", self.config, *flags)
        assert code is None or got == code, said
        return said

    def finish(self) -> str:
        self.stop_synapse()
        said = self.copy("--last")
        assert "The move has ended" in said, said
        self.port = HALYARD_PORT
        return said

    def ask(self, user: dict[str, Any] | None, method: str, path: str, body: Any = None) -> tuple[int, Any]:
        path = path if path.startswith("/_") else "/_matrix/client/v3" + path
        headers = {"Authorization": "Bearer " + user["access_token"]} if user else {}
        data = body if isinstance(body, bytes) else None if method == "GET" else json.dumps(body or {}).encode()
        url = f"http://127.0.0.1:{self.port}" + urllib.parse.quote(path, "/?&=")
        answer = fetch(method, url, data, headers | {"Content-Type": "application/json"})
        text = answer.read()
        return answer.status, json.loads(text) if text[:1] in (b"{", b"[") else text

    def do(self, user: dict[str, Any] | None, method: str, path: str, body: Any = None) -> Any:
        status, answer = self.ask(user, method, path, body)
        assert status in (200, 201), (method, path, status, answer)
        return answer

    def register(self, name: str, admin: bool = False, password: str = PASSWORD) -> Any:
        nonce = self.do(None, "GET", "/_synapse/admin/v1/register")["nonce"]
        signed = "\0".join([nonce, name, password, "admin" if admin else "notadmin"])
        mac = hmac(SECRET.encode(), signed.encode(), sha1).hexdigest()
        body = {"nonce": nonce, "username": name, "password": password, "admin": admin, "mac": mac}
        return self.do(None, "POST", "/_synapse/admin/v1/register", body)

    def login(self, name: str, password: str = PASSWORD, **more: Any) -> tuple[int, Any]:
        who = {"type": "m.id.user", "user": name}
        return self.ask(None, "POST", "/login", {"type": "m.login.password", "identifier": who, "password": password} | more)

    def admits(self, name: str, token: str) -> bool:
        """Whether the registration token makes an account."""
        wish = {"username": name, "password": PASSWORD}
        status, answer = self.ask(None, "POST", "/register", wish)
        for stage in {"type": "m.login.registration_token", "token": token}, {"type": "m.login.dummy"}:
            if status == 401:
                status, answer = self.ask(None, "POST", "/register", wish | {"auth": stage | {"session": answer.get("session")}})
        return status == 200

    def room(self, user: dict[str, Any] | None, **body: Any) -> str:
        return self.do(user, "POST", "/createRoom", {"preset": "public_chat"} | body)["room_id"]

    def say(self, user: dict[str, Any] | None, room: str, text: str) -> str:
        path = f"/rooms/{room}/send/m.room.message/{uuid.uuid4()}"
        return self.do(user, "PUT", path, {"msgtype": "m.text", "body": text})["event_id"]

    def history(self, user: dict[str, Any] | None, room: str) -> list[dict[str, Any]]:
        events, start = [], ""
        while True:
            page = self.ask(user, "GET", f"/rooms/{room}/messages?dir=b&limit=100{start}")[1]
            events += page.get("chunk", [])
            if "end" not in page:
                return events[::-1]
            start = "&from=" + page["end"]

    def texts(self, user: dict[str, Any] | None, room: str) -> list[str]:
        return [it["content"]["body"] for it in self.history(user, room) if "body" in it["content"]]


def judge(play: Callable[..., Any]) -> None:
    """`play` returns what is wrong, if anything."""
    try:
        with ExitStack() as stack:
            wrong = play(Move(stack))
    except Exception:
        traceback.print_exc()
        print("CANNOT TELL")
        sys.exit(2)
    print(f"BUG: {wrong}" if wrong else "HOLDS")
    sys.exit(1 if wrong else 0)
