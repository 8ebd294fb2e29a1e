"""A real Synapse is replaced under its name, while its clients and its peer carry on."""

import signal
from collections.abc import Iterator
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from conftest import Device
from old_server import (
    PICTURE,
    VERSIONS,
    act,
    arrives,
    attempt,
    claim,
    first_days,
    history,
    last_days,
    log_in_again,
    say,
    slide,
    start_all,
    view_of,
    write_to,
)
from servers import eventually

Scene = SimpleNamespace
LIBRARIES = ["matrix-js-sdk", "matrix-sdk-patient", "matrix-sdk-patient-sliding"]


def start_chat(scene: Scene) -> None:
    """Each library has a device that stays awake, and one that will sleep."""
    scene.awake, scene.asleep = (
        [scene.log_in(library, scene.home.register("chat")) for library in LIBRARIES]
        for _ in range(2)
    )
    host = scene.awake[0]
    scene.recovery_key = host.ask("set_up_recovery")
    scene.awake[1].ask("cross_sign")
    scene.chat, scene.plain = scene.ann.create_room(True), scene.ann.create_room(False)
    scene.leaver = scene.home.register("leaver")
    act(scene.leaver, "join", scene.chat)
    for device in scene.awake + scene.asleep:
        device.join(scene.chat)
        device.join(scene.plain)
        host.sees(scene.chat, device.user.id)
    say(scene.leaver, scene.chat, "not for long")
    host.send(scene.chat, "long before")
    for device in scene.awake + scene.asleep:
        device.reads(scene.chat, "long before")
        device.sees(scene.chat, scene.leaver.id)
    scene.people += [device.user for device in scene.awake[:2]]


def chat_on(scene: Scene) -> None:
    host = scene.awake[0]
    for device in scene.asleep:
        device.process.send_signal(signal.SIGSTOP)
    # Their open polls get this, and nothing later.
    for device in scene.asleep:
        write_to(scene.ann, device.user, "good night")
    say(scene.ann, scene.chat, "good night")
    host.reads(scene.chat, "good night")
    last_days(scene)
    for device in scene.asleep:
        act(scene.ann, "kick", scene.plain, device.user)
    act(scene.leaver, "leave", scene.chat)
    host.sees(scene.chat, scene.leaver.id, joined=False)
    host.send(scene.chat, "under a new key")
    for body in "one", "two":
        say(scene.ann, scene.plain, body)
    for device in scene.awake[:2]:
        counts(device, scene.plain, 2)
    backup = lambda: host.user.call("GET", "/room_keys/version")
    eventually("both room keys are backed up", lambda: backup()["count"] == 2)


def counts(device: Device, room: str, unread: int) -> None:
    eventually(f"{unread} are unread", lambda: device.ask("unread", room=room) == unread)


@pytest.fixture(scope="module", params=["postgres", "sqlite"])
def moved(
    request: pytest.FixtureRequest, tmp_path_factory: pytest.TempPathFactory
) -> Iterator[Scene]:
    with ExitStack() as running:

        def log_in(library: str, user: object) -> Device:
            device = Device(library, user, tmp_path_factory.mktemp("device"))
            running.callback(device.stop)
            return device.with_keys()

        home, away, gateway = start_all(running, tmp_path_factory.mktemp("move"), request.param)
        scene = first_days(home, away)
        scene.log_in, scene.gateway = log_in, gateway
        start_chat(scene)
        home.follow_guide(0)
        home.follow_guide(1)
        chat_on(scene)
        home.follow_guide(1)
        scene.before = {user.id: view_of(user, scene) for user in scene.people}

        away.for_servers.cut_from_outside()
        scene.unsent = say(scene.ann, scene.never_paged, "Synapse never sent this")
        write_to(scene.ann, scene.far, "nor this")
        home.shut_down()
        scene.report = home.follow_guide(2)
        home.hand_over()
        away.for_servers.is_cut = False
        scene.after = {user.id: view_of(user, scene) for user in scene.people}
        yield scene


def test_each_user_is_answered_as_before(moved: Scene) -> None:
    differing = [
        (user, what, before, moved.after[user][what])
        for user, view in moved.before.items()
        for what, before in view.items()
        if before != moved.after[user][what]
    ]
    assert not differing, "\n".join(map(str, differing))
    assert moved.after[moved.bob.id]["unread"] == {
        moved.rooms["lobby"]: {"notification_count": 3, "highlight_count": 1}
    }
    assert "Changed" not in moved.report


def test_old_messages_are_found_by_those_who_may_see_them(moved: Scene) -> None:
    def count(term: str) -> int:
        criteria = {"search_categories": {"room_events": {"search_term": term}}}
        found = moved.ann.call("POST", "/search", criteria)["search_categories"]["room_events"]
        assert len(found["results"]) == min(found["count"], 10)
        return found["count"]

    assert count('"from afar"') == len(VERSIONS)
    assert count("rude") == count("regretted") == count('"to be erased"') == 0


def test_real_clients_go_on(moved: Scene) -> None:
    for device in moved.asleep:
        device.process.send_signal(signal.SIGCONT)
    say(moved.ann, moved.plain, "three")
    for device in moved.awake[:2]:
        counts(device, moved.plain, 3)
    for device in moved.asleep:
        device.sees(moved.chat, moved.leaver.id, joined=False)
        is_out = lambda it=device: it.ask("membership", room=moved.plain) in ["leave", "Left"]
        eventually("it knows of the kick", is_out)
        device.reads(moved.chat, "under a new key")
    for sender in moved.awake:
        sender.send(moved.chat, f"after, from {sender.user.id}")
        for device in moved.awake + moved.asleep:
            device.reads(moved.chat, f"after, from {sender.user.id}")


def test_a_new_device_recovers_the_old_keys(moved: Scene) -> None:
    old = moved.awake[0]
    new = moved.log_in("matrix-js-sdk", old.user)
    assert new.ask("recover", key=moved.recovery_key) >= 2
    assert new.ask("signed_by_owner", user=old.user.id, device=old.greeting["device"])


def test_a_token_of_synapses_gets_a_reset_with_all_that_was_missed(moved: Scene) -> None:
    dave, rooms, since = moved.dave, moved.rooms, moved.slept["next_batch"]
    reset = dave.call("GET", f"/sync?filter={moved.filter}&since={since}")
    assert reset["org.halyard.reset"]
    assert rooms["slept through a kick"] in reset["rooms"]["leave"]
    stayed = reset["rooms"]["join"][rooms["slept in"]]
    members = {it["state_key"]: it["content"].get("membership") for it in stayed["state"]["events"]}
    assert (members[moved.cara.id], len(stayed["timeline"]["events"])) == ("leave", 2)
    assert [it["content"]["text"] for it in reset["to_device"]["events"]] == ["a room key"]

    [own] = slide(dave, f"pos={moved.pos}")["rooms"][rooms["slept through a kick"]][
        "required_state"
    ]
    assert own["content"]["membership"] == "leave"

    held = moved.slept["rooms"]["join"][rooms["lobby"]]["timeline"]
    whole = [event for event, _ in history(dave, rooms["lobby"])]
    older = [event for event, _ in history(dave, rooms["lobby"], held["prev_batch"])]
    assert older == whole[whole.index(held["events"][0]["event_id"]) + 1 :]


def test_sessions_passwords_and_one_time_keys_are_as_they_were_left(moved: Scene) -> None:
    assert attempt(moved.ended, "GET", "/account/whoami")["errcode"] == "M_UNKNOWN_TOKEN"
    assert log_in_again(moved.erased)["errcode"] == "M_USER_DEACTIVATED"
    assert "access_token" in log_in_again(moved.bob)
    assert sorted([moved.claimed, *(claim(moved.ann, moved.cara) for _ in range(3))]) == list(
        "ABCF"
    )


def test_files_aliases_and_pushers_work(moved: Scene) -> None:
    ann, lobby = moved.ann, moved.rooms["lobby"]
    for user in ann, moved.far:
        for file in moved.files:
            path = f"/v1/media/download/{file.removeprefix('mxc://')}"
            assert user.server.request("GET", path, token=user.token) == PICTURE
    assert ann.call("GET", f"/directory/room/#lobby:{moved.home.name}")["room_id"] == lobby
    event = say(ann, lobby, "ring")
    pushed = eventually("Bob is pushed", lambda: moved.gateway.taken)
    assert [it["notification"]["event_id"] for it in pushed] == [event]


def test_the_peer_gets_what_it_was_owed_and_talks_on(moved: Scene) -> None:
    ann, far = moved.ann, moved.far
    arrives(far, moved.never_paged, moved.unsent)
    inbox = lambda: far.call("GET", "/sync").get("to_device", {}).get("events")
    assert [it["content"] for it in eventually("the message arrives", inbox)] == [
        {"text": "nor this"}
    ]
    for room in map(moved.rooms.get, VERSIONS):
        arrives(far, room, say(ann, room, "from Halyard"))
        arrives(ann, room, say(far, room, "to Halyard"))
        states = [
            {it["event_id"] for it in user.call("GET", f"/rooms/{room}/state")}
            for user in (ann, far)
        ]
        assert states[0] == states[1]
    assert history(ann, moved.never_paged) == history(far, moved.never_paged)
    # It checks events that Synapse signed, by the key that Halyard now publishes.
    far.call("POST", f"/join/#lobby:{moved.home.name}", {})
    assert far.state(moved.rooms["lobby"], "m.room.canonical_alias")


def test_the_way_back_is_to_start_synapse_again(moved: Scene) -> None:
    home, ann, far = moved.home, moved.ann, moved.far
    home.hand_back()
    room = moved.rooms["paged at once"]
    assert history(ann, room) == moved.before[ann.id]["history of paged at once"]
    arrives(far, room, say(ann, room, "from Synapse again"))
    arrives(ann, room, say(far, room, "welcome back"))
    # What Halyard sent here comes back from the peer, and is checked by its key.
    room = moved.rooms["9"]
    arrives(ann, room, say(far, room, "you were saying?"))
    assert {it for it, _ in history(ann, room)} == {it for it, _ in history(far, room)}
