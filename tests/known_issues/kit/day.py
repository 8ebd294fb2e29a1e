"""A small cluster with mail and presence, and users who make plain requests to it."""

import json
import re
import secrets
import sys
import tempfile
import time
import traceback
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from email import message_from_bytes, policy
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import urllib3
from rigs.launch import Cluster, Port, Process

CONTROL, PASSWORD = "--control" in sys.argv, "correct horse 1"
POOL = urllib3.PoolManager(maxsize=30, retries=False, timeout=60)
Reply = tuple[int, Any]


class Site:
    def __init__(self, cluster: Cluster, mail: str) -> None:
        self.cluster, self.urls, self.mail = cluster, cluster.urls, mail

    def call(self, method: str, path: str, body: Any = None, token: str | None = None, url: str | None = None) -> Reply:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        reply = POOL.request(method, f"{url or self.urls[0]}/_matrix/client/v3{path}", json=body, headers=headers)
        return reply.status, json.loads(reply.data)

    def user(self, name: str) -> "User":
        status, made = self.call("POST", "/register", {"username": name, "password": PASSWORD, "auth": {"type": "m.login.dummy"}})
        assert status == 200, made
        return User(self, made["user_id"], made["access_token"])

    def mails(self) -> set[str]:
        return {it["ID"] for it in POOL.request("GET", f"{self.mail}/api/v1/messages").json()["messages"]}

    def ask(self, kind: str, address: str) -> tuple[dict[str, str], str]:
        """`kind` is 3pid or password. Returns the credentials, and the link in the mail."""
        secret, old = secrets.token_hex(8), self.mails()
        body = {"email": address, "client_secret": secret, "send_attempt": 1}
        status, reply = self.call("POST", f"/account/{kind}/email/requestToken", body)
        assert status == 200, reply
        for _ in range(300):
            for new in self.mails() - old:
                mail = message_from_bytes(POOL.request("GET", f"{self.mail}/api/v1/message/{new}/raw").data, policy=policy.default)
                return {"sid": reply["sid"], "client_secret": secret}, re.findall(r"link=(\S+)", mail.get_content())[0]
            time.sleep(0.1)
        raise RuntimeError("no mail came")

    def press(self, link: str, act: str = "confirm", **fields: str) -> int:
        headers = {"Content-Type": "application/x-www-form-urlencoded", "Origin": self.urls[0]}
        form = urlencode({"link": link, "act": act, **fields})
        return POOL.request("POST", f"{self.urls[0]}/_matrix/sign-on/mail", body=form, headers=headers).status


class User:
    def __init__(self, site: Site, user: str, token: str) -> None:
        self.site, self.id, self.token, self.since = site, user, token, ""

    def call(self, method: str, path: str, body: Any = None, url: str | None = None) -> Reply:
        return self.site.call(method, path, body, self.token, url)

    def must(self, method: str, path: str, body: Any = None) -> Any:
        status, reply = self.call(method, path, body)
        assert status == 200, (path, status, reply)
        return reply

    def auth(self) -> dict[str, Any]:
        return {"auth": {"type": "m.login.password", "identifier": {"type": "m.id.user", "user": self.id}, "password": PASSWORD}}

    def add_address(self, address: str) -> Reply:
        credentials, link = self.site.ask("3pid", address)
        assert self.site.press(link) == 200
        return self.call("POST", "/account/3pid/add", credentials | self.auth())

    def room(self, *members: "User") -> str:
        room = self.must("POST", "/createRoom", {"preset": "public_chat"})["room_id"]
        for member in members:
            member.must("POST", f"/join/{room}", {})
        return room

    def say(self, room: str, text: str) -> None:
        self.must("PUT", f"/rooms/{room}/send/m.room.message/{secrets.token_hex(6)}", {"msgtype": "m.text", "body": text})

    def count_found(self, term: str) -> int:
        return self.must("POST", "/search", {"search_categories": {"room_events": {"search_term": term}}})["search_categories"][
            "room_events"
        ]["count"]

    def presence(self, seconds: float) -> list[tuple[str, str]]:
        """Who was said to be in which state, in so many seconds of syncing."""
        events, end = [], time.monotonic() + seconds
        while True:
            reply = self.must("GET", f"/sync?timeout={min(1000, int(seconds * 1000))}{self.since}")
            self.since = f"&since={reply['next_batch']}"
            events += [(it["sender"], it["content"]["presence"]) for it in reply.get("presence", {}).get("events", [])]
            if time.monotonic() > end:
                return events

    def see_online(self, other: "User") -> None:
        """A new cluster takes some seconds to serve presence."""
        for _ in range(60):
            other.presence(0)
            if (other.id, "online") in self.presence(1):
                return
        raise RuntimeError(f"{other.id} was never online")


@contextmanager
def site(nodes: int) -> Iterator[Site]:
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        smtp, web = Port(), Port()
        mailpit = ["mailpit", "--disable-version-check", "--smtp-disable-rdns", "--smtp", smtp.address, "--listen", web.address]
        Process(cleanup, [*mailpit, "--database", folder / "mail.db"], folder / "mail.log")
        cluster = Cluster(folder, cleanup=cleanup, environment={"TOKIO_WORKER_THREADS": "2"})
        cluster.add(*(f"node-{n}" for n in range(nodes)))
        email = f'[email]\nfrom = "chat@example.org"\nhost = "127.0.0.1"\nport = {smtp.number}\nsecurity = "none"\n'
        clients = f'[clients]\npublic_url = "{cluster.urls[0]}"\nopen_registration = true\nrate_limits = false\npresence = true\n'
        cluster.plan(f'server_name = "tern.test"\npartitions = 2\n{email}{clients}')
        cluster.hand_out()
        cluster.start()
        for node in cluster.nodes.values():
            node.process.wait_until(node.is_healthy)
        yield Site(cluster, web.url)


def run(main: Callable[[Site], list[str]], nodes: int = 1) -> None:
    try:
        with site(nodes) as made:
            faults = main(made)
    except Exception:
        traceback.print_exc()
        print("CANNOT TELL")
        sys.exit(2)
    print("BUG: " + "; ".join(faults) if faults else "HOLDS")
    sys.exit(1 if faults else 0)
