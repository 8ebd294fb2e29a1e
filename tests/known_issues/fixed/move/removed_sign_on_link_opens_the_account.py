"""Only a link opens an account (docs/sign-on.md), and a move brings Synapse's links as they stand at its end.

Synapse links Ann's account to the subject "former" at a provider, and a first pass copies that. An admin replaces the
link by one to "present". After the last pass, "present" must sign in as Ann and "former" must not.
With --control the link is replaced before the first pass.
"""

import base64
import hmac
import json
import re
import threading
import time
from html import unescape
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any
from urllib.parse import parse_qsl, urlencode, urljoin, urlsplit

from move_kit import CONTROL, HALYARD_PORT, MOCK_PORT, Move, fetch, judge

HALYARD, ISSUER, KEY = f"http://127.0.0.1:{HALYARD_PORT}", f"http://127.0.0.1:{MOCK_PORT}", "k" * 32
CLAIMS = {"iss": ISSUER, "aud": "halyard", "name": "N", "preferred_username": "n"}


class Provider(BaseHTTPRequestHandler):
    def reply(self, body: Any) -> None:
        data = json.dumps(body).encode()
        self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s" % (len(data), data))

    def do_GET(self) -> None:
        self.reply(
            dict.fromkeys(["issuer", "authorization_endpoint", "token_endpoint", "jwks_uri"], ISSUER)
            | {"response_types_supported": ["code"], "subject_types_supported": ["public"]}
            | {"id_token_signing_alg_values_supported": ["HS256"], "keys": []}
        )

    def do_POST(self) -> None:
        self.rfile.read(int(self.headers["Content-Length"]))
        pack, now = lambda data: base64.urlsafe_b64encode(data).strip(b"="), int(time.time())
        text = pack(b'{"alg":"HS256"}') + b"." + pack(json.dumps(CLAIMS | {"iat": now, "exp": now + 60}).encode())
        token = text + b"." + pack(hmac.digest(KEY.encode(), text, "sha256"))
        self.reply({"access_token": "a", "token_type": "Bearer", "id_token": token.decode()})


def account_of(move: Move, subject: str) -> Any:
    """Whose access token this person at the provider gets, if anyone's."""
    query = lambda answer: dict(parse_qsl(urlsplit(answer.headers["Location"]).query))
    sent = fetch("GET", f"{HALYARD}/_matrix/client/v3/login/sso/redirect?redirectUrl={ISSUER}/app")
    cookies = {"Cookie": "; ".join(it.split(";")[0] for it in sent.headers.get_all("Set-Cookie", []))}
    CLAIMS.update(sub=subject, nonce=query(sent)["nonce"])
    back = query(sent)["redirect_uri"] + "?" + urlencode({"state": query(sent)["state"], "code": "c"})
    page = fetch("GET", back, headers=cookies)
    if page.status == 403:
        return None
    text = page.read().decode()
    assert page.status == 200, text
    fields = [(name, unescape(value)) for name, value in re.findall(r'name="(\w+)" value="([^"]*)"', text)]
    action = urljoin(back, unescape(re.search(r'action="([^"]*)"', text)[1]))
    # Of two buttons with one name, the first allows.
    allowed = fetch("POST", action, urlencode(dict(fields[::-1])).encode(), cookies | {"Origin": HALYARD})
    assert "Location" in allowed.headers, text[text.index("<form") :]
    return move.do(None, "POST", "/login", {"type": "m.login.token", "token": query(allowed)["loginToken"]})["user_id"]


def play(move: Move) -> object:
    move.start()
    ann = move.register("ann", admin=True)
    for subject in "former", "present":
        links = [{"auth_provider": "oidc", "external_id": subject}]
        now = move.do(ann, "PUT", f"/_synapse/admin/v2/users/{ann['user_id']}", {"external_ids": links})
        assert now["external_ids"] == links
        if subject == "present" or not CONTROL:
            move.copy()
    move.finish()

    threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", MOCK_PORT), Provider).serve_forever, daemon=True).start()
    move.halyard.terminate()
    move.halyard.wait()
    [file] = move.data.glob("*.toml")
    (move.folder / "secret").write_text(KEY)
    text = file.read_text()
    text += "" if "\n[clients]\n" in text else "\n[clients]\n"
    file.write_text(
        text.replace("\n[clients]\n", f'\n[clients]\npublic_url = "{HALYARD}"\n')
        + f'\n[[sign_on.providers]]\nid = "oidc"\nname = "P"\nissuer = "{ISSUER}"\nclient_id = "halyard"\n'
        + f'client_secret_file = "{move.folder}/secret"\ncreates_accounts = false\noffline_access = false\n'
    )
    move.start_halyard()
    assert account_of(move, "present") == ann["user_id"]
    return account_of(move, "former") == ann["user_id"] and "a subject that Synapse had unlinked signs in as the admin Ann"


judge(play)
