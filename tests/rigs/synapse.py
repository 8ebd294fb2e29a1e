"""Starts PostgreSQL, and a Synapse that can reach only the peers that it is given, on loopback."""

import json
import os
import shutil
import ssl
import subprocess
import sys
import tempfile
from collections.abc import Iterable
from contextlib import ExitStack
from ipaddress import ip_network
from pathlib import Path

import trustme

from rigs.launch import Port, Process

ALL_BUT_LOOPBACK = list(ip_network("0.0.0.0/0").address_exclude(ip_network("127.0.0.1")))
UNLIMITED = {"per_second": 1e6, "burst_count": 1000000}


class Authority:
    """A CA that exists only in `file`, and one certificate from it for 127.0.0.1."""

    def __init__(self, directory: Path) -> None:
        authority = trustme.CA()
        self.file = directory / "ca.pem"
        authority.cert_pem.write_to_path(self.file)
        self.tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        authority.issue_cert("127.0.0.1").configure_cert(self.tls)


def start_synapse(
    cleanup: ExitStack,
    *,
    name: str,
    port: Port,
    directory: Path,
    peers: Iterable[str],
    authority: Authority,
    **more: object,
) -> Process:
    """`more` are further settings for `homeserver.yaml`, which must name a `database`."""
    listener = {"port": port.number, "bind_addresses": ["127.0.0.1"], "type": "http"}
    settings = {
        "server_name": name,
        "listeners": [{**listener, "resources": [{"names": ["client", "federation"]}]}],
        "signing_key_path": str(directory / "signing.key"),
        "media_store_path": str(directory / "media"),
        "macaroon_secret_key": "for tests only",
        "report_stats": False,
        "trusted_key_servers": [],
        "federation_domain_whitelist": [*peers, name],
        "ip_range_blacklist": ["::/0", *map(str, ALL_BUT_LOOPBACK)],
        "federation_custom_ca_list": [str(authority.file)],
        # By default it leaves a server that failed alone for ten minutes. With no retries it
        # goes straight to catching up, in which it sends only each room's newest events.
        "federation": {
            "destination_min_retry_interval": "100",
            "destination_max_retry_interval": "100",
            "max_long_retries": 0,
            "max_short_retries": 0,
        },
        "enable_registration": True,
        "enable_registration_without_verification": True,
        "cleanup_extremities_with_dummy_events": False,
        "bcrypt_rounds": 4,
        "presence": {"enabled": False},
        "caches": {"sync_response_cache_duration": 0},
        "rc_message": UNLIMITED,
        "rc_registration": UNLIMITED,
        "rc_room_creation": UNLIMITED,
        "rc_joins_per_room": UNLIMITED,
        "rc_login": dict.fromkeys(["address", "account"], UNLIMITED),
        "rc_joins": dict.fromkeys(["local", "remote"], UNLIMITED),
        "rc_invites": dict.fromkeys(["per_room", "per_user", "per_issuer"], UNLIMITED),
        "rc_presence": {"per_user": UNLIMITED},
        "rc_federation": {"sleep_limit": 1000000, "reject_limit": 1000000, "concurrent": 100},
    }
    config = directory / "homeserver.yaml"
    config.write_text(json.dumps(settings | more))
    command = [sys.executable, "-m", "synapse.app.homeserver", "-c", config]
    Process(cleanup, [*command, "--generate-keys"], directory / "log").wait()
    process = Process(cleanup, command, directory / "log")
    process.wait_until(port.is_healthy)
    return process


def start_postgres(cleanup: ExitStack) -> dict:
    """Returns Synapse's `database` setting for it."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"), default=Path())
    # It refuses to run as root.
    owner = "postgres" if os.geteuid() == 0 else None
    data, port = cleanup.enter_context(tempfile.TemporaryDirectory(prefix="postgres-")), Port()
    cleanup.enter_context(port.reserved)
    if owner:
        shutil.chown(data, owner)

    def run(program: str, *options: str) -> None:
        command = [programs / program, "-D", data, *options]
        subprocess.run(command, user=owner, cwd=data, check=True, stdout=subprocess.DEVNULL)

    run(
        "initdb", "--username=synapse", "--locale=C", "--encoding=UTF8", "--auth=trust", "--no-sync"
    )
    options = f"-h 127.0.0.1 -p {port.number} -k {data} -F"
    run("pg_ctl", "-l", f"{data}/log", "-o", options, "start")
    cleanup.callback(run, "pg_ctl", "-m", "immediate", "stop")
    where = {"host": "127.0.0.1", "port": port.number, "dbname": "postgres", "user": "synapse"}
    return {"name": "psycopg2", "args": where}
