"""Notes a machine's CPU, memory and traffic, and its node's metrics, as the play goes on."""

import gzip
import json
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

from meeting import Meeting

TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SAMPLES_PER_SCRAPE = 5
TRAFFIC_COLUMNS = {"received": 0, "sent": 8, "packets": 9}  # Of /proc/net/dev.
MERGING_THREADS = "compact"  # How their names begin.


def machine_figures() -> dict[str, float]:
    """Seconds of CPU since the machine started, and its memory."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    idle, stolen = ticks[3] + ticks[4], ticks[7]
    memory = {line.split(":")[0]: int(line.split()[1]) for line in read_lines("/proc/meminfo")}
    return {
        # Counted from idle time, which the kernel measures, where it only samples the rest.
        "idle_s": idle / TICKS_PER_S,
        "stolen_s": stolen / TICKS_PER_S,
        "disk_s": ticks[4] / TICKS_PER_S,  # The part of the idle time in which a task waits for it.
        "used_mib": (memory["MemTotal"] - memory["MemAvailable"]) >> 10,
    }


class Traffic:
    """A tunnel's traffic crosses two links, so each interval counts only the busiest link."""

    def __init__(self) -> None:
        self._totals = dict.fromkeys(TRAFFIC_COLUMNS, 0)
        self._links: dict[str, list[str]] = {}

    def totals(self) -> dict[str, int]:
        lines = (line.split(":") for line in read_lines("/proc/net/dev")[2:])
        before, self._links = self._links, {name: counts.split() for name, counts in lines}
        for what, column in TRAFFIC_COLUMNS.items():
            both = before.keys() & self._links.keys()
            grown = (int(self._links[it][column]) - int(before[it][column]) for it in both)
            self._totals[what] += max(grown, default=0)
        return self._totals


def measure_speed() -> float:
    """Rounds of a fixed piece of work for each second of CPU. It only compares machines."""
    began = time.thread_time()
    sorted(nth * 7919 % 10_007 for nth in range(200_000))
    return 1 / (time.thread_time() - began)


def network_id() -> str:
    """The same for processes that share their links, and so each count all of the packets."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return f"{boot} {os.readlink('/proc/self/ns/net')}"


def count_open_files(pid: int | None) -> int:
    try:
        return len(os.listdir(f"/proc/{pid}/fd"))
    except OSError:
        return 0


def merging_ticks(pid: int) -> int:
    """The CPU that a process has spent on merging its stores' files."""
    ticks = 0
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(OSError):
            name, _, rest = (thread / "stat").read_text().partition("(")[2].rpartition(")")
            if name.startswith(MERGING_THREADS):
                ticks += sum(map(int, rest.split()[11:13]))
    return ticks


def read_lines(path: str) -> list[str]:
    return Path(path).read_text().splitlines()


def parse_metrics(text: str) -> dict[str, float]:
    """Leaves out histograms' buckets, which would be most of the output."""
    lines = (line.rpartition(" ") for line in text.splitlines() if line.startswith("halyard_"))
    return {name: float(value) for name, _, value in lines if "_bucket{" not in name}


class Sampler:
    def __init__(
        self,
        path: Path,
        meeting: Meeting,
        pid: Callable[[], int | None],
        scrape: Callable[[], str | None],
    ) -> None:
        self._meeting, self._pid, self._scrape = meeting, pid, scrape
        self._cpu_by_pid: dict[int, tuple[int, int]] = {}  # Ticks in its code, and in the kernel.
        self._merging_by_pid: dict[int, int] = {}
        self._metrics: dict[str, float] = {}
        self._traffic = Traffic()
        self._ending = threading.Event()
        self._thread = threading.Thread(target=self._run, args=[path])
        self._thread.start()

    def end(self) -> None:
        self._ending.set()
        self._thread.join()

    def _run(self, path: Path) -> None:
        with gzip.open(path, "wt") as file:
            earlier, nth = self._sample(), 0
            while not self._ending.wait(1):
                sample, nth = self._sample(), nth + 1
                if nth % SAMPLES_PER_SCRAPE == 0:
                    idle = (sample["idle_s"] - earlier["idle_s"]) / (sample["at"] - earlier["at"])
                    self._meeting.own.busy = max(1 - idle / (os.cpu_count() or 1), 0)
                    sample["files"] = count_open_files(self._pid())
                    sample["metrics"], earlier = self._changed_metrics(), sample
                # So that a loss of power takes only the last few.
                print(json.dumps(sample), file=file, flush="metrics" in sample)

    def _sample(self) -> dict[str, Any]:
        resident = 0
        try:
            if pid := self._pid():
                fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                self._cpu_by_pid[pid] = int(fields[11]), int(fields[12])
                resident = int(fields[21]) * os.sysconf("SC_PAGE_SIZE") >> 20
                # Those threads end before their process does.
                merging = max(merging_ticks(pid), self._merging_by_pid.get(pid, 0))
                self._merging_by_pid[pid] = merging
        except OSError:
            pass  # It has just ended.
        code_s, kernel_s = (
            sum(ticks[part] for ticks in self._cpu_by_pid.values()) / TICKS_PER_S for part in (0, 1)
        )
        process = {"process_s": round(code_s + kernel_s, 2), "kernel_s": kernel_s}
        process["merging_s"] = sum(self._merging_by_pid.values()) / TICKS_PER_S
        process["process_mib"] = resident
        machine = machine_figures() | self._traffic.totals()
        return {"at": round(time.monotonic(), 3)} | process | machine

    def _changed_metrics(self) -> dict[str, float] | None:
        text = self._scrape()
        if text is None:
            return None
        # What a restarted node no longer lists is back at zero.
        before, self._metrics = (
            self._metrics,
            dict.fromkeys(self._metrics, 0.0) | parse_metrics(text),
        )
        return {name: value for name, value in self._metrics.items() if before.get(name) != value}
