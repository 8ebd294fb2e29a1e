"""A move that is cut short, or meets what it cannot read, says so and loses nothing."""

import subprocess
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import psycopg2
import pytest

from old_server import Synapse, attempt, history, log_in_again, say, upload
from rigs.generated import Generator, Size, token_of
from rigs.synapse import Authority
from servers import POOL, User, eventually

SIZE = Size(events=6000, rooms=20, devices=40)
SANCTIONS = ["locked = TRUE", "suspended = TRUE", "shadow_banned = TRUE", "approved = FALSE"]
LOGIN_AFTER = dict.fromkeys(SANCTIONS, "M_USER_LOCKED")
LOGIN_AFTER |= {"is_guest = 1": "M_FORBIDDEN", "deactivated = 1": "M_USER_DEACTIVATED"}


@pytest.fixture
def home(tmp_path: Path) -> Iterator[Synapse]:
    home = Synapse(Authority(tmp_path))
    with home.running:
        home.run(tmp_path, [], "postgres")
        (tmp_path / "halyard").mkdir()
        home.start_successor(tmp_path / "halyard", {}, "--log=1", "--store=1", "--sync=1")
        yield home


def sql(home: Synapse, statement: str, *values: object) -> list:
    """The first column of its rows."""
    with closing(psycopg2.connect(**home.database["args"])) as connection, connection:
        (cursor := connection.cursor()).execute(statement, values)
        return [row[0] for row in cursor] if cursor.description else []


def test_an_import_that_is_killed_goes_on_and_brings_each_event_once(home: Synapse) -> None:
    home.shut_down()
    Generator(home.database, home.name).fill(SIZE)
    [room] = sql(home, "SELECT room_id FROM events GROUP BY 1 ORDER BY count(*) DESC LIMIT 1")
    joined = (
        "SELECT user_id FROM local_current_membership WHERE room_id = %s AND membership = 'join'"
    )
    member = sql(home, joined, room)[0]
    user = User(home.successor, member, token_of(member[1:].split(":")[0], "PHONE"))

    with subprocess.Popen(home.import_command()) as importer:
        rooms = lambda: attempt(user, "GET", "/joined_rooms").get("joined_rooms", [])
        eventually("the largest room has begun", lambda: room in rooms())
        importer.kill()
    assert attempt(user, "PUT", f"/rooms/{room}/send/org.example/early", {}).keys() >= {"errcode"}

    assert f"{SIZE.rooms} rooms agree" in home.copy("--last")
    newest_first = "SELECT event_id FROM events WHERE room_id = %s ORDER BY stream_ordering DESC"
    assert [event for event, _ in history(user, room)] == sql(home, newest_first, room)
    say(user, room, "it is writable")
    assert "has ended" in home.copy(succeeds=False)


def test_what_cannot_come_is_named(home: Synapse, tmp_path: Path) -> None:
    ann, bob = home.register("ann"), home.register("bob")
    marked = {change: home.register("marked") for change in LOGIN_AFTER}
    room, deleted = ann.create_room(False), ann.create_room(False)
    lost, mended, kept = (say(ann, room, body) for body in ["lost", "mended", "kept"])
    say(ann, deleted, "abuse")
    quarantined = upload(ann).split("/")[-1]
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
        sql(home, change, by)
        assert advice in home.copy(succeeds=False)
        sql(home, change, -by)

    sql(home, "UPDATE event_json SET json = '!' || json WHERE event_id IN %s", (lost, mended))
    sql(home, "INSERT INTO account_data VALUES (%s, 'org.example', 1, '{')", bob.id)
    sql(home, "INSERT INTO user_threepids VALUES (%s, 'email', 'ann@a.test', 1, 1)", ann.id)
    capital = f"@Old:{home.name}"
    sql(
        home,
        "INSERT INTO users SELECT %s, password_hash FROM users WHERE name = %s",
        capital,
        bob.id,
    )
    listed = home.copy("--dry-run", succeeds=False)
    assert all(it in listed for it in [lost, f"account_data, at {bob.id}", "1 email addresses"])
    home.hand_over()
    assert attempt(ann, "GET", "/account/whoami")["soft_logout"]
    assert lost in home.copy(succeeds=False)

    sql(home, "UPDATE event_json SET json = substr(json, 2) WHERE event_id = %s", mended)
    for change, user in marked.items():
        sql(home, f"UPDATE users SET {change} WHERE name = %s", user.id)
    sql(home, "UPDATE local_media_repository SET quarantined_by = 'an admin'")
    sql(
        home,
        "SET session_replication_role = replica; DELETE FROM rooms WHERE room_id = %s",
        deleted,
    )
    sql(home, "INSERT INTO blocked_rooms VALUES ('!spam:a.test', %s)", ann.id)
    assert f"{room}: it has" in home.copy("--last", succeeds=False)
    report = home.copy("--last", "--accept-damage")
    assert f"{deleted} was deleted" in report
    assert "1 blocks on rooms\n" in report
    assert f"{deleted}:" not in report

    assert [it for it, _ in history(ann, room) if it in (lost, mended, kept)] == [kept, mended]
    assert (ann.call("GET", "/joined_rooms")["joined_rooms"], history(ann, deleted)) == ([room], [])
    for change, user in marked.items():
        assert log_in_again(user)["errcode"] == LOGIN_AFTER[change]
        assert "errcode" in attempt(user, "GET", "/account/whoami")
    assert log_in_again(User(home, capital, None))["user_id"] == capital
    file = f"{home.url}/_matrix/client/v1/media/download/{home.name}/{quarantined}"
    assert POOL.request("GET", f"{file}?access_token={ann.token}").status == 404
