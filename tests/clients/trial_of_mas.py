"""Tries a move from Matrix Authentication Service where it meets expiry, removal and faults.

CI does not run it. The tests share one cluster, and run in order:
`tests/run clients trial_of_mas.py`.
"""

import asyncio
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import timedelta
from pathlib import Path
from types import SimpleNamespace

import pytest

from old_server import Synapse
from rigs.synapse import Authority
from servers import PASSWORD, User
from sign_on import App, Site, fetch
from test_move_mas import CLIENT, NOW, THEIRS, Service, TwoClients, hashes, token

NAMES = ["expired", "leaver", "changer", "closer", "locked", "racer", "late", "odd", "taken"]


@pytest.fixture(scope="module")
def scene(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SimpleNamespace]:
    folder = tmp_path_factory.mktemp("mas")
    home = Synapse(Authority(folder))
    home.name = "home.test"
    with home.running, ExitStack() as running:
        home.run(folder, [], "postgres")
        (folder / "site").mkdir()
        site = TwoClients(running, folder / "site", 3600)
        users = {name: home.register(name) for name in NAMES}
        for user in users.values():
            for device in "COMPAT", "APP":
                login = {"type": "m.login.password", "user": user.id, "password": PASSWORD}
                home.call("POST", "/login", login | {"device_id": device})
        home.shut_down()

        mas, ids, tokens = Service(home), {}, {}
        for name, user in users.items():
            ids[name] = own = mas.add("users", username=user.id[1:].split(":")[0])
            stored = "not a hash" if name == "odd" else hashes()[1]
            mas.add("user_passwords", user_id=own, version=1, hashed_password=stored)
            tokens[name] = mas.compat(own, "COMPAT"), mas.oauth(own, "APP")[2]
        mas.add("users", username="unprovisioned")
        mas.compat(ids["odd"], "UNKNOWN TO SYNAPSE")
        mas.compat(ids["odd"], None)
        for name, address in ("odd", "no address"), ("odd", "Two@a.test"), ("late", "two@a.test"):
            mas.add("user_emails", user_id=ids[name], email=address)
        for table in "compat", "oauth2":
            own = f"SELECT {table}_session_id FROM {table}_sessions WHERE user_id = %s"
            ended = f"UPDATE {table}_access_tokens SET expires_at = %s WHERE {table}_session_id IN"
            mas.sql(f"{ended} ({own})", NOW - timedelta(minutes=1), ids["expired"])
        mas.sql("UPDATE users SET locked_at = now() WHERE user_id = %s", ids["locked"])
        provider = {"scope": "openid", "token_endpoint_auth_method": "none", "claims_imports": "{}"}
        for name, client in ("racer", "another"), ("late", "halyard"):
            at = mas.add(
                "upstream_oauth_providers", issuer=site.issuer, client_id=client, **provider
            )
            link = {"upstream_oauth_provider_id": at, "user_id": ids[name], "subject": "7:x"}
            mas.add("upstream_oauth_links", **link)

        uri = f"postgresql://synapse@127.0.0.1:{mas.arguments['port']}/mas"
        (config := folder / "mas.yaml").write_text(json.dumps({"database": {"uri": uri}}))
        (more := folder / "more.yaml").write_text("matrix_authentication_service: {enabled: true}")
        admin = lambda *words, **how: asyncio.run(site.nodes[0].cluster.admin(*words, **how))
        copy = lambda *options: admin(
            "import-synapse", home.config, more, "--mas-config", config, *options
        )
        assert admin("accounts", "create", users["taken"].id, stdin=b"a newcomer's\n")[0] == 0
        reports = [copy("--dry-run"), copy(), copy("--last")]
        # The last pass has failed for its damage, so the service runs again for a while.
        for table in "compat", "oauth2":
            mas.sql(
                f"UPDATE {table}_sessions SET finished_at = now() WHERE user_id = %s", ids["late"]
            )
        mas.add(
            "user_passwords",
            user_id=ids["late"],
            version=1,
            hashed_password=hashes()[0],
            created_at=NOW + timedelta(1),
        )
        reports.append(copy("--last", "--accept-damage"))
        print(*(f"{code}: {text}" for code, text in reports), sep="\n")
        assert [code for code, _ in reports[1:]] == [1, 1, 0]
        site.workers[0].kill()
        yield SimpleNamespace(
            site=site, users=users, tokens=tokens, admin=admin, report=reports[-1][1], folder=folder
        )


def refresh(site: Site, tokens: dict) -> dict:
    if tokens["refresh_token"].startswith("mcr_"):
        return site.app_calls(None, "refreshToken", tokens["refresh_token"])
    fields = {
        "client_id": CLIENT,
        "grant_type": "refresh_token",
        "refresh_token": tokens["refresh_token"],
    }
    return fetch("POST", site.metadata["token_endpoint"], fields=fields, encode_multipart=False)


def is_dead(site: Site, tokens: dict) -> bool:
    """At each of the nodes."""
    codes = {
        it(tokens)["status"] for it in (site.whoami, lambda it: refresh(site, it)) for _ in range(3)
    }
    return codes <= {400, 401}


def test_expired_tokens_are_refreshed(scene: SimpleNamespace) -> None:
    for tokens in scene.tokens["expired"]:
        assert scene.site.whoami(tokens)["soft_logout"]
        assert (
            scene.site.whoami(refresh(scene.site, tokens))["user_id"] == scene.users["expired"].id
        )


def test_a_logout_a_new_password_and_a_deactivation_end_moved_sessions(
    scene: SimpleNamespace,
) -> None:
    site, tokens = scene.site, scene.tokens
    for name in "leaver", "changer", "closer":
        assert {site.whoami(it)["status"] for it in tokens[name] for _ in range(3)} == {200}
    compat, app = tokens["leaver"]
    assert site.app_calls(User(site, "", compat["access_token"]), "logout")["status"] == 200
    assert is_dead(site, compat) and site.whoami(app)["status"] == 200
    code, said = scene.admin(
        "accounts", "reset-password", scene.users["changer"].id, stdin=b"a new password\n"
    )
    assert code == 0, said
    assert site.log_in(scene.users["changer"].id, THEIRS)["status"] == 403
    assert scene.admin("accounts", "deactivate", scene.users["closer"].id, "--for-good")[0] == 0
    assert all(is_dead(site, it) for it in (*tokens["changer"], *tokens["closer"]))


def test_a_locked_account_opens_only_when_it_is_unlocked(scene: SimpleNamespace) -> None:
    site = scene.site
    for tokens in scene.tokens["locked"]:
        assert site.whoami(tokens)["errcode"] == "M_USER_LOCKED"
    assert scene.admin("accounts", "unlock", scene.users["locked"].id)[0] == 0
    assert [site.whoami(refresh(site, it))["status"] for it in scene.tokens["locked"]] == [200, 200]


def test_refreshes_that_race_leave_one_session(scene: SimpleNamespace) -> None:
    site, (_, app) = scene.site, scene.tokens["racer"]
    with ThreadPoolExecutor() as pool:
        answers = list(pool.map(lambda _: refresh(site, app), range(6)))
    assert {site.whoami(it)["device_id"] for it in answers} == {"APP"}
    assert site.whoami(refresh(site, answers[0]))["status"] == 200 and is_dead(site, app)
    as_access = {"access_token": scene.tokens["racer"][0]["refresh_token"]}
    as_refresh = {"refresh_token": scene.tokens["racer"][0]["access_token"]}
    assert site.whoami(as_access)["status"] == 401 and refresh(site, as_refresh)["status"] == 400
    assert site.whoami({"access_token": token("mat") + "x" * 4000})["status"] == 401


def test_a_second_last_pass_takes_back_what_has_ended(scene: SimpleNamespace) -> None:
    assert all(is_dead(scene.site, it) for it in scene.tokens["late"])
    assert scene.site.log_in(scene.users["late"].id, THEIRS)["status"] == 403


def test_a_name_that_is_taken_here_gets_no_session(scene: SimpleNamespace) -> None:
    assert all(is_dead(scene.site, it) for it in scene.tokens["taken"])
    assert scene.site.log_in(scene.users["taken"].id, THEIRS)["status"] == 403


def test_links_go_to_the_provider_with_their_client_id(scene: SimpleNamespace) -> None:
    (app := App(scene.site)).authorize()
    scene.site.sign_in_at_provider("7:x")
    assert scene.site.whoami(app.finish())["user_id"] == scene.users["late"].id


@pytest.mark.parametrize("loss", ["unprovisioned", "no address", "share two@a.test"])
def test_the_report_names_each_loss(scene: SimpleNamespace, loss: str) -> None:
    assert loss in scene.report


def test_moved_sessions_outlast_a_restore(scene: SimpleNamespace, tmp_path: Path) -> None:
    site, backup = scene.site, tmp_path / "backup"
    assert scene.admin("backup", backup)[0] == 0
    for node in site.nodes:
        if node.is_running():
            node.stop()
        node.wipe()
    assert scene.admin("restore", backup, "--take-over", on="data")[0] == 0
    for node in site.nodes:
        node.start()
    for node in site.nodes:
        node.process.wait_until(node.is_healthy)
    compat, app = scene.tokens["leaver"]
    assert is_dead(site, compat) and site.whoami(app)["status"] == 200
    assert site.whoami(refresh(site, app))["device_id"] == "APP"
