"""Decides which tests may run now. See journal/one-pool-for-all-tests.md."""

import math

from jobs import Job

# A test books this much more than it used on average.
HEADROOM = 1.25
# Nearly every test begins by starting servers, which takes a core whatever its average is.
STARTING_S = 2


class Pool:
    """Books cores for tests, longest first. Most tests mainly wait, so several share a core."""

    def __init__(self, cores: int) -> None:
        # The sum of n uneven loads strays by about the root of n, so that much is left unbooked.
        self.cores = cores - math.sqrt(cores)
        self.waiting: list[Job] = []
        self.running: dict[Job, float] = {}

    def add(self, jobs: list[Job]) -> None:
        self.waiting = sorted(self.waiting + jobs, key=lambda job: job.cost.seconds)

    def take(self, now: float) -> Job | None:
        """No shorter test passes one that does not fit, or a large one would wait to the end."""
        if not self.waiting:
            return None
        booked = sum(cores_of(job, now - began) for job, began in self.running.items())
        if self.running and booked + cores_of(self.waiting[-1], 0) > self.cores:
            return None
        job = self.waiting.pop()
        self.running[job] = now
        return job

    def release(self, job: Job) -> None:
        del self.running[job]


def cores_of(job: Job, age_s: float) -> float:
    used = job.cost.cpu_seconds / job.cost.seconds
    return max(used * HEADROOM, job.least_cores, age_s < STARTING_S)
