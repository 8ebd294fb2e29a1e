"""Moves one node's wall clock, with a library that `cc` builds."""

import os
import subprocess
from unittest import mock

from rigs.launch import Node

SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *now) {
    int outcome = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += OFFSET;
    return outcome;
}
"""


def restart_later(node: Node, hours: float) -> None:
    """Stops the node, and starts it as if so much time had passed since the script began."""
    library = node.cluster.folder / f"clock{hours}.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DOFFSET={round(hours * 3600)}", "-xc", "-", "-o", library], input=SOURCE.encode(), check=True
    )
    node.stop()
    with mock.patch.dict(os.environ, {"LD_PRELOAD": str(library)}):
        node.start()
