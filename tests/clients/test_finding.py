"""A client finds people, rooms and messages."""

import json
import os
import signal
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

from servers import Halyard, User


def test_an_encrypted_chat_starts_from_a_search(world: SimpleNamespace, log_in: Callable) -> None:
    # A name that no other test uses, since a search also finds the members of public rooms.
    ann, bob = (log_in("matrix-js-sdk", world.home.register(name)) for name in ("ann", "robert"))
    world.home.register("roberta")
    bob.join(ann.user.create_room(encrypted=False))

    room = ann.ask("chat_with", name="Robert")
    bob.join(room)
    ann.sees(room, bob.user.id)
    members = ann.user.call("GET", f"/rooms/{room}/members")["chunk"]
    assert {member["state_key"] for member in members} == {ann.user.id, bob.user.id}
    event = ann.send(room, "found you")
    bob.reads(room, "found you")
    assert bob.user.call("GET", f"/rooms/{room}/event/{event}")["type"] == "m.room.encrypted"


def test_a_space_lists_rooms_that_only_another_server_is_in(world: SimpleNamespace) -> None:
    ann, bob = world.home.register("ann"), world.away.register("bob")

    def space(owner: User, *children: str) -> str:
        link = {"type": "m.space.child", "content": {"via": [world.away.name]}}
        links = [{**link, "state_key": child} for child in children]
        return owner.create_room(False, creation_content={"type": "m.space"}, initial_state=links)

    def get(path: str) -> dict:
        return json.loads(world.home.request("GET", f"/v1/{path}", token=ann.token))

    public, private = (
        bob.create_room(False, name="Far"),
        bob.create_room(False, preset="private_chat"),
    )
    inner = space(bob, public, private)
    top = space(ann, inner)
    rooms = get(f"rooms/{top}/hierarchy")["rooms"]
    assert [room["room_id"] for room in rooms] == [top, inner, public]
    assert get(f"room_summary/{public}?via={world.away.name}")["name"] == "Far"


def test_messages_are_searched_while_a_store_is_dead(tmp_path: Path, log_in: Callable) -> None:
    with ExitStack() as running:
        server = Halyard("search.test")
        running.callback(server.stop)
        server.start(tmp_path, {}, "--no-restart")
        ann = log_in("matrix-js-sdk", server.register("ann"))
        rooms = [ann.user.create_room(encrypted=False) for _ in range(3)]
        for room in rooms:
            ann.sees(room, ann.user.id)
        said = [f"Deployed build {nth} 到北京" for nth in range(24)]
        for nth, body in enumerate(said):
            ann.send(rooms[nth % 3], body)

        def bodies(**criteria: str) -> list[str]:
            found = ann.ask("search", **criteria)
            assert found["count"] == len(found["results"])
            return [result["body"] for result in found["results"]]

        assert bodies(term="deploy") == said[::-1]
        nodes = json.loads((server.directory / "cluster.json").read_text())["nodes"]
        os.kill(next(node["pid"] for node in nodes if "store" in node["roles"]), signal.SIGKILL)
        assert bodies(term="北京") == said[::-1]
        ann.send(rooms[0], "Deploying again")
        assert bodies(term="deploy", room=rooms[0]) == ["Deploying again", *said[-3::-3]]
        found = ann.ask("search", term="deploy 4")
        assert found["results"] == [{"body": said[4], "timeline": [said[1], said[4], said[7]]}]
        assert found["highlights"] == ["4", "deployed"]
