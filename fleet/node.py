"""One machine's Halyard node: started, kept running, and killed when the workload says so."""

import math
import os
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import Any

from layout import Layout, Machine, Port
from meeting import say

# Long enough for the others to take over. With everything down there is nobody to wait for.
DOWN_S = 5
ALL_DOWN_S = 1
STOP_WAIT_S = 20
PID_FILE = "node.pid"
# Ends after the seconds given, or with its parent, however that ends.
BUSY_LOOP = """import os, sys, time
parent, end = os.getppid(), time.monotonic() + float(sys.argv[1])
while os.getppid() == parent and time.monotonic() < end: sum(range(10_000))"""


def get(layout: Layout, machine: Machine, path: str) -> str | None:
    """From a node's admin port."""
    directly = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with directly.open(f"http://{layout.address(machine, Port.ADMIN)}{path}", timeout=2) as it:
            return it.read().decode()
    except (OSError, HTTPException):
        return None


def leads_log(layout: Layout, machine: Machine) -> bool:
    return "halyard_log_leader 1" in (get(layout, machine, "/metrics") or "").splitlines()


class Node:
    def __init__(self, layout: Layout, machine: Machine, command: list[Path | str], data: Path):
        self.log, self.data = data / "node.log", data / "live"
        self.crashes = 0
        self.started_at = 0.0  # By time.monotonic().
        self._layout, self._machine, self._command = layout, machine, command
        self._process: subprocess.Popen[bytes] | None = None
        self._rivals: list[subprocess.Popen[bytes]] = []
        self._lock = threading.RLock()
        self.log.touch()

    @property
    def pid(self) -> int | None:
        process = self._process
        return process and process.pid

    def start(self) -> None:
        environment = os.environ | {"HALYARD__NODE__DATA_DIR": str(self.data)}
        with self._lock, self.log.open("ab") as log:
            self._process = subprocess.Popen(self._command, env=environment, stdout=log, stderr=log)
            self.started_at = time.monotonic()
            self.log.with_name(PID_FILE).write_text(str(self._process.pid))

    def revive(self) -> None:
        """Starts it again if it has ended by itself, as a service manager would."""
        with self._lock:
            if self._process and self._process.poll() is not None:
                self.crashes += 1
                said = self.log.read_bytes()[-500:].decode(errors="replace")
                say(f"The node ended with {self._process.returncode}: {said}")
                self.start()

    def stop(self, wait_s: float = STOP_WAIT_S) -> None:
        with self._lock:
            process, self._process = self._process, None
            if process and wait_s:
                process.terminate()
                try:
                    process.wait(wait_s)
                except subprocess.TimeoutExpired:
                    say("The node does not stop, and is killed")
            if process:
                process.kill()
                process.wait()

    def pause(self, is_paused: bool) -> None:
        with self._lock:
            if self._process:
                self._process.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def stop_rivals(self) -> None:
        for rival in self._rivals:
            rival.kill()
            rival.wait()

    def get(self, path: str) -> str | None:
        return get(self._layout, self._machine, path)

    def is_healthy(self) -> bool:
        return self.get("/health") is not None

    def suffer(self, fault: dict[str, Any]) -> bool:
        """Plays the fault, if it is for this node."""
        if not self._is_victim(fault.get("kill") or fault["slow"], fault.get("share", 0)):
            return False
        if "slow" in fault:
            loop = [sys.executable, "-c", BUSY_LOOP, str(fault["for_s"])]
            self._rivals += [subprocess.Popen(loop) for _ in os.sched_getaffinity(0)]
            return True
        say(f"Killing the node at {fault['at_s']} s")
        self.stop(wait_s=0)
        time.sleep(ALL_DOWN_S if fault["kill"] == "all" else DOWN_S)
        self.start()
        return True

    def _is_victim(self, role: str, share: float) -> bool:
        if role == "log" and self._machine.has("log") and not share:
            return leads_log(self._layout, self._machine)
        nodes = self._layout.with_role(role)
        return role == "all" or self._machine in nodes[: max(math.ceil(len(nodes) * share), 1)]
