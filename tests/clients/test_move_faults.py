"""A move that is cut short, or meets what it cannot read, says so and loses nothing."""

import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from pymacaroons import Macaroon

from old_server import Synapse, act, attempt, history, log_in_again, say, upload
from rigs.generated import Generator, Size, token_of
from rigs.synapse import Authority
from servers import POOL, User, eventually

SIZE = Size(events=6000, rooms=20, devices=40)
# Of one device's messages, and of one backup's keys.
MANY = 3000
SILENCED = ["suspended = TRUE", "shadow_banned = TRUE"]
LOGIN_AFTER = dict.fromkeys(["locked = TRUE", "approved = FALSE"], "M_USER_LOCKED")
LOGIN_AFTER |= {"is_guest = 1": "M_FORBIDDEN", "deactivated = 1": "M_USER_DEACTIVATED"}
LOGIN_AFTER["appservice_id = 'irc', password_hash = ''"] = "M_FORBIDDEN"


@pytest.fixture
def home(tmp_path: Path) -> Iterator[Synapse]:
    home = Synapse(Authority(tmp_path))
    with home.running:
        home.run(tmp_path, [], "postgres")
        (tmp_path / "halyard").mkdir()
        home.start_successor(tmp_path / "halyard", {}, "--log=1", "--store=1", "--sync=1")
        yield home


def test_an_import_that_is_killed_goes_on_and_brings_each_event_once(home: Synapse) -> None:
    home.shut_down()
    Generator(home.database, home.name).fill(SIZE)
    [room] = home.sql("SELECT room_id FROM events GROUP BY 1 ORDER BY count(*) DESC LIMIT 1")
    joined = (
        "SELECT user_id FROM local_current_membership WHERE room_id = %s AND membership = 'join'"
    )
    member = home.sql(joined, room)[0]
    user = User(home.successor, member, token_of(member[1:].split(":")[0], "PHONE"))

    many = f"FROM generate_series(1, {MANY}) n"
    message = "json_build_object('type', 'a', 'content', json_build_object('n', n))"
    home.sql(f"INSERT INTO device_inbox SELECT %s, 'PHONE', n, {message} {many}", member)
    home.sql("INSERT INTO e2e_room_keys_versions VALUES (%s, 7, 'a', '{}', 0, 1)", member)
    key = "%s, '!r' || n %% 3 || ':a', n, 7, 0, 0, TRUE, '{}'"
    home.sql(f"INSERT INTO e2e_room_keys SELECT {key} {many}", member)
    old_token = (
        Macaroon(home.name, "key", "secret")
        .add_first_party_caveat(f"user_id = {member}")
        .serialize()
    )
    home.sql("UPDATE access_tokens SET token = %s WHERE token = %s", old_token, user.token)
    user.token = old_token

    with subprocess.Popen(home.import_command()) as importer:
        rooms = lambda: attempt(user, "GET", "/joined_rooms").get("joined_rooms", [])
        eventually("the largest room has begun", lambda: room in rooms())
        importer.kill()
    assert attempt(user, "PUT", f"/rooms/{room}/send/org.example/early", {}).keys() >= {"errcode"}

    home.sql("DELETE FROM device_inbox WHERE stream_id <= 100")
    home.sql("DELETE FROM e2e_room_keys WHERE room_id = '!r0:a'")
    home.sql("UPDATE e2e_room_keys_versions SET etag = 2")
    assert f"{SIZE.rooms} rooms agree" in home.copy("--last")
    backed_up = user.call("GET", "/room_keys/keys?version=7")["rooms"].values()
    assert [len(it["sessions"]) for it in backed_up] == [MANY // 3] * 2
    received, path = [], '/sync?filter={"room":{"rooms":[]}}'
    answer = user.call("GET", path)
    while events := answer.get("to_device", {}).get("events"):
        received += [event["content"]["n"] for event in events]
        answer = user.call("GET", f"{path}&since={answer['next_batch']}")
    assert received == list(range(101, MANY + 1))
    newest_first = "SELECT event_id FROM events WHERE room_id = %s ORDER BY stream_ordering DESC"
    assert [event for event, _ in history(user, room)] == home.sql(newest_first, room)
    say(user, room, "it is writable")
    assert "has ended" in home.copy(succeeds=False)


def test_a_lazy_device_is_told_only_of_the_members_that_it_missed(home: Synapse) -> None:
    ann, back, left, kicked, late, new, last, *others = (home.register("one") for _ in range(28))
    room = ann.create_room(False)
    path = '/sync?filter={"room":{"state":{"lazy_load_members":true},"timeline":{"limit":1}}}'
    for user in back, left, kicked, late, *others:
        act(user, "join", room)
    for user in back, left:
        act(user, "leave", room)
    act(last, "join", room)
    asleep = ann.call("GET", path)["next_batch"]
    act(ann, "kick", room, kicked)
    for user in back, new:
        act(user, "join", room)
    awake = ann.call("GET", f"{path}&since={asleep}")["next_batch"]
    home.shut_down()
    home.copy("--last")
    home.hand_over()
    act(late, "leave", room)
    say(ann, room, "all here?")

    def told(user: User, since: str, path: str = path) -> dict[str, str]:
        events = user.call("GET", f"{path}&since={since}")["rooms"]["join"][room]["state"]["events"]
        assert {"m.room.create", "m.room.power_levels"} <= {it["type"] for it in events}
        return {it["state_key"]: it["content"]["membership"] for it in events if it["state_key"]}

    missed = {kicked.id: "leave", late.id: "leave", back.id: "join", new.id: "join"}
    heroes = 5
    assert missed.items() <= told(ann, asleep).items()
    assert len(told(ann, asleep).keys() - {*missed, ann.id, last.id}) <= heroes
    assert told(ann, awake)[late.id] == "leave" and kicked.id not in told(ann, awake)
    eager = path.replace("true", "false")
    for whole in told(back, asleep), told(ann, "s1" + "_0" * 10), told(ann, awake, eager):
        assert len(whole) == 28 and whole[left.id] == "leave"


def test_a_page_goes_on_where_synapses_token_lay(home: Synapse) -> None:
    ann = home.register("ann")
    room = ann.create_room(False)
    for body in "abcdef":
        say(ann, room, body)
    path = f'/rooms/{room}/messages?limit=2&filter={{"types":["m.room.message"]}}'
    forward = ann.call("GET", f"{path}&dir=f")["end"]
    backward = ann.call("GET", f"{path}&dir=b")["end"]
    newest, others = ann.call("GET", "/sync")["next_batch"][1:].split("_", 1)
    home.shut_down()
    home.sql("INSERT INTO instance_map VALUES (77, 'writer')")
    home.sql("UPDATE events SET instance_name = 'writer'")
    home.copy("--last")
    home.hand_over()
    say(ann, room, "g")

    def around(token: str) -> list[str]:
        pages = [ann.call("GET", f"{path}&dir={it}&from={token}")["chunk"] for it in "bf"]
        return ["".join(event["content"]["body"] for event in page) for page in pages]

    assert around(forward) == ["ba", "cd"]
    assert around(backward) == ["dc", "ef"]
    assert around(f"s{newest}_{others}") == ["fe", "g"]
    for writer, wanted in (77, ["ed", "fg"]), (78, ["cb", "de"]):
        assert around(f"m{int(newest) - 3}~{writer}.{int(newest) - 1}_{others}") == wanted


def test_what_cannot_come_is_named(home: Synapse, tmp_path: Path) -> None:
    ann, bob, erased = map(home.register, ["ann", "bob", "erased"])
    marked = {change: home.register("marked") for change in [*LOGIN_AFTER, *SILENCED]}
    room, deleted, reset = (ann.create_room(False) for _ in range(3))
    lost, mended, kept = (say(ann, room, body) for body in ["lost", "mended", "kept"])
    say(ann, deleted, "abuse")
    quarantined, protected = (upload(ann).split("/")[-1] for _ in range(2))
    assert "Stop Synapse" in home.copy("--last", succeeds=False)
    home.shut_down()

    (more := tmp_path / "more.yaml").write_text("matrix_authentication_service:\n  enabled: true\n")
    assert "Matrix Authentication Service" in home.copy(more, succeeds=False)
    more.write_text("server_name: other.test\n")
    assert "must stay" in home.copy(more, succeeds=False)
    for column, by, advice in [
        ("version", -9, "Upgrade Synapse"),
        ("compat_version", 99, "too new"),
    ]:
        change = f"UPDATE schema_{column} SET {column} = {column} + %s"
        home.sql(change, by)
        assert advice in home.copy(succeeds=False)
        home.sql(change, -by)

    home.sql("UPDATE event_json SET json = '!' || json WHERE event_id IN %s", (lost, mended))
    home.sql("INSERT INTO account_data VALUES (%s, 'org.example', 1, '{')", bob.id)
    home.sql("INSERT INTO user_threepids VALUES (%s, 'email', 'ann@a.test', 1, 1)", ann.id)
    home.sql("INSERT INTO user_threepids VALUES (%s, 'email', 'old@a.test', 1, 1)", ann.id)
    home.sql("INSERT INTO user_threepids VALUES (%s, 'msisdn', '441', 1, 1)", ann.id)
    capital = f"@Old:{home.name}"
    home.sql(
        "INSERT INTO users SELECT %s, password_hash FROM users WHERE name = %s",
        capital,
        bob.id,
    )
    listed = home.copy("--dry-run", succeeds=False)
    counts = ["2 email addresses", "1 phone numbers"]
    assert all(it in listed for it in [lost, f"account_data, at {bob.id}", *counts])
    home.hand_over()
    assert attempt(ann, "GET", "/account/whoami")["soft_logout"]
    assert lost in home.copy(succeeds=False)

    home.sql("UPDATE event_json SET json = substr(json, 2) WHERE event_id = %s", mended)
    for change, user in marked.items():
        home.sql(f"UPDATE users SET {change} WHERE name = %s", user.id)
    home.sql("UPDATE users SET deactivated = 1 WHERE name = %s", erased.id)
    home.sql("INSERT INTO erased_users VALUES (%s)", erased.id)
    home.sql(
        "UPDATE local_media_repository SET quarantined_by = 'an admin' WHERE media_id = %s",
        quarantined,
    )
    home.sql("UPDATE local_media_repository SET safe_from_quarantine = media_id = %s", protected)
    home.sql(
        "INSERT INTO remote_media_cache (media_origin, media_id, quarantined_by) "
        "VALUES ('a.test', 'bad', 'x')",
    )
    home.sql("INSERT INTO registration_tokens VALUES ('welcome', 5, 0, 2, NULL)")
    home.sql("UPDATE users SET admin = 1 WHERE name = %s", ann.id)
    home.sql(
        "SET session_replication_role = replica; DELETE FROM rooms WHERE room_id = %s",
        deleted,
    )
    home.sql(
        "DELETE FROM current_state_events WHERE room_id = %s AND type = 'm.room.join_rules'",
        reset,
    )
    home.sql("INSERT INTO blocked_rooms VALUES ('!spam:a.test', %s), (%s, 'x')", ann.id, room)
    assert f"{room}: it has" in home.copy("--last", succeeds=False)
    home.sql("DELETE FROM user_threepids WHERE address = 'old@a.test'")
    report = home.copy("--last", "--accept-damage")
    moved = {"medium": "email", "address": "ann@a.test", "added_at": 1, "validated_at": 1}
    assert ann.call("GET", "/account/3pid")["threepids"] == [moved]
    assert f"{deleted} was deleted" in report
    assert "2 blocks on rooms\n" in report
    assert f"{deleted}:" not in report
    assert f"{reset}: its forward extremities resolve to another state here, in 1 keys" in report
    assert ann.state(reset, "m.room.join_rules") == {"join_rule": "public"}

    assert [it for it, _ in history(ann, room) if it in (lost, mended, kept)] == [kept, mended]
    assert set(ann.call("GET", "/joined_rooms")["joined_rooms"]) == {room, reset}
    assert not history(ann, deleted)
    for user in map(marked.pop, SILENCED):
        assert attempt(user, "POST", "/createRoom", {})["errcode"] == "M_USER_SUSPENDED"
    for change, user in marked.items():
        assert log_in_again(user)["errcode"] == LOGIN_AFTER[change]
        assert ("errcode" in attempt(user, "GET", "/account/whoami")) != ("appservice" in change)
        free = attempt(ann, "GET", f"/register/available?username={user.id[1:].split(':')[0]}")
        assert free["errcode"] == "M_USER_IN_USE"
    accounts = [home.binary, "admin", "--dir", home.successor.directory, "accounts"]
    revival = [*accounts, "reset-password", closed := marked["deactivated = 1"].id]
    assert subprocess.run(revival, input=b"a long password", check=False).returncode == 1
    listed = subprocess.check_output([*accounts, "list"], text=True)
    assert f"{closed}\tdeactivated\t" in listed and f"{erased.id}\terased\t" in listed
    for typed in capital, "old", "OLD":
        assert log_in_again(User(home, typed, None))["user_id"] == capital
    assert attempt(ann, "GET", "/register/available?username=old")["errcode"] == "M_USER_IN_USE"
    file = f"{home.url}/_matrix/client/v1/media/download/{home.name}/{quarantined}"
    assert POOL.request("GET", f"{file}?access_token={ann.token}").status == 404

    token = log_in_again(ann)["access_token"]

    def as_admin(method: str, path: str, token: str = token) -> dict:
        return POOL.request(
            method, f"{home.url}/_synapse/admin/v1/{path}?access_token={token}"
        ).json()

    assert "blocked" in attempt(bob, "POST", f"/join/{room}", {})["error"]
    assert "A bridge may have" in as_admin("GET", f"users/{bob.id}/admin", ann.token)["error"]
    assert as_admin("GET", f"users/{bob.id}/admin") == {"admin": False}
    [file] = as_admin("GET", f"users/{ann.id}/media")["media"]
    assert (file["media_id"], file["safe_from_quarantine"]) == (protected, True)
    # With the server denied, nobody is asked, and only a quarantined file is not found.
    home.successor.admin("servers", "deny", "a.test")
    theirs = f"{home.url}/_matrix/client/v1/media/download/a.test/%s?access_token={ann.token}"
    assert [POOL.request("GET", theirs % it).status for it in ("bad", "good")] == [404, 403]
    token = as_admin("GET", "registration_tokens/welcome")
    assert (token["uses_allowed"], token["completed"]) == (5, 2)
