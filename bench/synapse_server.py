"""A throwaway Synapse on PostgreSQL, on loopback, with fsync on and nothing holding it back.

It needs PostgreSQL's server programs, which `pg_config --bindir` must name.
"""

import json
import os
import secrets
import shutil
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

SERVER_NAME = "synapse.test"
START_TIMEOUT_S = 120


def free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


def settings(folder: Path, port: int, database_port: int) -> dict[str, object]:
    unlimited = {"per_second": 1e6, "burst_count": 10**6}
    database = {"host": "127.0.0.1", "port": database_port, "user": "bench", "dbname": "postgres"}
    listener = {"port": port, "bind_addresses": ["127.0.0.1"], "type": "http"}
    return {
        "server_name": SERVER_NAME,
        "listeners": [listener | {"resources": [{"names": ["client"]}]}],
        "database": {"name": "psycopg2", "args": database | {"cp_min": 5, "cp_max": 10}},
        "signing_key": f"ed25519 bench {secrets.token_hex(22)[:43]}",
        "macaroon_secret_key": secrets.token_hex(),
        "media_store_path": str(folder / "media"),
        "log_config": str(folder / "logging.json"),
        "report_stats": False,
        "trusted_key_servers": [],
        "federation_domain_whitelist": [],
        "send_federation": False,
        "enable_registration": True,
        "enable_registration_without_verification": True,
        "experimental_features": {"msc4222_enabled": True},
        "bcrypt_rounds": 4,
        "presence": {"enabled": False},
        "event_cache_size": "100K",
        "caches": {"global_factor": 20},
        **dict.fromkeys(
            ["rc_message", "rc_registration", "rc_room_creation", "rc_joins_per_room"], unlimited
        ),
        "rc_login": dict.fromkeys(["address", "account", "failed_attempts"], unlimited),
        "rc_joins": dict.fromkeys(["local", "remote"], unlimited),
        "rc_invites": dict.fromkeys(["per_room", "per_user", "per_issuer"], unlimited),
    }


@contextmanager
def postgres(folder: Path, pin: list[str]) -> Iterator[tuple[int, int]]:
    """Yields its port and its process id."""
    programs = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
    data, port = folder / "postgres", free_port()
    data.mkdir()
    # PostgreSQL refuses to run as root.
    user = "postgres" if os.geteuid() == 0 else None
    if user:
        folder.chmod(0o755)
        shutil.chown(data, user)

    def run(program: str, *arguments: str) -> None:
        command = [*pin, str(programs / program), "-D", str(data), *arguments]
        subprocess.run(command, user=user, cwd=data, check=True, stdout=subprocess.DEVNULL)

    options = {
        "port": port,
        "listen_addresses": "127.0.0.1",
        "unix_socket_directories": "''",
        "shared_buffers": "4GB",
        "work_mem": "32MB",
        "max_wal_size": "8GB",
        "random_page_cost": 1.1,
        "jit": "off",
    }
    run("initdb", "--username=bench", "--auth=trust", "--encoding=UTF8", "--locale=C")
    flags = " ".join(f"-c {key}={value}" for key, value in options.items())
    run("pg_ctl", "start", "--wait", "--log=log", f"--options={flags}")
    try:
        yield port, int((data / "postmaster.pid").read_text().split()[0])
    finally:
        run("pg_ctl", "stop", "--mode=immediate")


@contextmanager
def synapse(pin: list[str]) -> Iterator[dict[str, object]]:
    """Yields the `[target]` table of a workload."""
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="synapse-")))
        database_port, database_pid = stack.enter_context(postgres(folder, pin))
        port, config = free_port(), folder / "homeserver.json"
        config.write_text(json.dumps(settings(folder, port, database_port)))
        (folder / "logging.json").write_text('{"version": 1, "root": {"level": "ERROR"}}')
        command = [*pin, sys.executable, "-m", "synapse.app.homeserver", "-c", str(config)]
        server = stack.enter_context(subprocess.Popen(command, cwd=folder))
        stack.callback(server.kill)
        url = f"http://127.0.0.1:{port}"
        wait_until_up(url, server)
        yield {"urls": [url], "server_name": SERVER_NAME, "pids": [server.pid, database_pid]}


def wait_until_up(url: str, server: subprocess.Popen[bytes]) -> None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + START_TIMEOUT_S
    while server.poll() is None and time.monotonic() < deadline:
        try:
            direct.open(f"{url}/health", timeout=5).close()
        except OSError:
            time.sleep(0.2)
        else:
            return
    raise RuntimeError("Synapse did not start; its messages are above")
