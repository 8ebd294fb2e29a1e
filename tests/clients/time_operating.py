"""Moves a made-up Synapse with Matrix Authentication Service into three nodes, and times that,
email and the operator's commands. HALYARD names the program."""

import argparse
import asyncio
import json
import tempfile
import time
import uuid
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from statistics import median, quantiles

from urllib3 import make_headers

from mail import MailSite
from old_server import Synapse
from rigs.generated import Generator, Size
from rigs.launch import binary
from rigs.synapse import Authority
from servers import POOL
from test_move_mas import THEIRS, Service, hashes


class TimedSite(MailSite):
    def launch(self, running: ExitStack) -> None:
        self.binary, self.settings = binary(), f"{self.settings}rate_limits = false\n"
        super().launch(running)


def fill(mas: Service, accounts: int) -> None:
    """Each account has a password, an address and one session. All its rows share one id."""
    every = f"FROM generate_series(0, {accounts - 1}) n, LATERAL (SELECT md5(n::text)::uuid id) i"
    for into, values in {
        "users (user_id, username, created_at)": "id, 'user' || n",
        "user_passwords (user_password_id, user_id, version, hashed_password, created_at)": (
            f"id, id, 1, '{hashes()[1]}'"
        ),
        "user_emails (user_email_id, user_id, email, created_at)": "id, id, n || '@example.org'",
        "compat_sessions (compat_session_id, user_id, device_id, created_at)": "id, id, 'PHONE'",
        "compat_access_tokens (compat_access_token_id, compat_session_id, access_token, "
        "created_at)": "id, id, 'mct_' || n",
    }.items():
        mas.sql(f"INSERT INTO {into} SELECT {values}, now() {every}")
    # The service has these too.
    for table, column in [
        ("users", "username"),
        ("user_passwords", "user_id"),
        ("compat_sessions", "user_id"),
        ("compat_access_tokens", "compat_session_id"),
    ]:
        mas.sql(f"CREATE INDEX ON {table} ({column}); ANALYZE {table}")


def report(times: int, works: dict[str, Callable[[int], object]]) -> None:
    """They take turns."""
    taken = {name: [] for name in works}
    for nth in range(times):
        for name, work in works.items():
            began = time.perf_counter()
            work(nth)
            taken[name].append((time.perf_counter() - began) * 1000)
    for name, ms in taken.items():
        tail = f"{quantiles(ms, n=10)[-1]:.1f}" if times > 9 else "-"
        print(f"| {name} | {times} | {median(ms):.1f} | {tail} |", flush=True)


def play(running: ExitStack, folder: Path, accounts: int, events: int) -> None:
    home = Synapse(Authority(folder))
    home.name = "home.test"
    running.enter_context(home.running)
    home.run(folder, [], "postgres")
    home.shut_down()
    size = Size(events=events, rooms=accounts // 10, devices=2 * accounts)
    Generator(home.database, home.name).fill(size)
    fill(mas := Service(home), accounts)
    uri = f"postgresql://synapse@127.0.0.1:{mas.arguments['port']}/mas"
    (config := folder / "mas.yaml").write_text(json.dumps({"database": {"uri": uri}}))
    (more := folder / "more.yaml").write_text("matrix_authentication_service: {enabled: true}")
    (folder / "site").mkdir()
    site = TimedSite(running, folder / "site", 3, "starttls")
    node, turns = site.nodes[0], min(accounts, 300)
    admin = lambda *words: asyncio.run(node.cluster.must(*words, on=node.name))

    def call(path: str, body: dict | None = None, token: str = "", status: int = 200) -> None:
        method, head = "POST" if body else "GET", {"Authorization": f"Bearer {token}"}
        got = POOL.request(method, f"{node.url}/_matrix/client/v3{path}", json=body, headers=head)
        assert got.status == status, got.data

    def ask(what: str, address: str) -> None:
        body = {"client_secret": uuid.uuid4().hex, "email": address, "send_attempt": 1}
        call(f"/account/{what}/email/requestToken", body)

    def log_in(name: str, password: str = THEIRS, status: int = 200) -> None:
        call("/login", {"type": "m.login.password", "user": name, "password": password}, "", status)

    print("| What | Times | Median, ms | p90, ms |\n|---|---|---|---|")
    move = ["import-synapse", home.config, more, "--mas-config", config]
    report(1, {"First pass": lambda _: admin(*move), "Last pass": lambda _: admin(*move, "--last")})
    whoami = lambda nth: call("/account/whoami", token=f"mct_{nth}")
    report(turns, {"A moved token's first request": whoami, "Its second": whoami})
    report(
        min(turns, 50),
        {
            "Login by name": lambda nth: log_in(f"user{nth}"),
            "Login by address": lambda nth: log_in(f"{nth}@example.org"),
            "A confirmation, until the mail server has it": lambda nth: ask(
                "3pid", f"a{nth}@example.org"
            ),
            "whois": lambda nth: call(f"/admin/whois/@user{nth}:home.test", token=f"mct_{nth}"),
        },
    )
    rest = lambda _: time.sleep(0.1)
    report(
        turns,
        {
            "A reset for an account's address": lambda nth: ask("password", f"{nth}@example.org"),
            "(a pause)": rest,
            "A reset for nobody's": lambda nth: ask("password", f"no{nth}@example.org"),
            "(the same pause)": rest,
        },
    )
    report(
        10,
        {
            "A wrong password for an address": lambda nth: log_in(f"{nth}@example.org", "?", 403),
            "The same for nobody's": lambda nth: log_in(f"no{nth}@example.org", "?", 403),
        },
    )
    head = make_headers(basic_auth=f"admin:{admin('page').split()[-1]}")
    commands = [["disk"], ["accounts", "count"], ["servers", "health"], ["status"]]
    works = {f"`{' '.join(it)}`": lambda _, it=it: admin(*it) for it in commands}
    page = lambda _: POOL.request("GET", f"http://{node.admin_listen}/", headers=head)
    report(3, works | {"The status page": page})
    notice = lambda _: admin("notice", "--all", "Hello")
    report(1, {"The first notice to all": notice, "The second": notice})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--accounts", type=int, default=100)
    parser.add_argument("--events", type=int, default=2000)
    with ExitStack() as running:
        folder = Path(running.enter_context(tempfile.TemporaryDirectory()))
        play(running, folder, **vars(parser.parse_args()))
