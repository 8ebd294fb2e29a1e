"""`/v4/sync`, read by `ruma`, since matrix-sdk does not sync by it yet."""

from types import SimpleNamespace

import pytest

from servers import TARGET, Program
from test_forks import CARA, MOD

RUMA = TARGET / "matrix-sdk/debug/ruma-driver"


def test_ruma_holds_the_servers_state_through_a_fork(
    world: SimpleNamespace, request: pytest.FixtureRequest
) -> None:
    #   fork <- bob joins <- hello
    #     ^---- cara joins
    #     ^---- join rule: invite     Resolution now refuses both joins, and deletes both members.
    ann, ben, bob = (world.home.register(name) for name in ["ann", "ben", "bob"])
    anns, bens, bobs = (Program(RUMA, world.home.url, user.token) for user in [ann, ben, bob])
    request.addfinalizer(lambda: (anns.stop(), bens.stop(), bobs.stop()))
    room = ann.create_room(encrypted=True, invite=[ben.id])
    path = f"/rooms/{room}"

    def ann_holds_the_state(*members: str) -> None:
        assert sorted(ann.members(room)) == sorted([ann.id, MOD, *members])
        current = [event["event_id"] for event in ann.call("GET", f"{path}/state")]
        assert sorted(anns.ask("state", room=room)) == sorted(current)

    def send(parent: str, sender: str, kind: str, key: str, content: dict) -> str:
        event = {"sender": sender, "type": kind, "state_key": key, "content": content}
        return world.remote.ask("send", room=room, parents=[parent], **event)

    assert bens.ask("membership", room=room) == "invite"
    world.remote.ask("join", room=room, user=MOD)
    fork = ann.set_power(room, MOD, 100)
    ann_holds_the_state()

    bob.call("POST", f"{path}/join", {})
    assert bobs.ask("membership", room=room) == "join"
    hello = bob.call("PUT", f"{path}/send/m.room.message/1", {"msgtype": "m.text", "body": "hello"})
    # So that each extension has something for ruma to parse.
    markers = dict.fromkeys(["m.read", "m.fully_read"], hello["event_id"])
    ann.call("POST", f"{path}/read_markers", markers)
    bob.call("PUT", f"{path}/typing/{bob.id}", {"typing": True})
    bob.call("PUT", "/sendToDevice/x/1", {"messages": {ann.id: {"*": {}}}})
    assert anns.ask("messages", room=room) == ["hello"]

    send(fork, CARA, "m.room.member", CARA, {"membership": "join"})
    ann_holds_the_state(bob.id, CARA)

    send(fork, MOD, "m.room.join_rules", "", {"join_rule": "invite"})
    ann_holds_the_state()
    assert bobs.ask("membership", room=room) == "leave"
