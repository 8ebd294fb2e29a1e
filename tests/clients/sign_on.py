"""A cluster that is set up as docs/sign-on.md says, with a provider, a directory and a browser."""

import base64
import hashlib
import re
import secrets
import subprocess
from contextlib import ExitStack
from functools import cached_property
from pathlib import Path
from unittest.mock import patch
from urllib.parse import parse_qsl, urlencode, urlsplit

import trustme

from rigs.launch import Node, Port, Process, start_planned
from servers import AFTER_503, HERE, PASSWORD, POOL, Halyard, Program, User, eventually

GUIDE = (HERE.parents[1] / "docs/sign-on.md").read_text()
SECRET = "known+to/both="
DEVICE_GRANT = "urn:ietf:params:oauth:grant-type:device_code"
SUFFIX = "dc=example,dc=org"


def start_slapd(running: ExitStack, folder: Path, pem: Path, people: list[str]) -> str:
    folder.mkdir()
    (config := folder / "slapd.conf").write_text(
        "".join(
            f"include /etc/ldap/schema/{it}.schema\n" for it in ["core", "cosine", "inetorgperson"]
        )
        + f"TLSCertificateFile {pem}\nTLSCertificateKeyFile {pem}\n"
        + f"pidfile {folder}/pid\nallow bind_anon_dn\nmoduleload back_mdb\ndatabase mdb\n"
        + f"suffix {SUFFIX}\ndirectory {folder}\nrootdn cn=halyard,{SUFFIX}\nrootpw {SECRET}\n"
    )
    entries = [
        f"dn: {SUFFIX}\nobjectClass: domain\n",
        f"dn: ou=people,{SUFFIX}\nobjectClass: organizationalUnit\n",
    ] + [
        f"dn: uid={name},ou=people,{SUFFIX}\nobjectClass: inetOrgPerson\n"
        f"cn: {name.title()} Listed\nsn: Listed\nuserPassword: {name} in ldap\n"
        for name in people
    ]
    subprocess.run(["slapadd", "-f", config], input="\n".join(entries), text=True, check=True)
    port = Port()
    command = ["slapd", "-d", "0", "-f", config, "-h", url := f"ldaps://{port.address}"]
    Process(running, command, folder / "log").wait_until((folder / "pid").exists)
    return url


class Site(Halyard):
    def __init__(self, running: ExitStack, folder: Path, lifetime_s: int) -> None:
        self.prepare(running, folder)
        settings = "".join(re.findall(r"```toml\n(.*?)```", GUIDE, re.DOTALL))
        for typed, ours in {
            "https://matrix.example.org": self.url,
            "https://id.example.org": self.issuer,
            "ldaps://ldap.example.org": start_slapd(
                running, folder / "ldap", self.pem, ["lea", "twin"]
            ),
            "/etc/halyard": str(folder),
            "_s = 3600": f"_s = {lifetime_s}",
            "[clients]": "[clients]\nopen_registration = true\nrate_limits = false",
        }.items():
            settings = settings.replace(typed, ours)
        for name in "oidc", "ldap":
            (folder / f"{name}.secret").write_text(SECRET + "\n")
        self.settings = f'server_name = "{self.name}"\npartitions = 4\n{settings}'
        self.workers = [Node(f"sync-{nth}", ["sync"], self.trusting) for nth in range(3)]
        self.nodes = [*self.workers, Node("data", ["log", "store"])]
        self.launch(running)

    def prepare(self, running: ExitStack, folder: Path) -> None:
        super().__init__("home.test")
        running.enter_context(self.running)
        self.folder, provider, app = folder, Port(), Port()
        self.url, self.app = f"https://{self.address}", f"{app.url}/app"
        authority, trusted, pem = trustme.CA(), folder / "ca.pem", folder / "tls.pem"
        authority.cert_pem.write_to_path(trusted)
        certificate = authority.issue_cert("127.0.0.1", "localhost")
        certificate.private_key_and_cert_chain_pem.write_to_path(pem)
        self.trusting = ["env", f"SSL_CERT_FILE={trusted}"]
        running.enter_context(patch.dict(POOL.connection_pool_kw, ca_certs=str(trusted)))
        # Another host than ours, so that the browser treats it as another site.
        self.issuer, self.pem = f"https://localhost:{provider.number}", pem

    def launch(self, running: ExitStack) -> None:
        self.processes = start_planned(running, self.binary, self.folder, self.nodes, self.settings)
        urls = [worker.url for worker in self.workers]
        node, script = HERE / "node_modules/.bin/node", HERE / "drivers/sign-on.js"
        self.browser = Program(
            node, script, self.url, self.issuer, self.app, self.pem, SECRET, *urls
        )
        running.callback(self.browser.stop)
        self.metadata = self.attempt("GET", "/v1/auth_metadata")

    @cached_property
    def sdk(self) -> Program:
        node = ["env", f"NODE_EXTRA_CA_CERTS={self.folder}/ca.pem", HERE / "node_modules/.bin/node"]
        sdk = Program(*node, HERE / "drivers/matrix-js-sdk-calls.js")
        self.running.callback(sdk.stop)
        return sdk

    def app_calls(self, user: User | None, name: str, *args: object) -> dict:
        """A method of matrix-js-sdk. After a 503 its user tries again."""

        def answer() -> dict | None:
            token = user and user.token
            got = self.sdk.ask("call", baseUrl=self.url, accessToken=token, name=name, args=args)
            return got if got.get("status") != 503 else None

        return eventually(f"{name} is answered", answer)

    def attempt(self, method: str, path: str, body: dict | None = None, token: str = "") -> dict:
        """The answer, with its `status`."""
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        return fetch(method, f"{self.url}/_matrix/client{path}", json=body, headers=headers)

    def whoami(self, tokens: dict) -> dict:
        return self.attempt("GET", "/v3/account/whoami", token=tokens["access_token"])

    def log_in(self, name: str, password: str = PASSWORD, **more: object) -> dict:
        body = {"type": "m.login.password", "user": name, "password": password, **more}
        return self.attempt("POST", "/v3/login", body)

    def open(self, url: str, **query: str) -> dict:
        """In a browser without cookies."""
        self.browser.ask("forget")
        return checked(self.browser.ask("open", url=f"{url}?{urlencode(query)}" if query else url))

    def press(self, button: str, fields: dict[str, str] | None = None) -> dict:
        return checked(self.browser.ask("press", button=button, fields=fields or {}))

    def sign_in(self, name: str, password: str = PASSWORD) -> dict:
        return self.press("Sign in", {"User name": name, "Password": password})

    def sign_in_at_provider(self, subject: str) -> dict:
        self.press("Continue with Example ID")
        return self.press("Go", {"Subject": subject})


def checked(page: dict) -> dict:
    assert page["fits"] or not page.get("title"), f"wider than a phone: {page}"
    return page


def fetch(method: str, url: str, **how: object) -> dict:
    response = POOL.request(method, url, retries=AFTER_503, **how)
    return response.json() | {"status": response.status}


def parameters(page: dict) -> dict[str, str]:
    url = urlsplit(page["url"])
    return dict(parse_qsl(url.fragment or url.query))


class App:
    """An OAuth client that a test can make misbehave."""

    def __init__(self, site: Site, name: str = "Pocket Chat") -> None:
        self.site, self.redirect = site, site.app
        self.device, self.verifier = secrets.token_hex(5).upper(), secrets.token_urlsafe(32)
        self.scope = f"urn:matrix:client:api:* urn:matrix:client:device:{self.device}"
        metadata = {
            "application_type": "native",
            "client_name": name,
            "client_uri": "https://app.test/",
            "grant_types": ["authorization_code", "refresh_token", DEVICE_GRANT],
            "redirect_uris": ["http://127.0.0.1/app"],
        }
        self.id = fetch("POST", site.metadata["registration_endpoint"], json=metadata)["client_id"]

    def post(self, endpoint: str, **fields: str | None) -> dict:
        fields = {key: it for key, it in ({"client_id": self.id} | fields).items() if it}
        url = self.site.metadata[f"{endpoint}_endpoint"]
        return fetch("POST", url, fields=fields, encode_multipart=False)

    def authorize(self, **changes: str | None) -> dict:
        digest = hashlib.sha256(self.verifier.encode()).digest()
        query = {
            "client_id": self.id,
            "redirect_uri": self.redirect,
            "response_type": "code",
            "scope": self.scope,
            "state": "a & b",
            "code_challenge": base64.urlsafe_b64encode(digest).decode().rstrip("="),
            "code_challenge_method": "S256",
        } | changes
        url = self.site.metadata["authorization_endpoint"]
        return self.site.open(url, **{key: it for key, it in query.items() if it})

    def redeem(self, code: str, **changes: str | None) -> dict:
        fields = {"redirect_uri": self.redirect, "code_verifier": self.verifier} | changes
        return self.post("token", grant_type="authorization_code", code=code, **fields)

    def finish(self) -> dict:
        return self.redeem(parameters(self.site.press("Allow"))["code"])
