"""An ID token under an unknown key id makes the server fetch the provider's keys again (OpenID Connect Core, 10.1.1).

Olga signs in through a provider on loopback. The provider publishes a second key and signs with that from then on.
Her next login must be taken too. With `--control` the key stays.
"""

import base64
import json
import time

import aiohttp
from admin_kit import NEAR, add_to_plan
from aiohttp import web
from fed import CONTROL, main, network
from nacl.signing import SigningKey
from rigs.launch import next_address
from yarl import URL


def b64(data: bytes) -> str:
    return base64.urlsafe_b64encode(data).rstrip(b"=").decode()


class Provider:
    def __init__(self) -> None:
        self.url, self.keys, self.nonce = f"http://{next_address()}", [SigningKey.generate()], ""

    async def answer(self, call: web.Request) -> web.Response:
        if call.path == "/keys":
            shape = {"kty": "OKP", "crv": "Ed25519"}
            keys = [shape | {"kid": str(nth), "x": b64(bytes(it.verify_key))} for nth, it in enumerate(self.keys, 1)]
            return web.json_response({"keys": keys})
        if call.path == "/token":
            return web.json_response({"access_token": "unused", "token_type": "Bearer", "id_token": self.id_token()})
        places = {"issuer": "", "authorization_endpoint": "/ask", "token_endpoint": "/token", "jwks_uri": "/keys"}
        offers = {"response_types": "code", "subject_types": "public", "id_token_signing_alg_values": "EdDSA"}
        metadata = {name: self.url + path for name, path in places.items()}
        return web.json_response(metadata | {f"{name}_supported": [it] for name, it in offers.items()})

    def id_token(self) -> str:
        now, header = int(time.time()), {"alg": "EdDSA", "kid": str(len(self.keys))}
        claims = {"iss": self.url, "aud": "halyard", "sub": "1", "iat": now, "exp": now + 300, "nonce": self.nonce}
        claims |= {"preferred_username": "olga", "name": "Olga"}
        signed = ".".join(b64(json.dumps(it).encode()) for it in (header, claims))
        return f"{signed}.{b64(self.keys[-1].sign(signed.encode()).signature)}"


async def sign_in(server: str, provider: str) -> int:
    """The status of the page to which the provider sends her back."""
    async with aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)) as browser:
        start, app = f"{server}/_matrix/client/v3/login/sso/redirect", {"redirectUrl": f"{provider.url}/app"}
        asked = URL((await browser.get(start, params=app, allow_redirects=False)).headers["Location"]).query
        provider.nonce = asked["nonce"]
        back = await browser.get(asked["redirect_uri"], params={"state": asked["state"], "code": "1"}, allow_redirects=False)
        return back.status


async def case() -> str | None:
    async with network(NEAR) as net:
        provider, server, app = Provider(), net.urls[NEAR][0], web.Application()
        app.router.add_route("*", "/{rest:.*}", provider.answer)
        runner = web.AppRunner(app, shutdown_timeout=0.1)
        await runner.setup()
        try:
            await web.TCPSite(runner, "127.0.0.1", URL(provider.url).port).start()
            plan = net.servers[NEAR].folder / "plan.toml"
            plan.write_text(plan.read_text().replace("[clients]\n", f'[clients]\npublic_url = "{server}"\n'))
            settings = f'id = "oidc"\nname = "Works"\nissuer = "{provider.url}"\nclient_id = "halyard"\noffline_access = false\n'
            await add_to_plan(net, "[[sign_on.providers]]\n" + settings)
            if (status := await sign_in(server, provider)) >= 400:
                raise RuntimeError(f"the first login gets {status}")
            if not CONTROL:
                provider.keys.append(SigningKey.generate())
            status = await sign_in(server, provider)
            return f"a login under the provider's new, published key gets {status}" if status >= 400 else None
        finally:
            await runner.cleanup()


main(case)
