"""A client finds someone by name, and they talk in private."""

from collections.abc import Callable
from types import SimpleNamespace


def test_an_encrypted_chat_starts_from_a_search(world: SimpleNamespace, log_in: Callable) -> None:
    ann, bob = (log_in("matrix-js-sdk", world.home.register(name)) for name in ("ann", "bob"))
    world.home.register("bobby")
    bob.join(ann.user.create_room(encrypted=False))

    room = ann.ask("chat_with", name="Bob")
    bob.join(room)
    ann.sees(room, bob.user.id)
    members = ann.user.call("GET", f"/rooms/{room}/members")["chunk"]
    assert {member["state_key"] for member in members} == {ann.user.id, bob.user.id}
    event = ann.send(room, "found you")
    bob.reads(room, "found you")
    assert bob.user.call("GET", f"/rooms/{room}/event/{event}")["type"] == "m.room.encrypted"
