"""Two OpenID Connect providers that are honest, but not as regular as `oidc-provider`."""

import base64
import hmac
import json
import re
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest

from rigs.launch import Node, start_planned
from servers import POOL, Halyard, eventually

SECRET = "known to both"
# By subject: the one refresh token that works, how often one was tried, and any refusal.
NEWEST: dict[str, str] = {}
ASKED: Counter[str] = Counter()
REFUSALS: dict[str, tuple[str, int]] = {}
DESCRIPTIONS: dict[str, str] = {}


def encoded(value: bytes) -> str:
    return base64.urlsafe_b64encode(value).decode().rstrip("=")


class Provider(BaseHTTPRequestHandler):
    """A code is the claims of its ID token. Its `userinfo` is out of order."""

    def answer(self, body: dict | None, status: int = 200) -> None:
        self.send_response(status if body else 500)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_GET(self) -> None:
        url = f"http://{self.headers['Host']}"
        metadata = {
            f"{it}_endpoint": f"{url}/{it}" for it in ["authorization", "token", "userinfo"]
        }
        metadata |= {"issuer": url, "jwks_uri": f"{url}/keys"}
        metadata |= {"response_types_supported": ["code"], "subject_types_supported": ["public"]}
        metadata["id_token_signing_alg_values_supported"] = ["HS256"]
        metadata["scopes_supported"] = ["openid", "offline_access"]
        pages = {"/.well-known/openid-configuration": metadata, "/keys": {"keys": []}}
        self.answer(pages.get(self.path))

    def do_POST(self) -> None:
        form = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"])).decode()))
        tokens = {"access_token": "a", "token_type": "Bearer", "expires_in": 1}
        if "code" in form:
            claims = json.loads(form["code"])
            subject, key = claims["sub"], claims.get("signed_with", SECRET).encode()
            signed = ".".join(map(encoded, [b'{"alg":"HS256"}', form["code"].encode()]))
            tokens["id_token"] = f"{signed}.{encoded(hmac.digest(key, signed.encode(), 'sha256'))}"
            if "offline_access" not in claims.get("scope", ""):
                return self.answer(tokens)
        else:
            subject = form["refresh_token"].split()[0]
            is_spent = form["refresh_token"] != NEWEST[subject]
            refusal = ("invalid_grant", 400) if is_spent else REFUSALS.get(subject)
            ASKED[subject] += 1
            if refusal:
                said = {"error": refusal[0], "error_description": DESCRIPTIONS.get(subject, "")}
                return self.answer(said, refusal[1])
        NEWEST[subject] = f"{subject} {time.time_ns()}"
        return self.answer(tokens | {"refresh_token": NEWEST[subject]})


def start_site(
    running: ExitStack, folder: Path, server_name: str, more: str = ""
) -> SimpleNamespace:
    """`more` are further lines of the plan's `[clients]`."""
    provider = running.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Provider))
    threading.Thread(target=provider.serve_forever).start()
    running.callback(provider.shutdown)
    node = Node("all", ["log", "store", "sync"])
    url, issuer = node.url, f"http://127.0.0.1:{provider.server_port}"
    (secret := folder / "secret").write_text(SECRET)
    settings = f'server_name = "{server_name}"\npartitions = 1\n[clients]\npublic_url = "{url}"\n'
    settings += more
    for name, creates in ("staff", "true"), ("anyone", "false"), ("unsaid", ""):
        settings += f"""[[sign_on.providers]]
            id = "{name}"
            name = "{name}"
            issuer = "{issuer}"
            client_id = "halyard"
            client_secret_file = "{secret}"
            offline_access = true
            {creates and "creates_accounts = " + creates}
        """
    start_planned(running, Halyard(server_name).binary, folder, [node], settings)
    return SimpleNamespace(url=url, issuer=issuer, config=node.config)


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SimpleNamespace]:
    with ExitStack() as running:
        yield start_site(running, tmp_path_factory.mktemp("site"), "home.test")


def page_after(site: SimpleNamespace, provider: str, **claims: object) -> tuple[str, dict]:
    """With the browser's headers."""
    start = f"{site.url}/_matrix/client/v3/login/sso/redirect/{provider}?redirectUrl=app:/"
    sent = POOL.request("GET", start, redirect=False).headers
    asked, now = dict(parse_qsl(urlsplit(sent["Location"]).query)), int(time.time())
    usual = {"iss": site.issuer, "aud": "halyard", "iat": now, "exp": now + 600, "sub": "1"}
    usual["scope"] = asked["scope"]
    code = json.dumps(usual | {"nonce": asked["nonce"], "preferred_username": "ann"} | claims)
    query = urlencode({"state": asked["state"], "code": code})
    back = f"{site.url}/_matrix/sign-on/callback/{provider}?{query}"
    headers = {"Cookie": sent["Set-Cookie"].split(";")[0]}
    return POOL.request("GET", back, headers=headers).data.decode(), headers


def title_after(site: SimpleNamespace, provider: str, **claims: object) -> str:
    return re.findall("<h1>(.*)</h1>", page_after(site, provider, **claims)[0])[0]


def login_token(site: SimpleNamespace, name: str, **claims: object) -> str:
    page, headers = page_after(site, "staff", sub=name, name="N", preferred_username=name, **claims)
    form = urlencode({"flow": re.findall('name="flow" value="(.*?)"', page)[0], "act": "allow"})
    step = f"{site.url}/_matrix/sign-on/step"
    sent = POOL.request("POST", step, body=form, headers=headers, redirect=False)
    return sent.headers["Location"].split("loginToken=")[1]


def redeem(site: SimpleNamespace, token: str) -> dict:
    login = {"type": "m.login.token", "token": token}
    return POOL.request("POST", f"{site.url}/_matrix/client/v3/login", json=login).json()


def whoami(site: SimpleNamespace, session: dict) -> dict:
    path = f"/_matrix/client/v3/account/whoami?access_token={session['access_token']}"
    return POOL.request("GET", site.url + path).json()


@pytest.mark.parametrize(
    ("claims", "title"),
    [
        ({}, "Allow access?"),
        ({"name": "Ann", "aud": ["project", "halyard"], "azp": "halyard"}, "Allow access?"),
        ({"sub": "2", "preferred_username": None}, "Choose a user name"),
        ({"sub": "2", "preferred_username": "Zoë@example.org"}, "Choose a user name"),
        ({"aud": ["project", "halyard"], "azp": "project"}, "That did not work"),
        ({"address": "1 Main Street", "gender": 1, "name": ["Ann"]}, "Allow access?"),
        ({"signed_with": "another key"}, "That did not work"),
        ({"iss": "http://127.0.0.1"}, "That did not work"),
        ({"exp": 1}, "That did not work"),
        ({"aud": "project"}, "That did not work"),
        ({"nonce": "of another login"}, "That did not work"),
    ],
)
def test_only_a_token_for_us_logs_in(site: SimpleNamespace, claims: dict, title: str) -> None:
    assert title_after(site, "staff", **claims) == title


def test_a_subject_counts_only_at_its_own_provider(site: SimpleNamespace) -> None:
    assert title_after(site, "staff", name="Ann") == "Allow access?"
    assert title_after(site, "anyone", name="Ann") == "That did not work"


def test_a_provider_does_not_open_a_closed_registration_unasked(site: SimpleNamespace) -> None:
    assert title_after(site, "unsaid", preferred_username="stranger") == "That did not work"


def test_first_logins_that_race_make_one_account(site: SimpleNamespace) -> None:
    def log_in(nth: int) -> str:
        return title_after(site, "staff", sub="racer", name="R", preferred_username=f"racer{nth}")

    with ThreadPoolExecutor(8) as pool:
        assert set(pool.map(log_in, range(8))) == {"Allow access?"}
    command = [Halyard("home.test").binary, "admin", "--config", site.config, "accounts", "list"]
    assert subprocess.check_output(command, text=True).count("@racer") == 1


def test_only_a_removal_at_the_provider_ends_sessions(site: SimpleNamespace) -> None:
    def asked_again(name: str) -> None:
        before = ASKED[name]
        eventually("the provider is asked", lambda: ASKED[name] > before)

    errors = {"down": ("invalid_grant", 503), "misread": ("invalid_client", 401)}
    sessions = {it: redeem(site, login_token(site, it)) for it in ["kept", "gone", *errors]}
    asked_again("gone")
    unused = login_token(site, "gone")
    REFUSALS.update(errors, gone=("invalid_grant", 400))
    eventually("the session ends", lambda: whoami(site, sessions["gone"]).get("soft_logout"))
    asked_again("down")
    REFUSALS.clear()
    ended, sessions["gone"] = sessions["gone"], redeem(site, login_token(site, "gone"))
    asked_again("down")
    asked_again("down")
    assert all("user_id" in whoami(site, it) for it in sessions.values())
    assert whoami(site, ended)["soft_logout"]
    assert redeem(site, unused)["errcode"] == "M_FORBIDDEN"


def test_a_removal_in_other_words_ends_sessions_and_a_fault_of_our_client_none(
    site: SimpleNamespace,
) -> None:
    sessions = {it: redeem(site, login_token(site, it)) for it in ["stays", "told", "untold"]}
    REFUSALS.update(dict.fromkeys(NEWEST, ("invalid_request", 400)))
    DESCRIPTIONS["told"] = "Refresh token is invalid or has already been claimed by another client."
    eventually("a session ends", lambda: whoami(site, sessions["told"]).get("soft_logout"))
    before = ASKED["untold"]
    eventually("the provider is asked again", lambda: ASKED["untold"] > before + 2)
    assert all("user_id" in whoami(site, sessions[it]) for it in ["stays", "untold"])

    for subject in set(REFUSALS) - {"untold"}:
        del REFUSALS[subject]
    eventually("another ends", lambda: whoami(site, sessions["untold"]).get("soft_logout"))
    assert "user_id" in whoami(site, sessions["stays"])


@pytest.mark.parametrize("event", ["use", "lock", "deactivate", "reset-password", "unlink", "link"])
def test_what_ends_a_login_token(site: SimpleNamespace, event: str) -> None:
    token, link = login_token(site, event), ["--provider", "staff", "--subject", event]
    if event == "use":
        assert "access_token" in redeem(site, token)
    else:
        login_token(site, "heir")
        more = {"unlink": [event, *link], "link": ["heir", *link]}
        more |= {"reset-password": [event, "--own"], "deactivate": [event, "--for-good"]}
        command = [Halyard("home.test").binary, "admin", "--config", site.config, "accounts", event]
        subprocess.run(command + more.get(event, [event]), input=b"a password", check=True)
    assert "access_token" not in redeem(site, token)
    if event == "unlink":
        title = title_after(site, "staff", sub=event, preferred_username=event)
        assert title == "Choose a user name"
