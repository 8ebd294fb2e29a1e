"""Shares this process's cores between the server and the simulator."""

import os

SERVER_CORES = 8


def all_cores() -> list[int]:
    return sorted(os.sched_getaffinity(0))


def split_cores() -> tuple[list[int], list[int]]:
    """The server's cores, and the simulator's."""
    cores = all_cores()
    if len(cores) < 2 * SERVER_CORES:
        raise SystemExit(f"The benchmarks need {2 * SERVER_CORES} cores; there are {len(cores)}.")
    return cores[:SERVER_CORES], cores[SERVER_CORES:]


def pinned(cores: list[int]) -> list[str]:
    """The start of a command that runs on these cores."""
    return ["taskset", "-c", ",".join(map(str, cores))]
