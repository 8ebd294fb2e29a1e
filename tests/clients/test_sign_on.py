"""Every way to log in, in a real browser. Each request goes to another worker than the last."""

import base64
import json
import os
import re
import signal
import sqlite3
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, closing
from pathlib import Path
from urllib.parse import urlencode

import pytest
import urllib3

from conftest import MATRIX_SDK
from old_server import Synapse
from rigs.launch import Node
from rigs.synapse import Authority
from servers import PASSWORD, Program, User, eventually
from sign_on import DEVICE_GRANT, GUIDE, App, Site, fetch, parameters

MARKUP = '<img src=x onerror="alert(1)">' + "W" * 40


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Site]:
    with ExitStack() as running:
        yield Site(running, tmp_path_factory.mktemp("site"), lifetime_s=3600)


def admin(site: Site, *words: str) -> None:
    config = site.nodes[-1].config
    subprocess.run([site.binary, "admin", "--config", config, *words], check=True)


def refresh(site: Site, tokens: dict) -> dict:
    return site.attempt("POST", "/v3/refresh", {"refresh_token": tokens["refresh_token"]})


def legacy_login(site: Site, subject: str) -> dict:
    """The body of the `/login` that ends it."""
    site.open(f"{site.url}/_matrix/client/v3/login/sso/redirect", redirectUrl=site.app)
    assert "127.0.0.1 asks for full access" in site.press("Go", {"Subject": subject})["text"]
    return {"type": "m.login.token", "token": parameters(site.press("Allow"))["loginToken"]}


def test_a_refresh_can_be_repeated_until_its_answer_has_been_used(site: Site) -> None:
    ann = site.register("ann")
    first = site.log_in(ann.id, refresh_token=True)
    assert first["expires_in_ms"] == 3_600_000 and "expires_in_ms" not in site.log_in(ann.id)
    path = f"/rooms/{ann.create_room(False)}/send/m.room.message/once"
    sent = site.call("PUT", path, {"body": "hi"}, first["access_token"])
    _lost, second = refresh(site, first), refresh(site, first)
    third = refresh(site, second)
    assert site.whoami(third)["device_id"] == first["device_id"]
    assert site.whoami(first)["soft_logout"] and site.whoami(second) == site.whoami(third)
    assert site.call("PUT", path, {"body": "hi"}, third["access_token"]) == sent

    admin(site, "accounts", "lock", ann.id)
    assert refresh(site, third)["soft_logout"]
    admin(site, "accounts", "unlock", ann.id)
    last = refresh(site, third)
    site.call("POST", "/logout", {}, last["access_token"])
    for refusal in site.whoami(first), site.whoami(last), refresh(site, last):
        assert refusal["errcode"] == "M_UNKNOWN_TOKEN" and "soft_logout" not in refusal


@pytest.mark.parametrize("spent", ["parent", "sibling"])
def test_a_spent_refresh_token_ends_its_session_and_no_other(site: Site, spent: str) -> None:
    ann = site.register("ann")
    parent, other = (site.log_in(ann.id, refresh_token=True) for _ in "12")
    sibling, newest = refresh(site, parent), refresh(site, refresh(site, parent))
    assert refresh(site, {"parent": parent, "sibling": sibling}[spent])["status"] == 401
    assert site.whoami(newest)["status"] == refresh(site, newest)["status"] == 401
    assert site.whoami(other)["status"] == 200


def test_a_request_that_a_paused_worker_held_ends_no_session(site: Site) -> None:
    (app := App(site)).authorize()
    site.sign_in(site.register("ann").id)
    code, worker = parameters(site.press("Allow"))["code"], site.workers[0]
    held = {"client_id": app.id, "redirect_uri": app.redirect, "code_verifier": app.verifier}

    def post(to: Node, timeout_s: float | None = None, **fields: str) -> dict:
        url, form = f"{to.url}/_matrix/sign-on/token", urlencode(held | fields)
        return urllib3.request("POST", url, body=form, timeout=timeout_s, retries=False).json()

    def retried(**fields: str) -> dict:
        with pytest.raises(urllib3.exceptions.ReadTimeoutError):
            post(worker, 0.2, **fields)
        return post(site.workers[1], **fields)

    site.processes[0].send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, site.processes[0].pid, os.WSTOPPED)
    try:
        tokens = retried(grant_type="authorization_code", code=code)
        for _ in range(2):
            tokens = retried(grant_type="refresh_token", refresh_token=tokens["refresh_token"])
    finally:
        site.processes[0].send_signal(signal.SIGCONT)
    again = lambda: post(worker, grant_type="refresh_token", refresh_token=tokens["refresh_token"])
    for _ in range(10):
        eventually("the session lasts", lambda: "access_token" in again())


def test_a_refresh_leaves_messages_as_cheap_as_they_were(site: Site) -> None:
    ann, worker = site.register("ann"), site.workers[0]
    room, tokens = ann.create_room(False), site.log_in(ann.id, refresh_token=True)
    url = f"{worker.url}/_matrix/client/v3/rooms/{room}/send/m.room.message/"

    def is_checked_from_memory() -> bool:
        counter = r"^halyard_messages_fenced_total.*"
        fenced = lambda: re.findall(counter, worker.metrics(), re.MULTILINE)
        before, headers = fenced(), {"Authorization": f"Bearer {tokens['access_token']}"}
        assert fetch("PUT", url + uuid.uuid4().hex, json={}, headers=headers)["status"] == 200
        return fenced() == before

    assert not is_checked_from_memory()
    for _ in range(5):
        eventually("the worker holds the session", is_checked_from_memory)
        replaced, tokens = (
            {"Authorization": f"Bearer {tokens['access_token']}"},
            refresh(site, tokens),
        )
        # The token is replaced, which costs one fence unless its shard is read ahead just then.
        # Prompt further refreshes cost none.
        is_checked_from_memory()
        assert is_checked_from_memory()
        assert fetch("PUT", url + uuid.uuid4().hex, json={}, headers=replaced)["status"] == 401
        for _ in range(4):
            tokens = refresh(site, tokens)
            assert is_checked_from_memory()
        tokens = site.log_in(ann.id, refresh_token=True)


def test_a_code_works_once_and_only_on_its_terms(site: Site) -> None:
    app, ann = App(site, MARKUP), site.register("ann")
    for mistake in [
        {"redirect_uri": f"{site.app}/elsewhere"},
        {"code_challenge": None},
        {"code_challenge_method": "plain"},
        {"scope": "urn:matrix:client:api:*"},
        {"client_id": "unknown"},
    ]:
        assert app.authorize(**mistake)["title"] == "That did not work"
    app.authorize(response_mode="fragment")
    assert "password is wrong" in site.sign_in(MARKUP)["text"]
    assert "password is wrong" in site.sign_in(ann.id, "a guess")["text"]
    assert MARKUP in site.sign_in(ann.id)["text"]
    arrival = site.press("Allow")
    assert "#code=" in arrival["url"] and parameters(arrival)["state"] == "a & b"
    code = parameters(arrival)["code"]
    assert app.redeem(code, code_verifier=None)["error"] == "invalid_request"
    for mistake in [
        {"code_verifier": "x" * 43},
        {"redirect_uri": f"{site.app}/elsewhere"},
        {"client_id": App(site).id},
    ]:
        assert app.redeem(code, **mistake)["error"] == "invalid_grant"
    assert (
        site.attempt("POST", "/v3/login", {"type": "m.login.token", "token": code})["status"] == 403
    )
    tokens = app.redeem(code)
    assert site.whoami(tokens)["device_id"] == app.device
    assert app.redeem(code, code_verifier="x" * 43)["error"] == "invalid_grant"
    assert site.whoami(tokens)["status"] == 200, "whoever has only seen the code ends nothing"
    assert app.redeem(code)["error"] == "invalid_grant"
    assert site.whoami(tokens)["status"] == 401

    app.authorize()
    site.sign_in(ann.id)
    tokens = app.finish()
    assert app.redeem(code)["error"] == "invalid_grant" and site.whoami(tokens)["status"] == 200
    again = {"grant_type": "refresh_token", "refresh_token": tokens["refresh_token"]}
    assert App(site).post("token", **again)["error"] == "invalid_grant"
    for _ in range(2):
        assert app.post("revocation", token=tokens["refresh_token"])["status"] == 200
    assert site.whoami(tokens)["status"] == 401
    assert app.post("token", **again)["error"] == app.redeem(code)["error"] == "invalid_grant"


def test_a_client_of_the_draft_api_gets_the_id_token_that_it_insists_on(site: Site) -> None:
    app, ann = App(site), site.register("ann")
    discovery = f"{site.metadata['issuer']}.well-known/openid-configuration"
    assert discovery.startswith(f"{site.url}/_matrix/") and fetch("GET", discovery) == site.metadata
    assert fetch("GET", site.metadata["jwks_uri"])["keys"] == []
    scope = "openid " + app.scope.replace("matrix:client", "matrix:org.matrix.msc2967.client")
    app.authorize(scope=scope, nonce="once")
    site.sign_in(ann.id)
    claims = json.loads(base64.urlsafe_b64decode(app.finish()["id_token"].split(".")[1] + "=="))
    ours = {"iss": site.metadata["issuer"], "aud": app.id, "sub": ann.id, "nonce": "once"}
    assert ours.items() <= claims.items() and claims["exp"] > claims["iat"]


def test_a_flow_goes_on_only_in_the_browser_that_began_it(site: Site) -> None:
    App(site).authorize()
    site.sign_in(site.register("ann").id)
    site.browser.ask("forget")
    assert "another browser" in site.press("Allow")["text"]


@pytest.mark.parametrize("answer", ["Cancel", "Allow"])
def test_a_device_without_a_browser_gets_its_users_answer(site: Site, answer: str) -> None:
    app, ann = App(site), site.register("ann")
    codes = app.post("device_authorization", scope=app.scope)
    poll = lambda: app.post("token", grant_type=DEVICE_GRANT, device_code=codes["device_code"])
    enter = lambda code: site.press("Continue", {"The code that your device shows": code})
    site.open(codes["verification_uri"])
    assert "mistyped" in enter(codes["user_code"][:-1] + "A")["text"]
    enter(codes["user_code"].lower().replace("-", " "))
    assert codes["user_code"] in site.sign_in(ann.id)["text"]
    assert poll()["error"] == "authorization_pending"
    site.press(answer)

    site.open(codes["verification_uri_complete"])
    site.sign_in(site.register("onlooker").id)
    assert "answered already" in site.press("Allow")["text"]
    if answer == "Allow":
        assert site.whoami(poll())["user_id"] == ann.id
    assert poll()["error"] == {"Allow": "invalid_grant", "Cancel": "access_denied"}[answer]


def test_a_name_at_the_provider_opens_no_account_of_that_name(site: Site) -> None:
    def user_of(subject: str, chosen: str = "") -> str:
        (app := App(site)).authorize()
        page = site.sign_in_at_provider(subject)
        if chosen:
            assert "is taken" in page["text"]
            site.press("Create account", {"User name": chosen})
        return site.whoami(app.finish())["user_id"]

    assert user_of("1:Olga") == user_of("1:Olga") == "@olga:home.test"
    assert site.call("GET", "/profile/@olga:home.test") == {"displayname": "Known <b>There</b>"}
    assert user_of("2:olga", chosen="olga2") == user_of("2:olga") == "@olga2:home.test"
    ann = site.register("ann")
    subject = "3:" + ann.id[1:].split(":")[0]
    assert user_of(subject, chosen="not.ann") == "@not.ann:home.test"
    admin(site, "accounts", "link", ann.id, "--provider", "oidc", "--subject", subject)
    assert user_of(subject) == ann.id
    admin(site, "accounts", "lock", ann.id)
    site.open(site.metadata["account_management_uri"])
    assert "locked" in site.sign_in_at_provider(subject)["text"]


def test_an_older_client_logs_in_and_confirms_through_the_provider(site: Site) -> None:
    sso = {"type": "m.login.sso", "identity_providers": [{"id": "oidc", "name": "Example ID"}]}
    assert sso in site.call("GET", "/login")["flows"]
    phone, laptop = (site.call("POST", "/login", body := legacy_login(site, "4:old")) for _ in "12")
    assert site.attempt("POST", "/v3/login", body)["status"] == 403
    assert site.log_in("old", "")["status"] == 403

    def delete(whose: dict, **more: object) -> dict:
        body = {"devices": [whose["device_id"]], **more}
        return site.attempt("POST", "/v3/delete_devices", body, phone["access_token"])

    challenge = delete(laptop)
    assert challenge["flows"][0] == {"stages": ["m.login.sso"]}
    auth = {"session": challenge["session"]}
    legacy_login(site, "5:other")
    for subject, status in ("5:other", 401), ("4:old", 200):
        # At another address than the public one, as a client may know it.
        worker = site.workers[0].url
        site.open(f"{worker}/_matrix/client/v3/auth/m.login.sso/fallback/web", **auth)
        assert "sign some of your devices out" in site.press("Go", {"Subject": subject})["text"]
        assert "authDone" in site.press("Allow")["text"]
        assert delete(phone, auth=auth)["status"] == 401
        assert delete(laptop, auth=auth)["status"] == status
    assert [site.whoami(it)["status"] for it in (phone, laptop)] == [200, 401]


def test_the_directory_checks_the_passwords_of_its_own_people(site: Site) -> None:
    for name, password in ("lea", "a guess"), ("lea", ""), ("le*", "lea in ldap"):
        assert site.log_in(name, password)["status"] == 403
    (app := App(site)).authorize()
    site.sign_in("Lea", "lea in ldap")
    assert site.whoami(tokens := app.finish())["user_id"] == "@lea:home.test"
    lea = User(site, "@lea:home.test", site.log_in("lea", "lea in ldap")["access_token"])
    assert lea.call("GET", f"/profile/{lea.id}") == {"displayname": "Lea Listed"}
    auth = {"auth": {"type": "m.login.password", "user": "lea", "password": "lea in ldap"}}
    lea.call("DELETE", f"/devices/{app.device}", auth)
    assert site.whoami(tokens)["status"] == 401
    own = {"new_password": PASSWORD, **auth}
    assert site.attempt("POST", "/v3/account/password", own, lea.token)["status"] == 403
    for user, has_own in (lea, False), (site.register("ann"), True):
        offered = user.call("GET", "/capabilities")["capabilities"]["m.change_password"]
        assert offered == {"enabled": has_own}

    legacy_login(site, "6:twin")
    assert "not linked" in site.log_in("twin", "twin in ldap")["error"]


def test_the_account_page_does_what_clients_leave_to_it(site: Site) -> None:
    page, app = site.metadata["account_management_uri"], App(site, MARKUP)
    app.authorize(prompt="create")
    site.press("Create account", {"User name": "newcomer", "Password": PASSWORD})
    user = User(site, "@newcomer:home.test", (tokens := app.finish())["access_token"])

    def upload(letter: str) -> dict:
        public = letter * 42 + "A"
        key = {"user_id": user.id, "usage": ["master"], "keys": {f"ed25519:{public}": public}}
        return site.attempt(
            "POST", "/v3/keys/device_signing/upload", {"master_key": key}, user.token
        )

    assert upload("B")["status"] == 200
    site.open(upload("C")["params"]["m.oauth"]["url"])
    site.sign_in(user.id)
    assert upload("C")["status"] == 401
    site.press("Allow the reset")
    assert upload("C")["status"] == 200

    site.log_in(user.id, initial_device_display_name="Laptop")
    site.open(page, action="org.matrix.device_delete", device_id=app.device)
    assert MARKUP in site.sign_in(user.id)["text"] and site.whoami(tokens)["status"] == 200
    assert "Laptop" in site.press(f"Sign out {app.device}")["text"]
    assert site.whoami(tokens)["status"] == 401
    site.press("Save name", {"Display name": MARKUP})
    assert site.call("GET", f"/profile/{user.id}") == {"displayname": MARKUP}
    site.press("Change password", {"Password": "another long password"})

    admin(site, "accounts", "suspend", user.id)
    site.open(page)
    site.sign_in(user.id, "another long password")
    assert "suspended" in site.press("Save name", {"Display name": "Spam"})["text"]
    assert site.call("GET", f"/profile/{user.id}") == {"displayname": MARKUP}

    site.open(page, action="org.matrix.account_deactivate")
    site.sign_in(user.id, "another long password")
    site.press("Close my account for good")
    assert site.log_in(user.id)["errcode"] == "M_USER_DEACTIVATED"


def test_a_move_from_synapse_keeps_links_and_refresh_tokens(site: Site, tmp_path: Path) -> None:
    old = Synapse(Authority(tmp_path))
    old.name = site.name
    with old.running:
        old.run(tmp_path, [], "sqlite")
        ann = old.register("ann")
        login = {"type": "m.login.password", "user": ann.id, "password": PASSWORD}
        tokens = [old.call("POST", "/login", login | {"refresh_token": True})]
        for _ in range(2):
            tokens.append(old.call("POST", "/refresh", tokens[-1]))
    with closing(sqlite3.connect(tmp_path / "synapse.db")) as database, database:
        columns = "user_external_ids (auth_provider, external_id, user_id)"
        database.execute(f"INSERT INTO {columns} VALUES ('oidc', '8:moved', ?)", [ann.id])
        database.execute("INSERT INTO registration_tokens VALUES ('all', 9999999999, 0, 2, NULL)")
    with closing(sqlite3.connect(tmp_path / "synapse.db")) as trial:
        others = [("@listed:a", None, None), ("@own:a", "$2b", None), ("@puppet:a", "", "irc")]
        columns = "users (name, password_hash, appservice_id)"
        trial.execute("UPDATE users SET password_hash = NULL")
        trial.executemany(f"INSERT INTO {columns} VALUES (?, ?, ?)", others)
        (to_link,) = re.findall('psql .*?"(.*?)"', GUIDE, re.DOTALL)
        assert trial.execute(to_link).fetchall() == [("@listed:a",)]
    for flags in [], ["--last"]:
        admin(site, "import-synapse", str(old.config), *flags)
    admin(site, "accounts", "revoke-token", "all")

    # The answer to the last refresh may have been lost.
    spent, kept, newest = tokens
    assert site.whoami(newest)["status"] == 200 and refresh(site, spent)["status"] == 401
    first, second = refresh(site, kept), refresh(site, kept)
    assert site.whoami(first)["device_id"] == site.whoami(second)["device_id"] == spent["device_id"]
    assert refresh(site, second)["status"] == 200
    assert refresh(site, kept)["status"] == site.whoami(newest)["status"] == 401
    assert site.call("POST", "/login", legacy_login(site, "8:moved"))["user_id"] == ann.id


def test_a_wrong_setting_is_named(site: Site, tmp_path: Path) -> None:
    plan, wrong = (site.folder / "plan.toml").read_text(), tmp_path / "plan.toml"
    for key, line in {
        "public_url": "",
        "token_lifetime_s": "token_lifetime_s = 0",
        "issuer": 'issuer = "id.example.org"',
        "client_id": "",
        "client_secret_file": 'client_secret = "x"',
        "offline_access": "",
        "url": 'url = "ldap.example.org:636"',
        "base": "",
        "bind_password_file": "",
    }.items():
        wrong.write_text(re.sub(f"^{key} = .*", line, plan, flags=re.MULTILINE))
        command = [site.binary, "cluster", "plan", wrong, "--out", tmp_path]
        run = subprocess.run(command, capture_output=True, text=True, check=False)
        assert run.returncode != 0 and key in run.stderr, run.stderr


def test_a_login_outlives_the_workers_that_began_it(site: Site) -> None:
    (app := App(site)).authorize()
    site.press("Continue with Example ID")
    for worker, step in enumerate([("Go", {"Subject": "7:survivor"}), ("Allow",)], start=1):
        site.processes[worker].kill()
        site.processes[worker].wait()
        arrival = site.press(*step)
    assert site.whoami(app.redeem(parameters(arrival)["code"]))["user_id"] == "@survivor:home.test"


def test_matrix_sdk_refreshes_while_it_syncs_until_it_is_revoked(tmp_path: Path) -> None:
    with ExitStack() as running:
        site = Site(running, tmp_path, lifetime_s=5)
        ann, bob = site.register("ann"), site.register("bob")
        room, idle = ann.create_room(False), site.log_in(ann.id, refresh_token=True)
        device = Program(*site.trusting, MATRIX_SDK, "oauth", site.url, site.app, "", tmp_path)
        running.callback(device.stop)
        site.open(device.greeting["url"])
        site.sign_in(bob.id)
        print(site.press("Allow")["url"], file=device.process.stdin, flush=True)
        tokens = [json.loads(device.process.stdout.readline())["token"]]
        bob.call("POST", f"/join/{room}", {})

        def reads_on() -> int:
            body = {"msgtype": "m.text", "body": (text := str(len(tokens)))}
            ann.call("PUT", f"/rooms/{room}/send/m.room.message/{text}", body)
            eventually("it arrives", lambda: text in device.ask("messages", room=room))
            tokens.append(device.ask("token"))
            return len(set(tokens))

        eventually("it has refreshed twice", lambda: reads_on() >= 3)
        assert re.search("UnknownToken|InvalidGrant|invalid_grant", device.ask("revoke"))
        assert len(bob.call("GET", "/devices")["devices"]) == 1

        for method, path, body in [
            ("GET", "/v3/sync", None),
            ("POST", "/unstable/org.matrix.simplified_msc3575/sync", {}),
            ("PUT", f"/v3/rooms/{room}/send/m.room.message/late", {"body": "late"}),
            ("GET", "/v1/media/config", None),
        ]:
            refusal = site.attempt(method, path, body, idle["access_token"])
            assert (refusal["errcode"], refusal["soft_logout"]) == ("M_UNKNOWN_TOKEN", True)
        assert refresh(site, idle)["status"] == 200
