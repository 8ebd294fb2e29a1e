"""The builds, and the stages with the tests that each consists of."""

import json
import os
import re
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from jobs import ROOT, TARGET, Command, Cost, Job

TESTS = ROOT / "tests"
SCRIPTS = TESTS / "known_issues"
PYTHON = TESTS / ".venv/bin/python"
PYTEST = [PYTHON, "-B", "-m", "pytest", "-p", "no:cacheprovider"]
LAST_RELEASE = Path(os.environ.get("LAST_RELEASE", TARGET / "last-release/halyard"))

# Builds book no cores. All but the first take only the time that tests leave.
SOON, WHEN_IDLE = ["nice", "-n", "19"], ["chrt", "--idle", "0"]
# Each step of tests/prepare, with its priority and the steps that it needs.
BUILDS: dict[str, tuple[list[str], list[str]]] = {
    "tools": ([], []),
    "python": ([], []),
    "node": ([], []),
    "binary": ([], []),
    "optimized": ([], []),
    "drivers": (SOON, []),
    "lint_rust": (WHEN_IDLE, []),
    "lint_scripts": (WHEN_IDLE, ["python", "node"]),
    # It reads the folder that the builds below write to.
    "dependencies_of_last_release": ([], ["binary"]),
    "last_release": (WHEN_IDLE, ["dependencies_of_last_release"]),
    "test_binaries": (SOON, ["dependencies_of_last_release", "tools"]),
    "doc_tests": (SOON, ["test_binaries"]),
    "next_release": (SOON, ["test_binaries"]),
}


def output_of(command: Command, folder: Path = ROOT) -> str:
    run = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
    if run.returncode != 0:
        raise RuntimeError(f"{command} failed:\n{run.stdout}{run.stderr}")
    return run.stdout


def guess(binary: str) -> Cost:
    """What a Rust test costs that has no recorded time."""
    package, _, name = binary.partition("::")
    if package != "halyard" or not name:
        return Cost(1, 0.8)
    is_long = name in ("damage", "faults", "fleet", "random_histories", "simulator", "steady_costs")
    return Cost(100, 100) if is_long else Cost(20, 15) if name == "operations" else Cost(3, 3)


def rust_tests(stage: str, *selection: str) -> Iterator[Job]:
    """`selection` is options of `cargo nextest list`."""
    built = ["--binaries-metadata", TARGET / "test-binaries.json"]
    listed = output_of(["cargo", "nextest", "list", *built, "--message-format=json", *selection])
    for binary, suite in json.loads(listed)["rust-suites"].items():
        for name, case in suite["testcases"].items():
            if case["filter-match"]["status"] != "matches":
                continue
            yield Job(
                stage,
                f"{binary} {name}",
                [suite["binary-path"], "--exact", name, "--include-ignored", "--nocapture"],
                Path(suite["cwd"]),
                {"LAST_RELEASE": str(LAST_RELEASE)},
                prints=r"^test result: ok\. 1 passed",
                on_disk=binary.startswith(("halyard-replica", "halyard::damage")),
                cost=guess(binary),
                # These offer load even if their cluster lags, and starved nodes hold elections.
                least_cores=3 if binary in ("halyard::faults", "halyard::upgrade") else 0.25,
            )


def script(stage: str, play: str, *, holds: bool) -> Job:
    """A script exits with 1 and prints `BUG: ...` while its fault shows, with 0 and `HOLDS` when it
    does not, and with 2 when it cannot tell."""
    paths = f"{SCRIPTS / 'kit'}:{SCRIPTS}:{TESTS}"
    environment = {"PYTHONPATH": paths, "LAST_RELEASE": str(LAST_RELEASE)}
    command = [PYTHON, "-B", *play.split()]
    job = Job(stage, play, command, SCRIPTS, environment, patience_s=600, cost=Cost(20, 5))
    job.on_disk = "# Needs a real disk." in (SCRIPTS / play.split()[0]).read_text()
    if holds:
        return replace(job, prints="^HOLDS.*")
    advice = "If it is fixed, move it to fixed/ and delete its known issue."
    return replace(job, code=1, prints="^BUG: .*", chances=3, advice=advice)


def lines_of(path: Path, word: str) -> list[str]:
    return re.findall(f"^# {word}: (.+)", path.read_text(), re.MULTILINE)


def scripts(stage: str, *, of_upgrade: bool = False, control: bool = False) -> Iterator[Job]:
    """The open issues that the manual links to, and each fixed one, again for each `# Also: ...`.
    Those in `upgraded/` begin on the last release, and are open if the manual links to them."""
    pages = "".join(page.read_text() for page in sorted(ROOT.glob("docs/*.md")))
    links = re.findall(r'\]\(\.\./tests/known_issues/(\w+/\w+\.py)(?: "(.+?)")?\)', pages)
    holds = {" ".join(link).strip(): False for link in links}
    for path in sorted([*SCRIPTS.glob("fixed/**/*.py"), *SCRIPTS.glob("upgraded/*.py")]):
        for options in ["", *lines_of(path, "Also")]:
            holds.setdefault(f"{path.relative_to(SCRIPTS)} {options}".strip(), True)
    for play, is_fixed in holds.items():
        if ("upgraded/" in play) == of_upgrade:
            yield script(stage, play + " --control" * control, holds=is_fixed or control)


def older_release(stage: str) -> Iterator[Job]:
    """The scripts about an older release's data, which opens directly once it has stopped."""
    release = stage.removeprefix("from_").replace("_", ".")
    for path in sorted(SCRIPTS.glob("upgraded/**/*.py")):
        if path.parent.name == stage or f"# Begins on {release} too." in path.read_text():
            for options in ["", *lines_of(path, "There also")]:
                yield script(stage, f"{path.relative_to(SCRIPTS)} {options}".strip(), holds=True)


def last_release(stage: str) -> Iterator[Job]:
    if not LAST_RELEASE.exists():
        print("Not played: this checkout lacks the history that holds the last release.")
        return
    yield from rust_tests(
        stage,
        "-E",
        "(binary(upgrade) | binary(old_data)) & test(last_release)",
        "--run-ignored=all",
    )
    yield from scripts(stage, of_upgrade=True)


def interop(stage: str) -> Iterator[Job]:
    plays = [
        "handshakes",
        "pictures",
        "presence",
        "bucket",
        "irc_bridge",
        "splits",
        "verdicts",
        "crossings",
    ]
    plays += [
        "honest --gentle --rooms 4",
        "honest --rooms 4",
        "mesh --servers 4 --rounds 1 --rate 10",
    ]
    for play in plays:
        name, *options = play.split()
        command = [PYTHON, "-B", "-u", f"{name}.py", *options]
        yield Job(stage, play, command, TESTS / "interop", cost=Cost(120, 120), least_cores=1)


def pytests(stage: str) -> Iterator[Job]:
    """A job for each test function, but one for a whole file whose tests share a set-up."""
    folder = TESTS / stage
    listed = output_of([*PYTEST, "--collect-only", "-q", "--rootdir=."], folder)
    names = {}
    for file, function in re.findall(r"^(\w+\.py)::(\w+)", listed, re.MULTILINE):
        is_whole = 'scope="module"' in (folder / file).read_text()
        names[file if is_whole else f"{file}::{function}"] = None
    for name in names:
        command = [*PYTEST, "-q", name]
        yield Job(stage, name, command, folder, cost=Cost(60, 60), least_cores=1)


def proxies(stage: str) -> Iterator[Job]:
    """A short record behind each chain of the proxies whose files we ship."""
    command = [PYTHON, "-B", "record", "kill_store_leader,pause_leader,pause_sync", "--proxies"]
    paths = {"PYTHONPATH": f"{TESTS}:{SCRIPTS / 'kit'}"}
    for chain in "nginx", "haproxy", "haproxy-oldest", "nginx,haproxy", "nginx,haproxy-oldest":
        job = Job(stage, chain, [*command, chain], TESTS, paths, prints="^HOLDS")
        yield replace(job, cost=Cost(100, 200), least_cores=3)


def time_bounds(stage: str) -> Iterator[Job]:
    """Each ordeal of the fault check, judged by every promise, and the scripts that judge time."""
    halyard, check = TARGET / "release/halyard", TARGET / "release/examples/check"
    ordeals = re.findall(r"^ +- ([a-z-]+): ", output_of([check, "seeds", "--help"]), re.MULTILINE)
    if os.geteuid() != 0:
        print("Not played: no-space needs root.")
        ordeals.remove("no-space")
    # These seeds choose a procedure.
    seeds = {"faults": 14, "drill": 4, "meddled": 4, "staggered": 4, "one-dead": 2}
    plays = [f"{seed} --ordeal {it}" for it in ordeals for seed in range(seeds.get(it, 1))]
    plays += [f"1 --ordeal {it} --side" for it in ("hangs", "archive")]
    faketime = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    for play in plays:
        command = [check, "seeds", *play.split(), "--halyard", halyard, "--previous", halyard]
        command += ["--faketime", faketime]
        # Its output goes to the job's own folder.
        command = ["sh", "-c", 'exec "$@" --out "$TMPDIR"', "sh", *command]
        yield Job(stage, play, command, patience_s=1800, least_cores=8)
    timed = [str(path.relative_to(SCRIPTS)) for path in sorted(SCRIPTS.glob("timed/*.py"))]
    for path in sorted(SCRIPTS.glob("fixed/**/*.py")):
        timed += [f"{path.relative_to(SCRIPTS)} {options}" for options in lines_of(path, "Timed")]
    for play in timed:
        job = script(stage, play, holds=True)
        yield replace(job, environment={**job.environment, "HALYARD": str(halyard)}, least_cores=8)


def searches(stage: str) -> Iterator[Job]:
    """The tests that are ignored for their length."""
    for job in rust_tests(stage, "--run-ignored", "only"):
        job = replace(job, patience_s=4 * 3600, cost=Cost(600, 600), least_cores=4)
        if "random_faults" not in job.name:
            yield job
            continue
        for seed in map(str, range(4)):
            yield replace(job, name=f"{job.name} SEED={seed}", environment={"SEED": seed})


@dataclass(frozen=True)
class Stage:
    needs: list[str]
    jobs: Callable[[str], Iterator[Job]]


def rust_stage(needs: list[str], selection: str) -> Stage:
    return Stage(needs, lambda stage: rust_tests(stage, "-E", selection))


SERVERS = ["binary", "python", "tools"]
STAGES = {
    "known_issues": Stage(SERVERS, scripts),
    "interop": Stage(SERVERS, interop),
    "proxies": Stage(SERVERS, proxies),
    "chart": Stage(SERVERS, pytests),
    "clients": Stage([*SERVERS, "node", "drivers"], pytests),
    "tests": rust_stage(["test_binaries"], "not binary(upgrade)"),
    "upgrade": rust_stage(["next_release"], "binary(upgrade) - test(last_release)"),
    "last_release": Stage([*SERVERS, "test_binaries", "last_release"], last_release),
    "checks": Stage(["lint_rust", "lint_scripts", "doc_tests"], lambda _: iter(())),
}
# These run only when they are named.
OTHER_STAGES = {
    "controls": Stage(SERVERS, partial(scripts, control=True)),
    "time_bounds": Stage(["python", "tools", "optimized"], time_bounds),
    "searches": Stage(["test_binaries"], searches),
    "from_0_4_0": Stage([*SERVERS, "last_release"], older_release),
    "from_0_5_0": Stage([*SERVERS, "last_release"], older_release),
    "upgraded": Stage([*SERVERS, "last_release"], partial(scripts, of_upgrade=True)),
}
