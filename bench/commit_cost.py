#!/usr/bin/env python3
"""Prints the stores' CPU time for one commit, with its three copies and its reads.

Three stores of one core each lead a partition and follow two, under workloads/commits.toml.
It needs Linux and 24 cores, of which it uses every other.

    bench/commit_cost.py target/release/halyard
"""

import argparse
import tempfile
import time
from collections import Counter
from contextlib import ExitStack
from pathlib import Path

from cores import all_cores, pinned
from rigs.launch import Node, Process, start_planned

WORKLOAD = Path(__file__).resolve().parent.parent / "workloads/commits.toml"
ROLES = ["store", "store", "store", "log", "sync", "sync"]
NODE_CORES = [slice(0, 1), slice(1, 2), slice(2, 3), slice(3, 4), slice(4, 7), slice(7, 10)]
STORES = 3
SERVER_NAME = "halyard.test"
WARM_UP_S, MEASURED_S = 4, 36
COUNTERS = {
    "commits": "halyard_partition_commits_total",
    "entries": "halyard_partition_entries_total",
    "receipts": 'halyard_partition_command_seconds_count{command="Command.SetReceipt"}',
}


def counters(stores: list[Node]) -> Counter[str]:
    lines = [line for store in stores for line in store.metrics().splitlines()]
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
    cores = all_cores()[::2]
    nodes = [Node(f"n{n}", [role], pinned(cores[NODE_CORES[n]])) for n, role in enumerate(ROLES)]
    settings = f'server_name = "{SERVER_NAME}"\npartitions = {STORES}\n'
    settings += "clients = { open_registration = true, rate_limits = false }"
    processes = start_planned(stack, server, folder, nodes, settings)
    stores, pids = nodes[:STORES], [process.pid for process in processes[:STORES]]
    urls = [f"--url={node.url}" for node in nodes if node.roles == ["sync"]]
    command = [*pinned(cores[NODE_CORES[-1].stop :]), simulator, "sim", "run", WORKLOAD]
    command += [f"--server-name={SERVER_NAME}", f"--scale={scale}", *urls]
    playing = Process(stack, command, folder / "simulator.log")
    while playing.poll() is None and not counters(stores)["receipts"]:
        time.sleep(0.5)
    time.sleep(WARM_UP_S)

    counted, used = counters(stores), nanoseconds_by_thread(pids)
    time.sleep(MEASURED_S)
    counted, used = counters(stores) - counted, nanoseconds_by_thread(pids) - used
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
