"""Times a move from a generated Synapse, which takes messages until the last pass.

    tests/.venv/bin/python bench/move.py target/release/halyard

`tests/run lint` makes that Python. At full size this needs PostgreSQL, and about 15 GB of disk.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import urllib3

from rigs.generated import Generator, Size, token_of
from rigs.launch import Port, start_whole
from rigs.synapse import Authority, start_postgres, start_synapse

NAME = "halyard.test"
RETURNING_AT_ONCE = 64
LAZY = '{"room":{"state":{"lazy_load_members":true}}}'
FULL_SIZE = 2_000_000, 20_000, 50_000


def talk(synapse: Port, stop: threading.Event) -> int:
    """Sends messages, to a new room after every fifty. Returns how many."""

    def call(method: str, path: str, **body: object) -> dict:
        headers = {"Authorization": f"Bearer {token_of('user0', 'PHONE')}"}
        url = f"{synapse.url}/_matrix/client/v3/{path}"
        answer = urllib3.request(method, url, json=body, headers=headers, timeout=120)
        assert answer.status == 200, answer.data
        return answer.json()

    sent = 0
    while not stop.wait(0.05):
        if sent % 50 == 0:
            room = call("POST", "createRoom")["room_id"]
        call("PUT", f"rooms/{room}/send/m.room.message/{sent}", msgtype="m.text", body="hello")
        sent += 1
    return sent


def timed(what: str, command: list[str | Path]) -> float:
    began = time.monotonic()
    _, status, usage = os.wait4(subprocess.Popen(command).pid, 0)
    assert status == 0, f"{what} failed"
    took, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
    print(
        f"{what}: {took:.1f} s, with {cpu:.0f} s of CPU and {usage.ru_maxrss >> 10} MiB",
        flush=True,
    )
    return took


def come_back(halyard: Port, devices: int) -> None:
    """Every device gets its reset. One in fifty has a token from before all history."""
    retries = urllib3.Retry(100, status_forcelist=[429, 503])
    pool = urllib3.PoolManager(maxsize=RETURNING_AT_ONCE, retries=retries, timeout=120)

    def sync(nth: int) -> int:
        token = token_of(f"user{nth // 2}", ["LAPTOP", "PHONE"][nth % 2])
        headers = {"Authorization": f"Bearer {token}", "Accept-Encoding": "gzip"}
        since = f"s{10**9 if nth % 50 else 1}{'_0' * 10}"
        url = f"{halyard.url}/_matrix/client/v3/sync?since={since}&filter={LAZY}"
        answer = pool.request("GET", url, headers=headers, decode_content=False)
        assert answer.status == 200, answer.data
        return len(answer.data)

    began = time.monotonic()
    with ThreadPoolExecutor(RETURNING_AT_ONCE) as threads:
        mib = sum(threads.map(sync, range(devices))) >> 20
    print(f"{devices} resets from one worker: {time.monotonic() - began:.1f} s, {mib} MiB")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("halyard", type=Path)
    parser.add_argument("--scale", type=float, default=1)
    options = parser.parse_args()
    size = Size(*(int(full * options.scale) for full in FULL_SIZE))
    with ExitStack() as cleanup:
        folder = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        port, database, data = Port(), start_postgres(cleanup), folder / "cluster/data"
        where = {"name": NAME, "port": port, "directory": folder, "database": database}
        where |= {"peers": [], "authority": Authority(folder)}
        with ExitStack() as for_its_schema:
            start_synapse(for_its_schema, **where)
        # Some of its indexes are built only in the background.
        update = [Path(sys.executable).with_name("update_synapse_database"), "--database-config"]
        update += [config := folder / "homeserver.yaml", "--run-background-updates"]
        subprocess.run(update, check=True, capture_output=True)
        Generator(database, NAME).fill(size)
        data.parent.mkdir()
        halyard = Port()
        start_whole(
            cleanup, options.halyard, "cluster", name=NAME, port=halyard, data=data, peers={}
        )
        command = [options.halyard, "admin", "--dir", data, "import-synapse", config]
        with ExitStack() as running:
            start_synapse(running, **where)
            stop = threading.Event()
            talking = running.enter_context(ThreadPoolExecutor()).submit(talk, port, stop)
            running.callback(stop.set)
            took = timed("The first pass", command)
        timed("The last pass", [*command, "--last"])
        print(f"{size.events / took:.0f} events/s, while Synapse took {talking.result()} messages")
        come_back(halyard, size.devices)


if __name__ == "__main__":
    main()
