"""A move from a Synapse whose logins are in Matrix Authentication Service.

The service itself is not run. Its tables are made here, with the columns that Halyard reads. With
MAS_MIGRATIONS naming the folder of the service's own .sql files, those make them instead.
"""

import asyncio
import base64
import hashlib
import json
import os
import secrets
import subprocess
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta
from pathlib import Path
from types import SimpleNamespace

import bcrypt
import psycopg2
import pytest
from cryptography.hazmat.primitives.kdf.argon2 import Argon2id

from old_server import Synapse
from rigs.synapse import Authority
from servers import PASSWORD, Gateway, User, eventually
from sign_on import App, Site, fetch

TABLES = {
    "users": "user_id uuid, username text, locked_at timestamptz, deactivated_at timestamptz,"
    "can_request_admin bool",
    "user_passwords": "user_password_id uuid, user_id uuid, hashed_password text, version int",
    "user_emails": "user_email_id uuid, user_id uuid, email text",
    "user_unsupported_third_party_ids": "user_id uuid",
    "user_registration_tokens": "user_registration_token_id uuid, token text,"
    "revoked_at timestamptz",
    "queue_jobs": "queue_job_id uuid, queue_name text, payload jsonb",
    "personal_sessions": "revoked_at timestamptz",
    "compat_sessions": "compat_session_id uuid, user_id uuid, device_id text,"
    "finished_at timestamptz",
    "compat_access_tokens": "compat_access_token_id uuid, compat_session_id uuid,"
    "access_token text, expires_at timestamptz",
    "compat_refresh_tokens": "compat_refresh_token_id uuid, compat_session_id uuid,"
    "compat_access_token_id uuid, refresh_token text, consumed_at timestamptz",
    "oauth2_clients": "oauth2_client_id uuid, token_endpoint_auth_method text,"
    "grant_type_authorization_code bool, grant_type_refresh_token bool",
    "oauth2_sessions": "oauth2_session_id uuid, oauth2_client_id uuid, user_id uuid,"
    "scope_list text[], finished_at timestamptz",
    "oauth2_access_tokens": "oauth2_access_token_id uuid, oauth2_session_id uuid,"
    "access_token text, expires_at timestamptz, revoked_at timestamptz, first_used_at timestamptz",
    "oauth2_refresh_tokens": "oauth2_refresh_token_id uuid, oauth2_session_id uuid,"
    "oauth2_access_token_id uuid, refresh_token text, consumed_at timestamptz,"
    "revoked_at timestamptz, next_oauth2_refresh_token_id uuid",
    "upstream_oauth_providers": "upstream_oauth_provider_id uuid PRIMARY KEY, issuer text,"
    "human_name text, claims_imports jsonb, disabled_at timestamptz, scope text, client_id text,"
    "token_endpoint_auth_method text",
    "upstream_oauth_links": "upstream_oauth_link_id uuid, upstream_oauth_provider_id uuid,"
    "user_id uuid, subject text",
}
NOW = datetime.now(UTC)
PEPPER = b"any \xff bytes\n"
CLIENT = "01HQW90Z35CMXFJWQPHC3BGZGQ"
THEIRS = "the password at the service"


class Service:
    """Its database."""

    def __init__(self, home: Synapse) -> None:
        self.arguments = home.database["args"] | {"dbname": "mas"}
        where = ["-h", "127.0.0.1", "-p", str(self.arguments["port"]), "-U", "synapse"]
        subprocess.run(["createdb", *where, "mas"], check=True)
        self.sql("CREATE TABLE _sqlx_migrations (version bigint, success bool)")
        self.sql("INSERT INTO _sqlx_migrations VALUES (20260720134722, TRUE)")
        if folder := os.environ.get("MAS_MIGRATIONS"):
            files = [f"--file={it}" for it in sorted(Path(folder).glob("*.sql"))]
            subprocess.run(["psql", "-q", *where, *files, "mas"], check=True)
            return
        for table, columns in TABLES.items():
            self.sql(f"CREATE TABLE {table} ({columns}, created_at timestamptz)")

    def sql(self, statement: str, *values: object) -> None:
        with closing(psycopg2.connect(**self.arguments)) as connection, connection:
            connection.cursor().execute(statement, values)

    def add(self, table: str, **row: object) -> str:
        """Gives the row's id."""
        row = {f"{table[:-1]}_id": (new := str(uuid.uuid4())), "created_at": NOW} | row
        marks = ", ".join(["%s"] * len(row))
        self.sql(f"INSERT INTO {table} ({', '.join(row)}) VALUES ({marks})", *row.values())
        return new

    def compat(self, user: str, device: str, access: str = "", **session: object) -> dict:
        made = self.add("compat_sessions", user_id=user, device_id=device, **session)
        tokens = {"access_token": access or token("mct"), "refresh_token": token("mcr")}
        own = {"compat_session_id": made}
        first = self.add("compat_access_tokens", **own, access_token=tokens["access_token"])
        own |= {"compat_access_token_id": first, "refresh_token": tokens["refresh_token"]}
        self.add("compat_refresh_tokens", **own)
        return tokens

    def oauth(self, user: str, device: str, method: str = "none", **session: object) -> list[dict]:
        """Three pairs of tokens: a spent one, one whose refresh got no answer, and that answer."""
        grants = {"grant_type_authorization_code": True, "grant_type_refresh_token": True}
        client = self.add("oauth2_clients", token_endpoint_auth_method=method, **grants)
        scope = [
            f"urn:matrix:org.matrix.msc2967.client:{it}" for it in ["api:*", f"device:{device}"]
        ]
        row = {"oauth2_client_id": client, "user_id": user, "scope_list": ["openid", *scope]}
        own = {"oauth2_session_id": self.add("oauth2_sessions", **row | session)}
        pairs, successor = [], None
        for _ in range(3):
            pair, ended = (
                {"access_token": token("mat"), "refresh_token": token("mar")},
                successor and NOW,
            )
            dates = {
                "expires_at": NOW + timedelta(hours=1),
                "revoked_at": ended,
                "first_used_at": ended,
            }
            access = self.add(
                "oauth2_access_tokens", **own, **dates, access_token=pair["access_token"]
            )
            links = {"oauth2_access_token_id": access, "next_oauth2_refresh_token_id": successor}
            text = {"refresh_token": pair["refresh_token"], "consumed_at": ended}
            successor = self.add("oauth2_refresh_tokens", **own, **links, **text)
            pairs.insert(0, pair)
        return pairs


class TwoClients(Site):
    """Its provider is also listed first under another client id."""

    def launch(self, running: ExitStack) -> None:
        [table] = [it for it in self.settings.split("\n[") if it.startswith("[sign_on.providers]]")]
        other = table.replace('"oidc"', '"first"').replace('"halyard"', '"another"')
        self.settings = self.settings.replace(
            table, f"{other.replace('Example ID', 'Other')}\n[{table}"
        )
        super().launch(running)


def token(kind: str) -> str:
    return f"{kind}_{secrets.token_hex(15)}_{secrets.token_hex(3)}"


def ulid(own: str) -> str:
    digits = (uuid.UUID(own).int >> shift & 31 for shift in range(125, -1, -5))
    return "".join("0123456789ABCDEFGHJKMNPQRSTVWXYZ"[it] for it in digits)


def hashes() -> list[str]:
    """Of one password, by each of the schemes in `scene`'s configuration."""
    plain, salt = THEIRS.encode(), os.urandom(16)
    text = lambda raw: base64.b64encode(raw).decode().rstrip("=")
    costs = {"salt": salt, "length": 32, "iterations": 2, "lanes": 1, "memory_cost": 19456}
    argon2 = lambda secret: text(Argon2id(**costs, secret=secret).derive(plain))
    pbkdf2 = text(hashlib.pbkdf2_hmac("sha256", plain + b"more", salt, 1000))
    return [
        bcrypt.hashpw(plain + b"old", bcrypt.gensalt(4)).decode(),
        *(f"$argon2id$v=19$m=19456,t=2,p=1${text(salt)}${argon2(it)}" for it in (None, PEPPER)),
        f"$pbkdf2-sha256$i=1000,l=32${text(salt)}${pbkdf2}",
    ]


@pytest.fixture(scope="module")
def scene(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SimpleNamespace]:
    folder = tmp_path_factory.mktemp("mas")
    home = Synapse(Authority(folder))
    home.name = "home.test"
    with home.running, ExitStack() as running:
        home.run(folder, [], "postgres")
        (folder / "site").mkdir()
        site, users = (
            TwoClients(running, folder / "site", 3600),
            [home.register("u") for _ in range(6)],
        )
        ann, room = users[0], users[0].create_room(encrypted=False)
        devices = ["OLD", "COMPAT", "ENDED", "APP", "LEAVER", "GONE", "SECRET", "ONCE"]
        login = {"type": "m.login.password", "user": ann.id, "password": PASSWORD}
        old = {it: home.call("POST", "/login", login | {"device_id": it}) for it in devices}
        for device in "COMPAT", "ENDED", "GONE":
            names = dict.fromkeys(["app_id", "app_display_name", "device_display_name"], "x")
            pusher = {"kind": "http", "data": {"url": Gateway.URL}, "pushkey": device, "lang": "en"}
            User(home, ann.id, old[device]["access_token"]).call(
                "POST", "/pushers/set", pusher | names
            )
        joined = users[5].create_room(encrypted=False)
        ann.call("POST", f"/join/{joined}", {})
        home.shut_down()
        # What Synapse knew before it was given the service.
        home.sql("UPDATE users SET admin = 1, locked = TRUE")
        home.sql("INSERT INTO registration_tokens VALUES ('stale', NULL, 0, 0, NULL)")
        home.sql("INSERT INTO user_threepids VALUES (%s, 'email', 'stale@a.test', 1, 1)", ann.id)
        home.sql("INSERT INTO user_external_ids VALUES ('oidc', '1:stale', %s)", ann.id)

        mas = Service(home)
        name = lambda user: user.id[1:].split(":")[0]
        ids = [mas.add("users", username=name(it), can_request_admin=it is ann) for it in users]
        for nth, own in enumerate(ids):
            earlier = {"created_at": NOW - timedelta(days=1), "hashed_password": "replaced"}
            mas.add("user_passwords", user_id=own, version=2, **earlier)
            mas.add(
                "user_passwords",
                user_id=own,
                version=nth % 4 + 1,
                hashed_password=hashes()[nth % 4],
            )
        mas.add("users", username="unprovisioned")
        mas.add("user_emails", user_id=ids[0], email="Ann@a.test")
        provider = {"scope": "openid", "client_id": "halyard", "token_endpoint_auth_method": "none"}
        providers = [
            mas.add("upstream_oauth_providers", issuer=it, claims_imports="{}", **provider)
            for it in (f"{site.issuer}/", "https://other.test")
        ]
        for it in providers:
            mas.add(
                "upstream_oauth_links", upstream_oauth_provider_id=it, user_id=ids[0], subject="7:x"
            )
        tokens = {
            "OLD": mas.compat(ids[0], "OLD", old["OLD"]["access_token"]),
            "COMPAT": mas.compat(ids[0], "COMPAT"),
            "ENDED": mas.compat(ids[0], "ENDED", old["ENDED"]["access_token"], finished_at=NOW),
            "SECRET": mas.oauth(ids[0], "SECRET", "client_secret_basic"),
        } | {it: mas.oauth(ids[0], it) for it in ["APP", "LEAVER", "GONE", "ONCE"]}
        mas.sql(
            "UPDATE oauth2_clients c SET grant_type_refresh_token = FALSE FROM oauth2_sessions s"
            " WHERE s.oauth2_client_id = c.oauth2_client_id AND s.scope_list::text ~ 'ONCE'"
        )
        mas.add("user_registration_tokens", token="welcome")

        (folder / "pepper").write_bytes(PEPPER)
        schemes = [{"secret": "old"}, {}, {"secret_file": "pepper"}, {"secret": "more"}]
        settings = {
            "database": {"uri": f"postgresql://synapse@127.0.0.1:{mas.arguments['port']}/mas"},
            "passwords": {"schemes": [it | {"version": n} for n, it in enumerate(schemes, 1)]},
        }
        (config := folder / "mas.yaml").write_text(json.dumps(settings))
        (more := folder / "more.yaml").write_text("matrix_authentication_service: {enabled: true}")

        def copy(*options: str | Path) -> tuple[int, str]:
            words = ["import-synapse", home.config, more, *options]
            return asyncio.run(site.nodes[0].cluster.admin(*words))

        assert "--mas-config" in copy()[1]
        code, report = copy("--mas-config", config)
        assert code == 1 and "1 links to https://other.test" in report, report
        # These happen between two passes.
        mas.sql("UPDATE upstream_oauth_providers SET disabled_at = now() WHERE issuer ~ 'other'")
        mas.sql("UPDATE users SET locked_at = now() WHERE user_id = %s", ids[4])
        mas.sql("UPDATE users SET deactivated_at = now() WHERE user_id = %s", ids[5])
        job = json.dumps({"user_id": ulid(ids[5]), "hs_erase": True})
        mas.add("queue_jobs", queue_name="deactivate-user", payload=job)
        mas.sql("UPDATE oauth2_sessions SET finished_at = now() WHERE scope_list::text ~ 'GONE'")
        with closing(psycopg2.connect(**mas.arguments)):
            assert "Stop the service" in copy("--mas-config", config, "--last")[1]
        code, report = copy("--mas-config", config, "--last")
        assert code == 0 and f"{ann.id} could ask to be an admin" in report, report
        assert "@unprovisioned:home.test is left behind" in report, report
        site.workers[0].kill()
        yield SimpleNamespace(
            site=site, users=users, room=room, tokens=tokens, joined=joined, report=report
        )


def test_what_the_service_has_ended_is_ended_here(scene: SimpleNamespace) -> None:
    site, closed = scene.site, scene.users[5].id
    ann = User(site, scene.users[0].id, scene.tokens["OLD"]["access_token"])
    devices = {it["device_id"] for it in ann.call("GET", "/devices")["devices"]}
    assert "COMPAT" in devices and not devices & {"ENDED", "GONE"}
    assert [it["pushkey"] for it in ann.call("GET", "/pushers")["pushers"]] == ["COMPAT"]
    eventually("the closed account has left", lambda: closed not in ann.members(scene.joined))
    admin = lambda *words: asyncio.run(site.nodes[0].cluster.must("accounts", *words))
    assert f"{closed}\terased" in admin("list")
    assert admin("registration-tokens") == ""
    assert "1 registration tokens of the service" in scene.report


def test_passwords_addresses_and_links_are_the_services(scene: SimpleNamespace) -> None:
    site, (ann, *others) = scene.site, scene.users
    outcomes = [site.log_in(it.id, THEIRS).get("errcode") for it in scene.users]
    assert outcomes == [None] * 4 + ["M_USER_LOCKED", "M_USER_DEACTIVATED"]
    for user in ann, *others[:3]:
        assert site.log_in(user.id, PASSWORD)["status"] == 403
    assert site.log_in("stale@a.test", THEIRS)["status"] == 403
    session = site.log_in("ann@a.test", THEIRS)
    assert (
        site.attempt("GET", f"/v1/admin/lock/{others[0].id}", token=session["access_token"])[
            "status"
        ]
        == 403
    )
    for subject, is_ann in ("7:x", True), ("1:stale", False):
        (app := App(site)).authorize()
        site.sign_in_at_provider(subject)
        assert (site.whoami(app.finish())["user_id"] == ann.id) == is_ann


def test_sessions_that_began_at_login_go_on(scene: SimpleNamespace) -> None:
    site, ann, tokens = scene.site, scene.users[0], scene.tokens
    moved = User(site, ann.id, tokens["COMPAT"]["access_token"])
    # Each of the two workers first meets the token on one of its short ways.
    assert site.app_calls(moved, "sendTextMessage", scene.room, "hello")["event_id"]
    assert scene.room in moved.call("GET", "/sync")["rooms"]["join"]
    assert [site.whoami(tokens[it])["device_id"] for it in ["OLD", "COMPAT"]] == ["OLD", "COMPAT"]
    for ended in tokens["ENDED"], {"access_token": ann.token}, {"access_token": token("mct")}:
        assert site.whoami(ended)["soft_logout"]
    refresh = lambda it: site.app_calls(None, "refreshToken", it["refresh_token"])
    assert refresh(tokens["ENDED"])["status"] == refresh(tokens["APP"][2])["status"] == 401
    renewed = refresh(refresh(tokens["COMPAT"]))
    assert site.whoami(renewed)["device_id"] == "COMPAT"
    assert site.whoami(tokens["COMPAT"])["status"] == refresh(tokens["COMPAT"])["status"] == 401


def test_oauth_sessions_go_on_under_the_apps_old_id(scene: SimpleNamespace) -> None:
    site, tokens = scene.site, scene.tokens

    def post(endpoint: str, **fields: str) -> dict:
        url = site.metadata[f"{endpoint}_endpoint"]
        return fetch("POST", url, fields={"client_id": CLIENT} | fields, encode_multipart=False)

    refresh = lambda it: post(
        "token", grant_type="refresh_token", refresh_token=it["refresh_token"]
    )
    spent, unanswered, newest = tokens["APP"]
    assert [site.whoami(it)["status"] for it in tokens["APP"]] == [401, 401, 200]
    for refused in spent, tokens["GONE"][2], tokens["SECRET"][2], tokens["ONCE"][2], tokens["OLD"]:
        assert refresh(refused)["error"] == "invalid_grant"
    assert site.whoami(tokens["GONE"][2])["status"] == 401
    assert site.whoami(refresh(refresh(unanswered)))["device_id"] == "APP"
    assert refresh(newest)["error"] == "invalid_grant"
    assert post("token", grant_type="authorization_code", code="a")["error"] == "invalid_client"

    assert post("revocation", token=tokens["LEAVER"][2]["refresh_token"])["status"] == 200
    assert site.whoami(tokens["LEAVER"][2])["status"] == 401
    assert refresh(tokens["LEAVER"][2])["error"] == "invalid_grant"
