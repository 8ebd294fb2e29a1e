"""Any series of passes, failed ones included, ends as one pass into an empty cluster does.

Between passes a real Synapse adds and removes things of every kind. MOVE_SEED picks another play.
"""

import os
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random

import pytest

from changing_server import Life
from old_server import Synapse, attempt, history
from rigs.synapse import Authority
from servers import PASSWORD, POOL, Halyard, User, eventually
from test_providers import start_site, title_after

SEED = os.environ.get("MOVE_SEED", "1")


class Successor(Halyard):
    """It has no peers, so it shows only what it was given."""

    def __init__(self, running: ExitStack, folder: Path, home: Synapse) -> None:
        super().__init__(home.name)
        (media := folder / "media").mkdir(parents=True)
        more = f'rate_limits = false\n[media]\nfolder = "{media}"\n'
        self.site = start_site(running, folder, home.name, more)
        self.url = self.site.url
        self.importer = [self.binary, "admin", "--config", self.site.config]
        self.importer += ["import-synapse", home.config]

    def copy(self, *options: str, code: int = 0, timeout: float | None = None) -> None:
        command = [*self.importer, *options]
        run = subprocess.run(command, check=False, timeout=timeout, capture_output=True, text=True)
        print(run.stdout + run.stderr)
        assert (run.returncode, "Damaged:\n  the file" in run.stdout) == (code, code == 1)


def start(running: ExitStack, folder: Path, database: str, **more: object) -> list[Synapse]:
    authority = Authority(folder)
    home, away = Synapse(authority), Synapse(authority)
    for name, server, peer, kind in ("home", home, away, database), ("away", away, home, "sqlite"):
        (folder / name).mkdir()
        running.callback(server.stop)
        server.run(folder / name, [peer.name], kind, **more)
    return [home, away]


def view_of(server: Successor, life: Life) -> dict[str, object]:
    def ask(user: User, path: str, body: dict | None = None) -> dict:
        answer = life.ask(User(server, user.id, user.token), "POST" if body else "GET", path, body)
        return answer | {"error": None}

    root, view = life.root, {}
    paths = [f"/directory/room/{alias}" for alias in life.aliases]
    paths += [f"/_synapse/admin/v1/registration_tokens/{name}" for name in life.NAMES]
    paths += [f"/_synapse/admin/v1/rooms/{room}/block" for room in life.all_rooms]
    paths += [f"/_matrix/client/v1/media/download/{server.name}/{it}" for it in life.files]
    for user in life.users:
        paths += [f"/_synapse/admin/v2/users/{user.id}", f"/profile/{user.id}"]
        paths += [f"/_synapse/admin/v1/users/{user.id}/media"]
    view |= {path: ask(root, path) for path in [*paths, "/publicRooms"]}
    view["keys"] = ask(root, "/keys/query", {"device_keys": {it.id: [] for it in life.users}})
    for name in life.NAMES:
        view[f"link {name}"] = title_after(server.site, "anyone", sub=name, name="N")
    for user in root, *life.users:
        for path in "/pushers", "/pushrules/", "/room_keys/version", "/room_keys/keys?version=1":
            view[f"{path} of {user.id}"] = ask(user, path)
        view[f"devices of {user.id}"] = devices = ask(user, "/devices")
        logins = ask(root, f"/_synapse/admin/v2/users/{user.id}/devices")
        view[f"logins of {user.id}"] = logins
        # These very requests move that date. The one that was moved in is the last login's.
        for device in [*devices.get("devices", []), *logins.get("devices", [])]:
            del device["last_seen_ts"]
        sync = ask(user, '/sync?filter={"room":{"include_leave":true}}')
        rooms = sync.get("rooms", {})
        data = lambda part: {
            it["type"]: it for it in part.get("account_data", {}).get("events", [])
        }
        view[f"data of {user.id}"] = data(sync)
        for section in "join", "invite", "leave":
            view[f"{section} of {user.id}"] = {
                room: data(it) for room, it in rooms.get(section, {}).items()
            }
        for part in "status", "to_device", "device_one_time_keys_count":
            view[f"{part} of {user.id}"] = sync.get(part)
        for room in life.all_rooms:
            view[f"{room} for {user.id}"] = history(User(server, user.id, user.token), room)
    for nth, (session, refresh_token) in enumerate(life.sessions):
        view[f"session {nth}"] = ask(session, "/account/whoami")
        view[f"refresh {nth}"] = ask(root, "/refresh", {"refresh_token": refresh_token})["status"]
    return view


@pytest.mark.parametrize("database", ["postgres", "sqlite"])
def test_a_series_of_passes_ends_as_one_pass_does(database: str, tmp_path: Path) -> None:
    with ExitStack() as running:
        listing = {"room_list_publication_rules": [{"action": "allow"}]}
        home, away = start(running, tmp_path, database, **listing, **Life.SETTINGS)
        series, single = (Successor(running, tmp_path / it, home) for it in ["series", "single"])
        life = Life(home, away, chance := Random(f"{SEED} {database}"))
        for kind in ["plain", *chance.sample(["plain", "killed", "failed"], 3), "failed"]:
            life.go_on()
            print(f"A {kind} pass")
            if kind == "failed":
                with life.lacking_a_file():
                    home.shut_down()
                    series.copy("--last", code=1)
                home.start_again()
            else:
                with suppress(subprocess.TimeoutExpired):
                    series.copy(timeout=chance.random() / 2 if kind == "killed" else None)
        life.go_on()
        for user in life.users[1:]:
            life.edit_account(user, locked=False)
        home.shut_down()
        for server in series, single:
            server.copy("--last")
        got, wanted = view_of(series, life), view_of(single, life)
        assert all(wanted[f"{room} for {life.root.id}"] for room in life.rooms)
        # A stay is not on record if Synapse fetched it again only after a pass had gone by it.
        for user in life.users:
            is_out = life.shared not in wanted[f"join of {user.id}"]
            if is_out and user.id in life.purged_stays:
                seen, allowed = (it.pop(f"{life.shared} for {user.id}") for it in (got, wanted))
                assert seen == [event for event in allowed if event in seen]
                for view in () if seen else (got, wanted):
                    view[f"leave of {user.id}"].pop(life.shared, None)
        differing = [f"{it}:\n  {got[it]}\n  {wanted[it]}" for it in got if got[it] != wanted[it]]
        assert not differing, "\n".join(differing)


def test_sessions_end_when_they_would_have(tmp_path: Path) -> None:
    home = Synapse(Authority(tmp_path))
    with home.running:
        home.run(tmp_path, [], "sqlite")
        server, ann = Successor(home.running, tmp_path / "halyard", home), home.register("ann")
        room = ann.create_room(False)
        login = {"type": "m.login.password", "user": ann.id, "password": PASSWORD}
        plain, stale, bounded = (
            home.call("POST", "/login", login | {"refresh_token": True}) for _ in range(3)
        )
        home.shut_down()
        server.copy()
        end = time.time() + 30
        for change, token in [
            ("access_tokens SET valid_until_ms", plain["access_token"]),
            ("refresh_tokens SET expiry_ts", stale["refresh_token"]),
            ("refresh_tokens SET ultimate_session_expiry_ts", bounded["refresh_token"]),
        ]:
            home.sql(f"UPDATE {change} = ? WHERE token = ?", int(end * 1000), token)
        server.copy("--last")

        def refresh(tokens: dict) -> dict:
            body = {"refresh_token": tokens["refresh_token"]}
            return attempt(User(server, ann.id, ann.token), "POST", "/refresh", body)

        def soft_logouts(tokens: dict) -> list[object]:
            device = User(server, ann.id, tokens["access_token"])
            answers = [attempt(device, "GET", path) for path in ["/account/whoami", "/sync"]]
            answers.append(attempt(device, "PUT", f"/rooms/{room}/send/a/{time.time()}", {}))
            return [answer.get("soft_logout", answer.get("errcode")) for answer in answers]

        renewed = refresh(refresh(bounded))
        assert soft_logouts(plain) + soft_logouts(renewed) == [None] * 6
        eventually("their time has passed", lambda: time.time() > end)
        assert soft_logouts(plain) + soft_logouts(renewed) == [True] * 6
        assert all(refresh(it).get("soft_logout") for it in [stale, bounded, renewed])
        assert soft_logouts(refresh(plain)) == [None] * 3


@pytest.mark.parametrize(("bridges", "status"), [([], 200), (["irc"], 403)])
def test_no_token_is_an_admins_if_a_bridge_may_have_got_it(
    bridges: list[str], status: int, tmp_path: Path
) -> None:
    home = Synapse(Authority(tmp_path))
    with home.running:
        home.run(tmp_path, [], "sqlite")
        server, ann = Successor(home.running, tmp_path / "halyard", home), home.register("ann")
        home.shut_down()
        home.sql("UPDATE users SET admin = 1")
        for bridge in bridges:
            home.sql("INSERT INTO application_services_state (as_id) VALUES (?)", bridge)
        server.copy("--last")
        login = {"type": "m.login.password", "user": ann.id, "password": PASSWORD}
        tokens = [ann.token, server.call("POST", "/login", login)["access_token"]]
        url = f"{server.url}/_synapse/admin/v1/server_version?access_token="
        assert [POOL.request("GET", url + it).status for it in tokens] == [status, 200]
