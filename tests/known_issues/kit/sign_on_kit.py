"""A cluster with two workers, the OAuth API and a mock OpenID Connect provider, and a browser for its pages."""

import asyncio
import base64
import hashlib
import hmac
import html
import json
import re
import secrets
import signal
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from typing import Any
from urllib.parse import parse_qsl, urlencode, urlsplit

from aiohttp import web
from ops import CONTROL, Site, sites
from promises.client import PASSWORD, Device, eventually
from rigs.launch import next_address

PAGES, BACK, SECRET = "/_matrix/sign-on/", "https://app.test/back", "s" * 40


def b64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


def query_of(url: str) -> dict[str, str]:
    return dict(parse_qsl(urlsplit(url).query))


class RefreshTokens:
    """Those of a provider that grants `offline_access`, and replaces each at its use."""

    def __init__(self) -> None:
        self.is_offered = True
        self.refuses_code = False
        self.next_scope = "openid profile offline_access"
        self.scopes: dict[str, str] = {}
        self.verdicts: list[bool] = []
        self.before_next_answer: Callable[[], Awaitable[None]] | None = None

    def give(self, scope: str) -> dict[str, Any]:
        self.scopes[token := secrets.token_hex(8)] = scope
        return {"access_token": "a", "token_type": "Bearer", "expires_in": 1, "refresh_token": token, "scope": scope}

    async def renew(self, token: str) -> web.Response:
        self.verdicts.append(token in self.scopes)
        if token not in self.scopes:
            return web.json_response({"error": "invalid_grant"}, status=400)
        answer, delay, self.before_next_answer = self.give(self.scopes.pop(token)), self.before_next_answer, None
        if delay:
            await delay()
        return web.json_response(answer)

    async def is_next_good(self) -> bool:
        count = len(self.verdicts)
        async with asyncio.timeout(200):
            while len(self.verdicts) == count:
                await asyncio.sleep(0.1)
        return self.verdicts[count]


async def start_provider(offline: RefreshTokens | None = None) -> tuple[str, web.AppRunner]:
    """Its codes are the claims that it is to vouch for."""
    address = next_address()
    issuer = f"http://{address}"

    async def discovery(_: Any) -> web.Response:
        return web.json_response(
            {
                "issuer": issuer,
                "authorization_endpoint": f"{issuer}/auth",
                "token_endpoint": f"{issuer}/token",
                "jwks_uri": f"{issuer}/keys",
                "response_types_supported": ["code"],
                "subject_types_supported": ["public"],
                "id_token_signing_alg_values_supported": ["HS256"],
            }
            | ({"scopes_supported": ["openid", "profile", "offline_access"]} if offline and offline.is_offered else {})
        )

    async def keys(_: Any) -> web.Response:
        return web.json_response({"keys": []})

    async def token(request: web.Request) -> web.Response:
        form = await request.post()
        if offline and "refresh_token" in form:
            return await offline.renew(form["refresh_token"])
        if offline and offline.refuses_code:
            return web.json_response({"error": "not_allowed"}, status=400)
        claims = json.loads(bytes.fromhex(form["code"]))
        claims = {"iss": issuer, "aud": "halyard", "iat": int(time.time()), "exp": int(time.time()) + 600} | claims
        text = ".".join(b64(json.dumps(it).encode()) for it in ({"alg": "HS256"}, claims))
        signed = f"{text}.{b64(hmac.digest(SECRET.encode(), text.encode(), 'sha256'))}"
        tokens = offline.give(offline.next_scope) if offline else {"access_token": "a", "token_type": "Bearer"}
        return web.json_response(tokens | {"id_token": signed})

    app = web.Application()
    app.add_routes([web.get("/.well-known/openid-configuration", discovery), web.get("/keys", keys), web.post("/token", token)])
    runner = web.AppRunner(app, shutdown_timeout=0.2, access_log=None)
    await runner.setup()
    await web.TCPSite(runner, address.split(":")[0], int(address.split(":")[1])).start()
    return issuer, runner


@asynccontextmanager
async def cluster(
    offline: RefreshTokens | None = None, nodes: str = "node-1 sync-1", settings: str = "", needs_offline: bool | None = None
) -> AsyncIterator[tuple[Site, str]]:
    """Yields the site and the address of the worker that stays well. The other is `sync-1`.
    Unless `needs_offline` says otherwise, `offline_access` is `true` if the provider gives refresh tokens."""
    issuer, runner = await start_provider(offline)
    try:
        async with sites() as (site,):
            site.add(*nodes.split())
            site.plan()
            (site.folder / "secret").write_text(SECRET)
            text = f'{settings}[[sign_on.providers]]\nid = "oidc"\nname = "ID"\nissuer = "{issuer}"\nclient_id = "halyard"\n'
            text += f"offline_access = {json.dumps(bool(offline) if needs_offline is None else needs_offline)}\n"
            text += f'client_secret_file = "{site.folder / "secret"}"\n'
            site.change_plan(lambda plan: plan.replace("[clients]\n", '[clients]\npublic_url = "https://tern.test"\n') + text)
            site.start()
            await site.in_order()
            yield site, site.urls[0]
    finally:
        await runner.cleanup()


class Browser:
    def __init__(self, site: Site, url: str) -> None:
        self.session, self.url, self.cookie = site.session, url, f"__Host-halyard={secrets.randbits(100)}"

    async def go(self, path: str, form: dict[str, Any] | None = None) -> None:
        options = {"data": form, "headers": {"Cookie": self.cookie, "Host": "tern.test"}, "allow_redirects": False}
        async with self.session.request("POST" if form else "GET", self.url + path, **options) as got:
            self.status, self.text, self.location = got.status, await got.text(), got.headers.get("Location")
        found = re.search(r'name="flow" value="([^"]+)"', self.text)
        self.flow = found and html.unescape(found[1])

    async def press(self, **fields: Any) -> None:
        await self.go(PAGES + "step", {"flow": self.flow} | fields)

    async def by_provider(self, **claims: Any) -> None:
        await self.go("/_matrix/client/v3/login/sso/redirect?" + urlencode({"redirectUrl": BACK}))
        asked = query_of(self.location)
        code = json.dumps({"nonce": asked["nonce"]} | claims).encode().hex()
        await self.go(PAGES + "callback/oidc?" + urlencode({"state": asked["state"], "code": code}))

    async def log_in(self) -> Device:
        await self.press(act="allow")
        body = {"type": "m.login.token", "token": query_of(self.location)["loginToken"]}
        got = await Device(self.session, self.url, "", "", "").must("POST", "/login", body)
        return Device(self.session, self.url, got["user_id"], got["device_id"], got["access_token"])

    @property
    def words(self) -> str:
        return " ".join(re.sub("<[^>]*>", " ", self.text.split("<main>")[-1]).split())


async def log_in_by_provider(site: Site, url: str, name: str) -> Device:
    browser = Browser(site, url)
    await browser.by_provider(sub=name, preferred_username=name, name=name)
    return await browser.log_in()


async def is_signed_out(user: Device, within_s: float) -> bool:
    async def is_out() -> bool:
        return (await user.call("GET", "/account/whoami")).status == 401

    return await eventually(is_out, within_s, 0.5)


async def authorize(site: Site, url: str, name: str, device: Device) -> dict[str, Any]:
    """The form that exchanges a new code for tokens."""
    about = {"client_uri": "https://app.test/", "redirect_uris": [BACK], "grant_types": ["authorization_code", "refresh_token"]}
    async with site.session.post(url + PAGES + "register", json=about) as got:
        common = {"client_id": (await got.json())["client_id"], "redirect_uri": BACK}
    verifier, browser = secrets.token_hex(30), Browser(site, url)
    asked = {"response_type": "code", "scope": f"urn:matrix:client:api:* urn:matrix:client:device:{device}"}
    asked |= {"code_challenge": b64(hashlib.sha256(verifier.encode()).digest()), "code_challenge_method": "S256"}
    await browser.go(PAGES + "authorize?" + urlencode(common | asked))
    await browser.press(act="sign-in", name=name, password=PASSWORD)
    await browser.press(act="allow")
    return common | {"grant_type": "authorization_code", "code": query_of(browser.location)["code"], "code_verifier": verifier}


async def exchange(site: Site, url: str, form: dict[str, Any]) -> Any:
    async with site.session.post(url + PAGES + "token", data=form) as got:
        if got.status != 200:
            raise RuntimeError(f"the token endpoint answers {got.status} {await got.text()}")
        return await got.json()


@asynccontextmanager
async def held_at_paused_worker(
    site: Site, page: Any, form: dict[str, Any], cookie: str = "a=b", hangs_up: bool = True
) -> AsyncIterator[None]:
    """Pauses `sync-1`, posts the form to it, and gives up after 3 s. The worker resumes when the block ends.
    The control pauses it just the same, but sends it nothing."""
    node = site.nodes["sync-1"]
    node.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(0.1)
    _, writer = await asyncio.open_connection(*node.client_listen.split(":"))
    body = urlencode(form)
    head = f"POST {PAGES}{page} HTTP/1.1\r\nHost: tern.test\r\nCookie: {cookie}\r\nContent-Length: {len(body)}\r\n"
    if not CONTROL:
        writer.write(f"{head}Content-Type: application/x-www-form-urlencoded\r\n\r\n{body}".encode())
    await asyncio.sleep(3)
    if hangs_up:
        writer.close()
    yield
    node.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(4)
    writer.close()
