"""A throwaway Synapse on PostgreSQL, on loopback, with nothing holding it back.

It needs jemalloc, and PostgreSQL's server programs, which `pg_config --bindir` must name.
"""

import json
import os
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

from cores import pinned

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
        "signing_key": f"ed25519 bench {'A' * 43}",
        "macaroon_secret_key": "for benchmarks only",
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
        # Halyard has none of these, so Synapse is spared them.
        **{feature: {"enabled": False} for feature in ("presence", "push", "stats")},
        "update_user_directory_from_worker": "nobody",
        "event_cache_size": "100K",
        # By default it would answer a repeated initial sync with a copy up to two minutes old.
        "caches": {"global_factor": 20, "sync_response_cache_duration": 0},
        **dict.fromkeys(
            ["rc_message", "rc_registration", "rc_room_creation", "rc_joins_per_room"], unlimited
        ),
        "rc_login": dict.fromkeys(["address", "account", "failed_attempts"], unlimited),
        "rc_joins": dict.fromkeys(["local", "remote"], unlimited),
        "rc_invites": dict.fromkeys(["per_room", "per_user", "per_issuer"], unlimited),
    }


@contextmanager
def postgres(data: Path, cores: list[int], durable: bool) -> Iterator[int]:
    """Starts on `data`, which may be empty, and yields its port."""
    programs = Path(subprocess.check_output(["pg_config", "--bindir"], text=True).strip())
    # PostgreSQL refuses to run as root.
    user = "postgres" if os.geteuid() == 0 else None
    if user:
        data.parent.chmod(0o755)
        subprocess.run(["chown", "-R", user, data], check=True)

    def run(program: str, *arguments: str) -> None:
        command = [*pinned(cores), str(programs / program), "-D", str(data), *arguments]
        subprocess.run(command, user=user, cwd=data, check=True, stdout=subprocess.DEVNULL)

    port = free_port()
    options = {
        "port": port,
        "listen_addresses": "127.0.0.1",
        "unix_socket_directories": "''",
        "fsync": "on" if durable else "off",
        "shared_buffers": "4GB",
        "work_mem": "32MB",
        "max_wal_size": "8GB" if durable else "256MB",
        "random_page_cost": 1.1,
        "jit": "off",
    }
    if not any(data.iterdir()):
        run("initdb", "--username=bench", "--auth=trust", "--encoding=UTF8", "--locale=C")
    flags = " ".join(f"-c {key}={value}" for key, value in options.items())
    run("pg_ctl", "start", "--wait", "--log=log", f"--options={flags}")
    try:
        yield port
        # So that a copy starts with the planner's statistics, and with no vacuum due.
        if not durable:
            vacuum = [programs / "vacuumdb", "--quiet", "--analyze", "--host=127.0.0.1"]
            subprocess.run([*vacuum, f"--port={port}", "--username=bench", "postgres"], check=True)
    finally:
        run("pg_ctl", "stop", "--mode=fast")


@contextmanager
def synapse(database: Path, cores: list[int], setting_up: bool) -> Iterator[tuple[str, int]]:
    """Yields its URL and its process id.

    Setting up makes `database`, without fsync. A run plays on a copy of it, with fsync.
    """
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="synapse-")))
        data, config, port = folder / "postgres", folder / "homeserver.json", free_port()
        if setting_up:
            data.mkdir()
            shutil.rmtree(database, ignore_errors=True)
            stack.callback(shutil.copytree, data, database)
        else:
            shutil.copytree(database, data)
            os.sync()
        database_port = stack.enter_context(postgres(data, cores[1:], durable=not setting_up))
        config.write_text(json.dumps(settings(folder, port, database_port)))
        (folder / "logging.json").write_text('{"version": 1, "root": {"level": "ERROR"}}')
        # Python runs one thread at a time, and is quicker if they all stay on one core.
        command = [*pinned(cores[:1]), sys.executable, Path(__file__).with_name("start_synapse.py")]
        environment = os.environ | {"LD_PRELOAD": "libjemalloc.so.2"}
        server = subprocess.Popen([*command, "-c", config], cwd=folder, env=environment)
        stack.enter_context(server)
        stack.callback(server.kill)
        url = f"http://127.0.0.1:{port}"
        wait_until_up(url, server)
        yield url, server.pid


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
