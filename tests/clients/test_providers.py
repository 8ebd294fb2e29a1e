"""Two OpenID Connect providers that are honest, but not as regular as `oidc-provider`."""

import base64
import hmac
import json
import re
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlencode, urlsplit

import pytest

from rigs.launch import Node, start_planned
from servers import POOL, Halyard

SECRET = "known to both"


def encoded(value: bytes) -> str:
    return base64.urlsafe_b64encode(value).decode().rstrip("=")


class Provider(BaseHTTPRequestHandler):
    """A code is the claims of its ID token. Its `userinfo` is out of order."""

    def answer(self, body: dict | None) -> None:
        self.send_response(200 if body else 500)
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
        pages = {"/.well-known/openid-configuration": metadata, "/keys": {"keys": []}}
        self.answer(pages.get(self.path))

    def do_POST(self) -> None:
        claims = dict(parse_qsl(self.rfile.read(int(self.headers["Content-Length"]))))[b"code"]
        signed = ".".join(map(encoded, [b'{"alg":"HS256"}', claims]))
        token = f"{signed}.{encoded(hmac.digest(SECRET.encode(), signed.encode(), 'sha256'))}"
        self.answer({"access_token": "a", "token_type": "Bearer", "id_token": token})


def start_site(
    running: ExitStack, folder: Path, server_name: str, more: str = ""
) -> SimpleNamespace:
    """`more` are further lines of the plan's `[clients]`."""
    provider = running.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Provider))
    threading.Thread(target=provider.serve_forever).start()
    running.callback(provider.shutdown)
    node = Node("all", ["log", "store", "sync"])
    url, issuer = node.for_clients.url, f"http://127.0.0.1:{provider.server_port}"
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
            {creates and "creates_accounts = " + creates}
        """
    start_planned(running, Halyard(server_name).binary, folder, [node], settings)
    return SimpleNamespace(url=url, issuer=issuer, config=node.config(folder))


@pytest.fixture(scope="module")
def site(tmp_path_factory: pytest.TempPathFactory) -> Iterator[SimpleNamespace]:
    with ExitStack() as running:
        yield start_site(running, tmp_path_factory.mktemp("site"), "home.test")


def title_after(site: SimpleNamespace, provider: str, **claims: object) -> str:
    start = f"{site.url}/_matrix/client/v3/login/sso/redirect/{provider}?redirectUrl=app:/"
    sent = POOL.request("GET", start, redirect=False).headers
    asked, now = dict(parse_qsl(urlsplit(sent["Location"]).query)), int(time.time())
    usual = {"iss": site.issuer, "aud": "halyard", "iat": now, "exp": now + 600, "sub": "1"}
    code = json.dumps(usual | {"nonce": asked["nonce"], "preferred_username": "ann"} | claims)
    query = urlencode({"state": asked["state"], "code": code})
    back = f"{site.url}/_matrix/sign-on/callback/{provider}?{query}"
    page = POOL.request("GET", back, headers={"Cookie": sent["Set-Cookie"].split(";")[0]})
    return re.findall("<h1>(.*)</h1>", page.data.decode())[0]


@pytest.mark.parametrize(
    ("claims", "title"),
    [
        ({}, "Allow access?"),
        ({"name": "Ann", "aud": ["project", "halyard"], "azp": "halyard"}, "Allow access?"),
        ({"sub": "2", "preferred_username": None}, "Choose a user name"),
        ({"sub": "2", "preferred_username": "Zoë@example.org"}, "Choose a user name"),
        ({"aud": ["project", "halyard"], "azp": "project"}, "That did not work"),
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
