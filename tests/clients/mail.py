"""A real mail server, and a cluster that sends through it."""

import json
import re
import uuid
from contextlib import ExitStack
from email import message_from_bytes, policy
from email.message import EmailMessage
from pathlib import Path

from rigs.launch import Node, Port, Process
from servers import PASSWORD, POOL, User, eventually
from sign_on import SECRET, Site


class MailServer:
    """Mailpit, which keeps what it takes. It demands TLS and a password."""

    def __init__(self, running: ExitStack, folder: Path, pem: Path, security: str) -> None:
        self.smtp, self.web = Port(), Port()
        (folder / "smtp.secret").write_text(SECRET + "\n")
        (users := folder / "smtp.users").write_text(f"chat:{SECRET}\n")
        self.command = ["mailpit", "--disable-version-check", "--smtp-disable-rdns"]
        self.command += ["--smtp", self.smtp.address, "--listen", self.web.address]
        self.command += ["--smtp-tls-cert", pem, "--smtp-tls-key", pem, "--smtp-auth-file", users]
        self.command += [f"--smtp-require-{security}", "--database", folder / "mail.db"]
        self.command += ["--smtp-allowed-recipients", r"@example\.org$", "--max", "0"]
        self.running, self.log = running, folder / "mail.log"
        self.settings = (
            f'[email]\nfrom = "Chät <chat@example.org>"\nhost = "127.0.0.1"\n'
            f'port = {self.smtp.number}\nsecurity = "{security}"\n'
            f'user = "chat"\npassword_file = "{folder}/smtp.secret"\n'
        )
        self.start()

    def start(self) -> None:
        starts = self.log.read_text().count("accessible via") if self.log.exists() else 0
        self.process = Process(self.running, self.command, self.log)
        self.process.wait_until(lambda: self.log.read_text().count("accessible via") > starts)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def get(self, path: str, **fields: str) -> bytes:
        return POOL.request("GET", f"{self.web.url}/api/v1/{path}", fields=fields, retries=5).data

    def to(self, address: str) -> list[EmailMessage]:
        """Oldest first."""
        every = json.loads(self.get("messages", limit="1000"))["messages"]
        found = [it for it in every if address in json.dumps([it["To"], it["Bcc"]])]
        texts = [self.get(f"message/{it['ID']}/raw") for it in reversed(found)]
        return [message_from_bytes(it, policy=policy.default) for it in texts]

    def link(self, address: str, nth: int) -> str:
        """That of the nth mail, counted from 1."""
        eventually(f"mail {nth} has come", lambda: len(self.to(address)) >= nth)
        [link] = re.findall(r"https?://\S+", self.to(address)[nth - 1].get_content())
        return link


class MailSite(Site):
    """Each request goes to the next of its nodes, which have all roles."""

    def __init__(
        self, running: ExitStack, folder: Path, nodes: int, security: str, more: str = ""
    ) -> None:
        self.prepare(running, folder)
        self.mail = MailServer(running, folder, self.pem, security)
        self.settings = f'server_name = "{self.name}"\npartitions = 4\n{self.mail.settings}{more}'
        self.settings += f'[clients]\npublic_url = "{self.url}"\nopen_registration = true\n'
        roles = ["log", "store", "sync"]
        self.workers = self.nodes = [Node(f"node-{n}", roles, self.trusting) for n in range(nodes)]
        self.launch(running)

    def confirm(self, link: str, button: str) -> None:
        self.open(link)
        assert self.press(button)["title"] == "That is confirmed"

    def validate(self, address: str) -> dict:
        """The credentials of a confirmed address."""
        secret, nth = uuid.uuid4().hex, len(self.mail.to(address)) + 1
        sid = self.app_calls(None, "requestAdd3pidEmailToken", address, secret, 1)["sid"]
        self.confirm(self.mail.link(address, nth), "Confirm my address")
        return {"sid": sid, "client_secret": secret}

    def ask_for_reset(self, address: str) -> str:
        """The mail's link."""
        nth = len(self.mail.to(address)) + 1
        self.app_calls(None, "requestPasswordEmailToken", address, uuid.uuid4().hex, 1)
        return self.mail.link(address, nth)

    def addresses(self, user: User) -> list[str]:
        answer = self.app_calls(user, "getThreePids")
        assert answer["status"] == 200, answer
        return [it["address"] for it in answer["threepids"]]

    def register_with_address(self, name: str) -> tuple[User, str]:
        user, address = self.register(name), new_address(name)
        user.call("POST", "/account/3pid/add", self.validate(address) | by_password(user))
        return user, address


def new_address(name: str) -> str:
    return f"{name}.{uuid.uuid4().hex[:6]}@example.org"


def by_password(user: User) -> dict:
    identifier = {"type": "m.id.user", "user": user.id}
    return {"auth": {"type": "m.login.password", "identifier": identifier, "password": PASSWORD}}
