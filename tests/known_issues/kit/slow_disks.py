"""Slows one node's disk, with a library that `cc` builds."""

import os
import struct
import subprocess
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

from rigs.launch import Node

SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int delay(int kind) {
    char name[4096];
    int ms[2] = {0, 0};
    snprintf(name, sizeof name, "%s/%d", getenv("SLOW_DISKS"), getpid());
    int file = open(name, O_RDONLY | O_CLOEXEC);
    if (file >= 0) read(file, ms, sizeof ms), close(file);
    for (int waited = 0; waited < ms[kind]; waited += 10) usleep(10000);
    return ms[kind];
}
int fsync(int file) { delay(0); return syscall(SYS_fsync, file); }
int fdatasync(int file) { delay(0); return syscall(SYS_fdatasync, file); }
ssize_t pread64(int file, void *to, size_t size, off_t at) {
    // So that the kernel counts a read.
    if (delay(1)) posix_fadvise(file, at & ~4095, (size + 8191) & ~4095, POSIX_FADV_DONTNEED);
    return syscall(SYS_pread64, file, to, size, at);
}
"""


@contextmanager
def slow_disks() -> Iterator[Callable[..., None]]:
    """Yields what slows a node that was started in here, until that restarts."""
    with tempfile.TemporaryDirectory() as folder:

        def slow(node: Node, *, sync_ms: int = 0, read_ms: int = 0) -> None:
            Path(folder, str(node.process.pid)).write_bytes(struct.pack("ii", sync_ms, read_ms))

        library = f"{folder}/delay.so"
        subprocess.run(["cc", "-w", "-shared", "-fPIC", "-xc", "-", "-o", library], input=SOURCE.encode(), check=True)
        with mock.patch.dict(os.environ, SLOW_DISKS=folder, LD_PRELOAD=library):
            yield slow
