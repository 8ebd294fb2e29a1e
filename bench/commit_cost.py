#!/usr/bin/env python3
"""Prints the stores' CPU time for one commit, with its three copies and its reads.

Three stores of one core each lead a partition and follow two, under workloads/commits.toml.
It needs Linux and 24 cores, of which it uses every other.

    bench/commit_cost.py target/release/halyard
"""

import argparse
import subprocess
import tempfile
import time
import urllib.request
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from cores import all_cores, pinned

WORKLOAD = Path(__file__).resolve().parent.parent / "workloads/commits.toml"
ROLES = ["store", "store", "store", "log", "sync", "sync"]
NODE_CORES = [slice(0, 1), slice(1, 2), slice(2, 3), slice(3, 4), slice(4, 7), slice(7, 10)]
STORES, WORKERS = range(3), range(4, 6)
SERVER_NAME = "halyard.test"
PORT, ADMIN_PORT, CLIENT_PORT = 23500, 23510, 23520
WARM_UP_S, MEASURED_S = 4, 36
COUNTERS = {
    "commits": "halyard_partition_commits_total",
    "entries": "halyard_partition_entries_total",
    "receipts": 'halyard_partition_command_seconds_count{command="Command.SetReceipt"}',
}


def plan(folder: Path) -> str:
    text = f'server_name = "{SERVER_NAME}"\npartitions = {len(STORES)}\n'
    text += "clients = { open_registration = true, rate_limits = false }\n"
    for node, role in enumerate(ROLES):
        ports = {"address": PORT, "listen": PORT, "admin_listen": ADMIN_PORT}
        ports |= {"client_listen": CLIENT_PORT} if role == "sync" else {}
        text += f'[[nodes]]\nname = "n{node}"\nroles = ["{role}"]\ndata_dir = "{folder}/n{node}"\n'
        text += "".join(f'{key} = "127.0.0.1:{port + node}"\n' for key, port in ports.items())
    return text


def get(port: int, path: str) -> str:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(f"http://127.0.0.1:{port}/{path}", timeout=10) as response:
        return response.read().decode()


def wait_for_health(port: int) -> None:
    for _ in range(300):
        try:
            get(port, "health")
            return
        except OSError:
            time.sleep(0.1)
    raise SystemExit("The cluster did not start.")


def counters() -> Counter[str]:
    lines = [line for store in STORES for line in get(ADMIN_PORT + store, "metrics").splitlines()]
    return Counter(
        {
            name: sum(int(line.split()[-1]) for line in lines if line.startswith(metric))
            for name, metric in COUNTERS.items()
        }
    )


def nanoseconds_by_thread(pids: list[int]) -> Counter[str]:
    used = Counter[str]()
    for thread in (thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()):
        name = (thread / "comm").read_text().strip()
        used[name] += int((thread / "schedstat").read_text().split()[0])
    return used


def measure(server: Path, simulator: Path, scale: float, folder: Path, stack: ExitStack) -> str:
    def start(cores: list[int], *command: object) -> subprocess.Popen[bytes]:
        quiet = subprocess.DEVNULL
        process = subprocess.Popen([*pinned(cores), *map(str, command)], stdout=quiet, stderr=quiet)
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    (folder / "plan.toml").write_text(plan(folder))
    planning = [server, "cluster", "plan", folder / "plan.toml", "--out", folder]
    subprocess.run(planning, check=True, stdout=subprocess.DEVNULL)
    cores = all_cores()[::2]
    pids = [
        start(cores[NODE_CORES[node]], server, "node", "--config", folder / f"n{node}.toml").pid
        for node in range(len(ROLES))
    ][: len(STORES)]
    for worker in WORKERS:
        wait_for_health(CLIENT_PORT + worker)
    urls = [f"--url=http://127.0.0.1:{CLIENT_PORT + worker}" for worker in WORKERS]
    options = [f"--server-name={SERVER_NAME}", f"--scale={scale}", *urls]
    playing = start(cores[NODE_CORES[-1].stop :], simulator, "sim", "run", WORKLOAD, *options)
    while playing.poll() is None and not counters()["receipts"]:
        time.sleep(0.5)
    time.sleep(WARM_UP_S)

    counted, used = counters(), nanoseconds_by_thread(pids)
    time.sleep(MEASURED_S)
    counted, used = counters() - counted, nanoseconds_by_thread(pids) - used
    if playing.wait() != 0:
        raise SystemExit("The simulator failed.")
    commits = counted["commits"]
    threads = ", ".join(f"{name} {ns / commits / 1000:.0f}" for name, ns in used.most_common(4))
    return (
        f"{used.total() / commits / 1000:.0f} µs a commit ({threads}); "
        f"{commits / MEASURED_S:.0f} commits/s, {commits / counted['entries']:.1f} to an entry"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("server", type=Path, help="a release build of halyard")
    parser.add_argument("--simulator", type=Path, help="another build, to play the workload")
    parser.add_argument("--scale", type=float, default=1, help="multiplies people and traffic")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        simulator = arguments.simulator or arguments.server
        print(measure(arguments.server, simulator, arguments.scale, Path(folder), stack))


if __name__ == "__main__":
    main()
