"""Runs the tests of some stages from one pool of cores. `.ci/run` and `tests/run` call this.

Each run writes its times beside its logs. Copy those of a whole run to tests/runner/times.tsv when
tests have been added or have changed, since the pool plans with them.
"""

import argparse
import os
import signal
import sys
import time
import traceback
from collections.abc import Callable
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from functools import partial
from graphlib import TopologicalSorter

import report
from jobs import CORES, TARGET, Cost, Executor, Job, Result
from pool import Pool
from stages import BUILDS, OTHER_STAGES, STAGES, TESTS

EVERY_STAGE = STAGES | OTHER_STAGES
# A build or a stage, which may have the same name.
Step = tuple[str, str]


class Run:
    """Starts each build and each stage as soon as what it needs has been built."""

    def __init__(self, executor: Executor, stages: list[str], only: str, prepare: bool) -> None:
        self.executor, self.only = executor, only
        self.pool, self.threads = Pool(CORES), ThreadPoolExecutor(4 * CORES + 32)
        self.when_done: dict[Future, Callable] = {}
        self.costs, self.start = report.recorded_costs(), time.monotonic()
        self.results: list[Result] = []
        self.steps: TopologicalSorter[Step] = TopologicalSorter()
        for name in stages:
            self.plan(("stage", name), EVERY_STAGE[name].needs * prepare)
        self.steps.prepare()

    def plan(self, step: Step, needs: list[str]) -> None:
        self.steps.add(step, *(("build", name) for name in needs))
        for name in needs:
            self.plan(("build", name), BUILDS[name][1])

    def until_done(self) -> None:
        while True:
            for kind, name in self.steps.get_ready():
                if kind == "build":
                    job = Job("build", name, [*BUILDS[name][0], TESTS / "prepare", name])
                    self.spawn(partial(self.executor.build, job), self.built)
                else:
                    self.spawn(partial(self.jobs_of, name), self.pool.add)
            while job := self.pool.take(time.monotonic()):
                self.spawn(partial(self.executor.test, job), self.tested)
            if not self.when_done:
                return
            for future in wait(self.when_done, 0.25, FIRST_COMPLETED).done:
                self.when_done.pop(future)(future.result())

    def spawn(self, work: Callable, then: Callable) -> None:
        self.when_done[self.threads.submit(work)] = then

    def jobs_of(self, stage: str) -> list[Job]:
        try:
            jobs = [job for job in EVERY_STAGE[stage].jobs(stage) if self.only in job.name]
        except RuntimeError:
            job = Job(stage, "(its list)", [])
            self.record(Result(job, False, time.monotonic(), Cost(0, 0), traceback.format_exc()))
            return []
        for job in jobs:
            job.cost = self.costs.get(job.title, job.cost)
        return jobs

    def built(self, result: Result) -> None:
        """What needs a failed build never starts."""
        self.record(result)
        if result.passed:
            self.steps.done(("build", result.job.name))

    def tested(self, result: Result) -> None:
        self.pool.release(result.job)
        self.record(result)

    def record(self, result: Result) -> None:
        self.results.append(result)
        print(report.line(result, self.start))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stages", nargs="*", help=f"any of: {', '.join(EVERY_STAGE)}")
    parser.add_argument(
        "--only", default="", metavar="WORD", help="the tests with this in their name"
    )
    parser.add_argument("--prepare", action="store_true", help="build and install what they need")
    options = parser.parse_args()
    if unknown := set(options.stages) - set(EVERY_STAGE):
        parser.error(f"there is no stage {unknown.pop()}")

    sys.stdout.reconfigure(line_buffering=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    (logs := TARGET / "test-logs" / f"{time.strftime('%F-%H%M%S')}-{os.getpid()}").mkdir(
        parents=True
    )
    executor = Executor(logs)
    run = Run(executor, options.stages or list(STAGES), options.only, options.prepare)
    try:
        run.until_done()
    finally:
        executor.stop()
    if options.only and all(it.job.stage == "build" and it.passed for it in run.results):
        parser.error(f"no test has {options.only} in its name")
    (logs / "times.tsv").write_text(report.times(run.results))
    print(f"\nIt took {time.monotonic() - run.start:.0f} s. Its times and logs are in {logs}")
    print(report.summary(run.results, run.start))
    return 0 if all(it.passed for it in run.results) else 1


sys.exit(main())
