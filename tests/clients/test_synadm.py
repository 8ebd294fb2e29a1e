"""synadm does its tasks through one worker, and users meet the result on the other."""

import json
import logging
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from click.testing import CliRunner
from synadm import cli

from old_server import PICTURE, act, attempt, history, log_in_again, say, upload
from servers import PASSWORD, POOL, Halyard, User, escaped, eventually

Synadm = Callable[..., Any]


@pytest.fixture(scope="module")
def admin(world: SimpleNamespace) -> User:
    admin = world.home.register("admin")
    world.home.admin("accounts", "make-admin", admin.id)
    return admin


@pytest.fixture
def home(world: SimpleNamespace) -> Halyard:
    return world.home


@pytest.fixture
def synadm(admin: User, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Synadm:
    """Gives the last thing that it prints. It runs in this process, to spare its start."""
    nodes = json.loads((admin.server.directory / "cluster.json").read_text())["nodes"]
    [url] = {node["client_url"] for node in nodes} - {None, admin.server.url}
    settings = {"user": admin.id, "token": admin.token, "base_url": url, "format": "minified"}
    (file := tmp_path / "synadm.yaml").write_text(json.dumps(settings))
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("no_proxy", "*")

    def run(*words: object) -> Any:
        try:
            result = CliRunner().invoke(
                cli.root, ["--batch", "-c", file, *map(str, words)], catch_exceptions=False
            )
        finally:
            logging.getLogger("synadm").handlers.clear()
        assert result.exit_code == 0, result.output
        return result.stdout if "human" in words else json.loads(result.stdout.splitlines()[-1])

    return run


def column(rows: list[dict], name: str) -> list:
    return [row[name] for row in rows]


def refusal(user: User) -> str | None:
    return attempt(user, "POST", "/createRoom", {}).get("errcode")


def test_accounts_are_made_changed_and_found(synadm: Synadm, home: Halyard, admin: User) -> None:
    assert synadm("version")["server_version"].startswith("Halyard")
    ids = [f"@made{number}:{home.name}" for number in range(3)]
    for user, name in zip(ids, ["Zoë C", "Zoë A", "Zoë B"], strict=True):
        assert synadm("user", "modify", user, "-P", PASSWORD, "-n", name)["displayname"] == name
    first = synadm("user", "list", "-n", "ZOË", "-l", 2, "--sort-by", "displayname")
    rest = synadm(
        "user", "list", "-n", "ZOË", "-f", first["next_token"], "--sort-by", "displayname"
    )
    assert column(first["users"] + rest["users"], "name") == [ids[1], ids[2], ids[0]]
    assert (first["total"], "next_token" in rest) == (3, False)
    newest = synadm("user", "list", "--sort-by", "creation_ts", "--reverse", "-l", 1)
    assert column(newest["users"], "name") == [ids[2]]
    assert ids[0] in synadm("-o", "human", "user", "search", "made0")

    user = User(home, ids[0], None)
    old, new = log_in_again(user), log_in_again(user)
    devices = f"v2/users/{escaped(user.id)}/devices"
    synadm("-o", "human", "user", "prune-devices", user.id)
    assert synadm("raw", devices)["total"] == 2
    synadm("raw", "-m", "delete", f"{devices}/{old['device_id']}")
    assert refusal(User(home, user.id, old["access_token"])) == "M_UNKNOWN_TOKEN"
    user.token = new["access_token"]

    moderates = lambda: "m.account_moderation" in user.call("GET", "/capabilities")["capabilities"]
    assert synadm("user", "modify", "made0", "--admin")["admin"] and moderates()
    synadm("user", "suspend", user.id)
    assert (refusal(user), moderates()) == ("M_USER_SUSPENDED", False)
    synadm("user", "suspend", user.id, "--unsuspend")
    synadm("user", "modify", user.id, "--no-admin", "--lock")
    assert refusal(user) == "M_USER_LOCKED"
    synadm("user", "modify", user.id, "--unlock")
    synadm("user", "password", user.id, "--no-logout", "-p", "another password")
    assert (refusal(user), moderates(), log_in_again(user)["errcode"]) == (
        None,
        False,
        "M_FORBIDDEN",
    )
    assert synadm("user", "modify", admin.id, "--no-admin")["errcode"] == "M_FORBIDDEN"

    user.create_room(False, room_alias_name="made")
    assert f"#made:{home.name}" in synadm("user", "membership", user.id)["joined_rooms"]
    synadm("user", "deactivate", user.id, "--gdpr-erase")
    assert (refusal(user), synadm("user", "details", user.id)["erased"]) == (
        "M_UNKNOWN_TOKEN",
        True,
    )
    synadm("user", "deactivate-regex", "@made")
    assert [synadm("user", "list", "-n", "made", *it)["total"] for it in ([], ["-d"])] == [0, 3]


def test_a_report_leads_to_redactions(synadm: Synadm, home: Halyard, admin: User) -> None:
    spammer, ann, outsider = map(home.register, ["spammer", "ann", "outsider"])
    rooms = [owner.create_room(False, name="Hall") for owner in (ann, admin, ann)]
    spam = []
    for room in rooms:
        act(spammer, "join", room)
        spam.append(say(spammer, room, "spam"))
    act(admin, "ban", rooms[1], spammer)
    act(ann, "ban", rooms[2], spammer)
    report = f"/rooms/{rooms[0]}/report/{spam[0]}"
    assert attempt(outsider, "POST", report, {})["errcode"] == "M_NOT_FOUND"
    for _ in range(2):
        ann.call("POST", report, {"reason": "tinned"})

    of_spammer = f"v1/event_reports?event_sender_user_id={spammer.id}"
    [listed] = synadm("raw", of_spammer)["event_reports"]
    assert (listed["user_id"], listed["name"], listed["reason"]) == (ann.id, "Hall", "tinned")
    one = f"v1/event_reports/{listed['id']}"
    assert synadm("raw", one)["event_json"]["content"]["body"] == "spam"

    task = synadm("user", "redact", spammer.id, "--reason", "unwanted")["redact_id"]
    status = lambda: synadm("user", "redact-status", task)
    eventually("all is redacted", lambda: status()["status"] == "complete")
    left = [
        dict(history(it, room))[event]
        for it, room, event in zip((ann, admin, ann), rooms, spam, strict=True)
    ]
    assert [bool(content) for content in left] == [False, False, True]
    assert set(spam) & set(status()["failed_redactions"]) == {spam[2]}
    assert synadm("raw", one)["event_json"]["content"] == {}
    synadm("raw", one, "-m", "delete")
    assert synadm("raw", of_spammer) == {"event_reports": [], "total": 0}


def test_rooms_are_found_blocked_and_deleted(synadm: Synadm, home: Halyard, admin: User) -> None:
    ann, bob, cara = map(home.register, ["ann", "bob", "cara"])
    bad = ann.create_room(False, name="Den one", room_alias_name="den", visibility="public")
    quiet = ann.create_room(False, name="Den two")
    act(bob, "join", bad)
    assert column(
        synadm("room", "list", "-n", "DEN ", "-s", "joined_members", "-r")["rooms"], "room_id"
    ) == [quiet, bad]
    details = synadm("room", "details", bad)
    assert (details["public"], details["joined_local_members"], details["creator"]) == (
        True,
        2,
        ann.id,
    )
    assert details["state_events"] == len(synadm("room", "state", bad)["state"])
    assert sorted(synadm("room", "members", bad)["members"]) == [ann.id, bob.id]
    assert synadm("room", "power-levels", "-i", bad)["rooms_w_power_levels_curr_batch"] == 1

    synadm("room", "block", quiet)
    assert synadm("room", "block-status", quiet) == {"block": True, "user_id": admin.id}
    assert attempt(cara, "POST", f"/join/{quiet}", {})["errcode"] == "M_FORBIDDEN"
    synadm("room", "block", quiet, "--unblock")
    act(cara, "join", quiet)

    old = say(ann, quiet, "old")
    purge = [
        "history",
        "purge",
        quiet,
        "--before-ts",
        ann.call("GET", f"/rooms/{quiet}/event/{old}")["origin_server_ts"] + 1,
    ]
    assert "delete_local_events" in synadm(*purge)["error"]
    task = synadm(*purge, "--delete-local")["purge_id"]
    eventually(
        "it is purged", lambda: synadm("history", "purge-status", task)["status"] == "complete"
    )
    new = say(ann, quiet, "new")
    assert sorted(synadm("room", "delete", quiet, "--v1", "--no-purge")["kicked_users"]) == [
        ann.id,
        cara.id,
    ]
    assert {old, new} & dict(history(ann, quiet)).keys() == {new}
    assert quiet in synadm("room", "purge-empty", "--dry-run")

    say(ann, bad, "abuse")
    task = synadm("room", "delete", bad, "--block", "-u", admin.id, "-m", "Closed.")["delete_id"]
    eventually(
        "it is gone", lambda: synadm("room", "delete-status", "-d", task)["status"] == "complete"
    )
    [result] = synadm("room", "delete-status", "-r", bad)["results"]
    notice = result["shutdown_room"]["new_room_id"]
    assert bob.call("GET", "/joined_rooms")["joined_rooms"] == [notice]
    assert "Closed." in str(history(bob, notice)) and "abuse" not in str(history(bob, bad))
    assert attempt(bob, "PUT", f"/rooms/{notice}/send/a/1", {})["errcode"] == "M_FORBIDDEN"
    assert attempt(bob, "POST", f"/join/{bad}", {})["errcode"] == "M_FORBIDDEN"
    assert attempt(bob, "GET", f"/directory/room/#den:{home.name}")["errcode"] == "M_NOT_FOUND"
    assert not synadm("room", "details", bad)["public"]


def test_files_are_quarantined_and_deleted(synadm: Synadm, world: SimpleNamespace) -> None:
    home = world.home
    ann = home.register("ann")
    files = [upload(ann) for _ in range(3)]
    ids = [file.split("/")[-1] for file in files]

    def served() -> list[bool]:
        def is_served(id: str) -> bool:
            ours, theirs = (
                f"/_matrix/client/v1/media/download/{home.name}/{id}",
                f"/_matrix/federation/v1/media/download/{id}",
            )
            signature = world.remote.ask("authorize", server="remote.test", path=escaped(theirs))
            ways = (ours, f"Bearer {ann.token}"), (theirs, signature)
            [both] = {
                PICTURE in POOL.request("GET", home.url + path, headers={"Authorization": by}).data
                for path, by in ways
            }
            return both

        return [is_served(id) for id in ids]

    room = ann.create_room(False)
    say(ann, room, "a picture", url=files[0], info={"thumbnail_url": "mxc://remote.test/small"})
    assert synadm("media", "list", "-r", room) == {
        "local": files[:1],
        "remote": ["mxc://remote.test/small"],
    }
    assert synadm("media", "quarantine", "-r", room) == {"num_quarantined": 2}
    assert served() == [False, True, True]
    synadm("media", "protect", ids[1])
    assert synadm("media", "quarantine", "-u", ann.id) == {"num_quarantined": 1}
    assert "protected" in synadm("media", "quarantine", "-i", ids[1])["error"]
    synadm("media", "unquarantine", "-U", files[0])
    assert served() == [True, True, False]
    synadm("media", "quarantine", "-i", ids[0])
    stored = lambda: list((home.directory / "media").rglob(f"{ids[1]}*"))
    assert stored()
    assert synadm("media", "delete", "-i", ids[1])["deleted_media"] == [ids[1]]
    assert (served(), stored()) == ([False] * 3, [])
    listed = synadm("media", "list", "-u", ann.id, "-s", "media_id")["media"]
    assert column(listed, "media_id") == sorted([ids[0], ids[2]])


def test_registration_tokens(synadm: Synadm, home: Halyard) -> None:
    check = "/v1/register/m.login.registration_token/validity?token=welcome"
    is_valid = lambda: json.loads(home.request("GET", check))["valid"]
    assert len(synadm("regtok", "new", "-l", 20)["token"]) == 20
    made = synadm("regtok", "new", "-n", "welcome", "-u", 2)
    assert is_valid() and made == synadm("regtok", "details", "welcome")
    assert synadm("regtok", "new", "-n", "welcome")["errcode"] == "M_INVALID_PARAM"
    assert synadm("regtok", "new", "-n", "new")["errcode"] == "M_INVALID_PARAM"
    for change, valid in (
        (["-u", 0], False),
        (["-u", -1], True),
        (["-t", 1], False),
        (["-t", -1], True),
    ):
        synadm("regtok", "update", "welcome", *change)
        listed = column(synadm("regtok", "list", "--valid")["registration_tokens"], "token")
        assert (is_valid(), "welcome" in listed) == (valid, valid)
    synadm("-o", "human", "regtok", "delete", "welcome")
    assert not is_valid()


@pytest.mark.parametrize("version", ["10", "12"])
def test_an_admin_takes_a_room_over_and_joins_a_user_to_it(
    synadm: Synadm, admin: User, home: Halyard, version: str
) -> None:
    owner, bob = home.register("owner"), home.register("bob")
    room = owner.create_room(False, preset="private_chat", room_version=version)
    assert synadm("room", "join", room, bob.id)["errcode"] == "M_FORBIDDEN"

    assert synadm("room", "make-admin", room) == {}
    act(admin, "join", room)
    assert admin.power(room) == {"10": 100, "12": 150}[version]
    for _ in range(2):
        assert synadm("room", "join", room, bob.id) == {"room_id": room}
    assert set(owner.members(room)) == {owner.id, admin.id, bob.id}

    act(owner, "leave", room)
    act(admin, "leave", room)
    assert "may change" in synadm("room", "make-admin", room)["error"]
    assert synadm("room", "join", room, f"@nobody:{home.name}")["errcode"] == "M_NOT_FOUND"


def test_notices_whois_and_addresses(home: Halyard, synadm: Synadm) -> None:
    ann = home.register("ann")
    address = f"{ann.id[1:].split(':')[0]}@example.org"
    synadm("user", "modify", ann.id, "--threepid", "email", address)
    assert synadm("user", "3pid", "--medium", "email", address) == {"user_id": ann.id}
    [device] = synadm("user", "whois", ann.id)["devices"].values()
    assert column(device["sessions"][0]["connections"], "ip") == ["127.0.0.1"]
    [sent] = synadm("notice", "send", ann.id, "Hello")
    [room] = ann.call("GET", "/joined_rooms")["joined_rooms"]
    assert dict(history(ann, room))[sent["event_id"]]["body"] == "Hello"
