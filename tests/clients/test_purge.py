"""Clients go on through a purge, whether they were awake for it or not."""

import signal
import subprocess
from collections.abc import Callable
from types import SimpleNamespace

from conftest import Device
from servers import SLIDING, Halyard, User, eventually

LogIn = Callable[[str, User], Device]


def purge(server: Halyard, *words: str) -> None:
    command = [server.binary, "admin", "--dir", server.directory, "rooms", *words, "--for-good"]
    subprocess.run(command, check=True)


def test_clients_chat_on_after_history_is_purged_and_leave_a_purged_room(
    world: SimpleNamespace, log_in: LogIn, library: str
) -> None:
    ann, bob = (log_in(library, world.home.register(name)) for name in ("ann", "bob"))
    room, lobby = (ann.user.create_room(encrypted=True) for _ in range(2))
    for each in room, lobby:
        bob.join(each)
        ann.sees(each, bob.user.id)
    ann.send(room, "seen")
    bob.reads(room, "seen")

    # The first message ends Bob's poll. Cara's join is gone from the timeline when he wakes.
    bob.process.send_signal(signal.SIGSTOP)
    ann.send(room, "on its way")
    cara = log_in(library, world.home.register("cara"))
    cara.join(room)
    ann.send(room, "missed")
    purge(world.home, "purge-history", room, "--keep-days=0")
    cara.send(room, "after")
    bob.process.send_signal(signal.SIGCONT)

    bob.reads(room, "after")
    assert "missed" not in bob.ask("messages", room=room)
    bob.sees(room, cara.user.id)
    bob.send(room, "awake")
    for reader in ann, cara:
        reader.reads(room, "awake")
    if library == SLIDING:
        assert bob.ask("history", room=room) == ["awake", "after"]

    purge(world.home, "purge", room)
    ann.send(lobby, "elsewhere")
    bob.reads(lobby, "elsewhere")
    if library != "matrix-nio":
        eventually("Bob has left", lambda: bob.ask("membership", room=room) in ("leave", "Left"))
