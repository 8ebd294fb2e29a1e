"""What a job is, and how one is run."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
TARGET = (ROOT / os.environ.get("CARGO_TARGET_DIR", "target")).resolve()
CORES = len(os.sched_getaffinity(0))
ISOLATE = Path(__file__).with_name("isolate")
Command = Sequence[str | Path]


@dataclass(frozen=True)
class Cost:
    seconds: float
    cpu_seconds: float


@dataclass(eq=False)
class Job:
    """One command. It passes if it ends with `code` and prints a line that matches `prints`."""

    stage: str
    name: str
    command: Command
    folder: Path = ROOT
    environment: Mapping[str, str] = field(default_factory=dict)
    code: int = 0
    prints: str = ""
    # A script that shows an open race exits with 0 when it misses, and may then look again.
    chances: int = 1
    advice: str = ""
    patience_s: float = 1200
    on_disk: bool = False
    # A guess, until times.tsv has the job.
    cost: Cost = Cost(30, 30)
    least_cores: float = 0.25

    @property
    def title(self) -> str:
        return f"{self.stage} {self.name}"


@dataclass(frozen=True)
class Result:
    job: Job
    passed: bool
    began: float
    cost: Cost
    output: str


def start(command: Command, log: Path, **options: Any) -> subprocess.Popen:
    with log.open("w") as file:
        return subprocess.Popen(
            command, stdin=subprocess.DEVNULL, stdout=file, stderr=file, **options
        )


def wait(process: subprocess.Popen) -> tuple[int, float]:
    """Returns the exit code, and the CPU time of the process and of all that it waited for."""
    _, status, usage = os.wait4(process.pid, 0)
    process.returncode = os.waitstatus_to_exitcode(status)
    return process.returncode, usage.ru_utime + usage.ru_stime


def folder_in_memory() -> str | None:
    """A busy disk takes longer for a sync than Raft's lease lasts, so data goes here if it fits."""
    with suppress(OSError):
        disk = os.statvfs("/dev/shm")
        fits = disk.f_bavail * disk.f_frsize > max(4, CORES // 2) << 30
        if fits and not disk.f_flag & os.ST_NOEXEC and "TMPDIR" not in os.environ:
            return "/dev/shm"
    return None


def kill_group(group: int) -> None:
    with suppress(ProcessLookupError, PermissionError):
        os.killpg(group, signal.SIGKILL)


class Executor:
    """Runs each job apart from the others, and keeps in `logs` what a failed one left."""

    def __init__(self, logs: Path) -> None:
        self.logs, self.memory = logs, folder_in_memory()
        self.groups: set[int] = set()
        can_isolate = (
            subprocess.run([ISOLATE, "true"], capture_output=True, check=False).returncode == 0
        )
        self.wrapper = [ISOLATE] * can_isolate
        if not can_isolate:
            print("This user may make no namespaces, so the tests share the machine's.")

    def build(self, job: Job) -> Result:
        """A build needs the network and the terminal, and takes as long as it takes."""
        began, log = time.monotonic(), self.logs / f"{job.name}.log"
        code, cpu_seconds = wait(start(job.command, log, cwd=job.folder))
        cost = Cost(time.monotonic() - began, cpu_seconds)
        return Result(job, code == 0, began, cost, log.read_text(errors="replace"))

    def test(self, job: Job) -> Result:
        began = time.monotonic()
        scratch = Path(tempfile.mkdtemp(prefix="hy", dir=None if job.on_disk else self.memory))
        # PostgreSQL runs as a user of its own.
        scratch.chmod(0o711)
        try:
            for _ in range(job.chances):
                last_began = time.monotonic()
                code, cpu_seconds = self.run_within_patience(job, scratch)
                if code != 0:
                    break
            cost = Cost(time.monotonic() - last_began, cpu_seconds)
            output = (scratch / "output.log").read_text(errors="replace")
            passed = code == job.code and bool(re.search(job.prints, output, re.MULTILINE))
            if not passed:
                ending = "It hung" if cost.seconds >= job.patience_s else f"It exited with {code}"
                output += f"\n{ending}. {job.advice * (code == 0)}"
                output += f"\nIts logs are in {self.keep_logs(job, scratch)}"
            return Result(job, passed, began, cost, output)
        finally:
            shutil.rmtree(scratch, ignore_errors=True)

    def run_within_patience(self, job: Job, scratch: Path) -> tuple[int, float]:
        command, log = [*self.wrapper, *job.command], scratch / "output.log"
        environment = {**os.environ, **job.environment, "TMPDIR": str(scratch)}
        # Not a new session: Linux shares CPU out by session, so builds would no longer give way.
        process = start(command, log, cwd=job.folder, env=environment, process_group=0)
        self.groups.add(process.pid)
        watchdog = threading.Timer(job.patience_s, kill_group, [process.pid])
        watchdog.start()
        ended = wait(process)
        watchdog.cancel()
        kill_group(process.pid)
        self.groups.discard(process.pid)
        return ended

    def keep_logs(self, job: Job, scratch: Path) -> Path:
        kept = self.logs / re.sub(r"[^\w.]+", "-", job.title)[:200]
        for folder, _, names in os.walk(scratch):
            for path in (Path(folder, it) for it in names if re.search(r"(^|\.)log$|^record", it)):
                with suppress(OSError):
                    (copy := kept / path.relative_to(scratch)).parent.mkdir(
                        parents=True, exist_ok=True
                    )
                    shutil.copyfile(path, copy)
        return kept

    def stop(self) -> None:
        for group in list(self.groups):
            kill_group(group)
