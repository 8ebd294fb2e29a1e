"""The homeservers of a test: Halyard clusters, and a scripted remote."""

import json
import os
import subprocess
import threading
import time
import urllib.parse
import uuid
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import urllib3

from rigs.launch import Port, start_whole

HERE = Path(__file__).parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", HERE.parents[1] / "target"))
PASSWORD = "correct horse battery staple"
PATIENCE_S = 90
SLIDING = "matrix-sdk-sliding"
POOL = urllib3.PoolManager(maxsize=64, retries=False, timeout=PATIENCE_S)
# A server that is starved for a moment answers 503, with a time after which to ask again.
AFTER_503 = urllib3.Retry(
    PATIENCE_S, connect=0, read=0, other=0, allowed_methods=None, status_forcelist=[503]
)


def eventually(what, probe):
    """Returns the first true value of `probe`."""
    deadline = time.monotonic() + PATIENCE_S
    while not (value := probe()):
        assert time.monotonic() < deadline, f"still waiting until {what}"
        time.sleep(0.1)
    return value


def escaped(path: str) -> str:
    return urllib.parse.quote(path, safe="/?=&")


class Program:
    """A child process that greets with one line of JSON, then answers one line with one line."""

    def __init__(self, *command):
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.process = subprocess.Popen(command, text=True, **pipes)
        self.greeting = self._read()

    def _read(self):
        watchdog = threading.Timer(PATIENCE_S, self.process.kill)
        watchdog.start()
        line = self.process.stdout.readline()
        watchdog.cancel()
        assert line, f"{self.process.args} exited or hung"
        return json.loads(line)

    def ask(self, op, **fields):
        print(json.dumps({"op": op, **fields}), file=self.process.stdin, flush=True)
        answer = self._read()
        assert "ok" in answer, f"{op}: {answer}"
        return answer["ok"]

    def stop(self):
        self.process.kill()
        self.process.wait()


def peers_of(remote: Program) -> dict[str, str]:
    """The name and URL of each server that a scripted remote plays."""
    return dict(peer.split("=", 1) for peer in remote.greeting["peers"])


class Halyard:
    """A `halyard cluster up` on loopback."""

    def __init__(self, name, profile="debug"):
        self.name, self.binary = name, TARGET / profile / "halyard"
        self.port, self.running = Port(), ExitStack()
        self.address, self.url = self.port.address, self.port.url

    def start(self, directory: Path, peers: dict[str, str], *options: str, **keys: str) -> None:
        """Each of `keys` overrides one under `[clients]`."""
        self.directory = directory / "data"
        where = {"name": self.name, "port": self.port, "data": self.directory}
        where |= {f"HALYARD__CLIENTS__{key.upper()}": value for key, value in keys.items()}
        start_whole(self.running, self.binary, "cluster", **where, peers=peers, options=options)

    def nodes(self, role: str) -> list[dict]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if role in node["roles"]]

    def stop(self) -> None:
        self.running.close()

    def admin(self, *words: str) -> str:
        command = [self.binary, "admin", "--dir", self.directory, *words]
        return subprocess.check_output(command, text=True)

    def request(self, method, path, body=None, token=None):
        """Returns the bytes of a successful response. `path` starts after `/_matrix/client`."""
        return self.exchange(
            method, f"/_matrix/client{path}", body, token and f"Bearer {token}"
        ).data

    def exchange(
        self, method: str, path: str, body: dict | bytes | None, authorization: str | None
    ) -> urllib3.BaseHTTPResponse:
        """A successful response, asked for as through a proxy at the server's name."""
        url = self.url + escaped(path)
        headers = {"Host": self.name} | ({"Authorization": authorization} if authorization else {})
        content = {"body" if isinstance(body, bytes) else "json": body}
        response = POOL.request(method, url, headers=headers, retries=AFTER_503, **content)
        assert response.status == 200, f"{method} {path}: {response.status} {response.data}"
        return response

    def call(self, method, path, body=None, token=None):
        return json.loads(self.request(method, f"/v3{path}", body, token))

    def register(self, name):
        username = f"{name}.{uuid.uuid4().hex[:6]}"
        body = {"username": username, "password": PASSWORD, "auth": {"type": "m.login.dummy"}}
        answer = self.call("POST", "/register", body)
        user = User(self, answer["user_id"], answer["access_token"])
        user.call("PUT", f"/profile/{user.id}/displayname", {"displayname": name.title()})
        return user


class User:
    """An account, with a keyless device through which a test sets the scene."""

    def __init__(self, server, user_id, token):
        self.server, self.id, self.token = server, user_id, token

    def call(self, method, path, body=None):
        return self.server.call(method, path, body, self.token)

    def create_room(self, encrypted, **fields):
        algorithm = {"algorithm": "m.megolm.v1.aes-sha2"}
        state = [{"type": "m.room.encryption", "content": algorithm}] if encrypted else []
        body = {"preset": "public_chat", "initial_state": state, **fields}
        return self.call("POST", "/createRoom", body)["room_id"]

    def state(self, room, kind):
        return self.call("GET", f"/rooms/{room}/state/{kind}/")

    def set_state(self, room, kind, content):
        return self.call("PUT", f"/rooms/{room}/state/{kind}/", content)["event_id"]

    def set_power(self, room, user_id, level):
        levels = self.state(room, "m.room.power_levels")
        levels.setdefault("users", {})[user_id] = level
        return self.set_state(room, "m.room.power_levels", levels)

    def power(self, room):
        return self.state(room, "m.room.power_levels")["users"].get(self.id)

    def members(self, room):
        return self.call("GET", f"/rooms/{room}/joined_members")["joined"]


class Gateway(ThreadingHTTPServer):
    """A push gateway, which keeps the requests that it takes."""

    URL = "https://push.test/_matrix/push/v1/notify"

    def __init__(self) -> None:
        self.taken = taken = []

        class Take(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                taken.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(200)
                self.end_headers()
                self.wfile.write(b'{"rejected": []}')

        super().__init__(("127.0.0.1", 0), Take)
        self.peer = {"push.test": f"http://127.0.0.1:{self.server_port}"}
        threading.Thread(target=self.serve_forever, daemon=True).start()
