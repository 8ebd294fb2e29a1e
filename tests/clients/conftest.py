"""Starts the servers once, and real clients for each test."""

import sys
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from types import SimpleNamespace

import pytest

from rigs.links import Link
from servers import HERE, PASSWORD, SLIDING, TARGET, Gateway, Halyard, Program, eventually, peers_of

NODE = HERE / "node_modules/.bin/node"
MATRIX_SDK = TARGET / "matrix-sdk/debug/matrix-sdk-driver"


def pytest_addoption(parser):
    extras = ["matrix-sdk", "hydrogen", "status-page"]
    parser.addoption("--with", dest="extras", action="append", default=[], choices=extras)
    parser.addoption("--spec", type=Path, help="a checkout of matrix-org/matrix-spec")


def pytest_generate_tests(metafunc):
    if "library" in metafunc.fixturenames:
        classic = [name for name in metafunc.config.option.extras if name == "matrix-sdk"]
        metafunc.parametrize("library", ["matrix-nio", "matrix-js-sdk", SLIDING, *classic])


def pytest_ignore_collect(collection_path, config):
    if collection_path.name == "test_hydrogen.py":
        return "hydrogen" not in config.option.extras
    if collection_path.name == "test_status_page.py":
        return "status-page" not in config.option.extras


def driver(library):
    """The command that runs one device of `library`."""
    return {
        "matrix-nio": [sys.executable, HERE / "drivers/matrix_nio.py"],
        "matrix-js-sdk": [NODE, HERE / "drivers/matrix-js-sdk.js"],
        "matrix-sdk": [MATRIX_SDK, "classic"],
        SLIDING: [MATRIX_SDK, "sliding"],
        "matrix-sdk-patient": [MATRIX_SDK, "patient"],
        "matrix-sdk-patient-sliding": [MATRIX_SDK, "patient-sliding"],
        "matrix-sdk-window": [MATRIX_SDK, "window"],
        "hydrogen": [NODE, HERE / "drivers/hydrogen/driver.js"],
    }[library]


class Device(Program):
    """A real client, logged in by password and running its library's own sync loop."""

    def __init__(self, library, user, directory):
        super().__init__(*driver(library), user.server.url, user.id, PASSWORD, directory)
        self.user = user

    def with_keys(self) -> "Device":
        user = self.user
        query = {"device_keys": {user.id: []}}
        listed = lambda: user.call("POST", "/keys/query", query)["device_keys"][user.id]
        eventually("it has uploaded its keys", lambda: self.greeting["device"] in listed())
        return self

    def send(self, room, body):
        return self.ask("send", room=room, body=body)

    def join(self, room):
        self.ask("join", room=room)
        self.sees(room, self.user.id)

    def sees(self, room, user_id, joined=True):
        what = f"{self.user.id} sees {user_id} {'in' if joined else 'out of'} the room"
        eventually(what, lambda: (user_id in self.ask("members", room=room)) == joined)

    def reads(self, room, body):
        what = f"{self.user.id} can read {body!r}"
        eventually(what, lambda: body in self.ask("messages", room=room))


@pytest.fixture(scope="session")
def world(tmp_path_factory):
    """`home` is the cluster under test, `away` a second one, and `remote` a scripted server."""
    home, away = Halyard("home.test"), Halyard("away.test")
    to_home, to_away = (Link.in_background(server.port.number) for server in (home, away))

    @contextmanager
    def split():
        """Neither cluster hears of the other's events, so whatever both do forks the room.

        Gives a test of whether `away` has a transaction under way, behind which the rest gather.
        """
        began = time.monotonic()
        to_home.holds = to_away.holds = b"PUT /_matrix/federation/v1/send/"
        try:
            yield lambda: to_home.last_held > began
        finally:
            to_home.holds = to_away.holds = None

    with ExitStack() as running:
        remote = Program(TARGET / "debug/examples/remotes", "remote.test")
        running.callback(remote.stop)
        running.callback(home.stop)
        gateway = Gateway()
        peers = peers_of(remote)
        home.start(tmp_path_factory.mktemp("home"), peers | gateway.peer | {away.name: to_away.url})
        running.callback(away.stop)
        small = ["--log=1", "--store=1", "--sync=1"]
        away.start(tmp_path_factory.mktemp("away"), {home.name: to_home.url}, *small)
        remote.ask("connect", server_name=home.name, url=home.url)
        yield SimpleNamespace(home=home, away=away, remote=remote, gateway=gateway, split=split)


@pytest.fixture
def log_in(tmp_path_factory):
    with ExitStack() as running:

        def start(library, user):
            device = Device(library, user, tmp_path_factory.mktemp("device"))
            running.callback(device.stop)
            return device.with_keys()

        yield start
