"""Runs the scripts of the known issues, which are expected to fail, and those in `fixed/`, which must pass.
Those in `not_upgraded/` and `upgraded/` are the same two kinds, played if LAST_RELEASE names the binary that they begin with.

A script exits with 1 and prints `BUG: ...` while its fault shows, with 0 when it does not, and
with 2 when it cannot tell. Some faults are races, so one counts as gone only after several plays.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from tempfile import TemporaryDirectory

HERE = Path(__file__).resolve().parent
PLAYS = 3
PATIENCE_S = 600
PORTS_EACH = 100
CORES_EACH = 3
ADVICE = {0: "If it is fixed, move it to fixed/ and delete its known issue", 1: "Its fault shows"}


def listed() -> list[str]:
    """Each script with its arguments, once."""
    pages = "".join(page.read_text() for page in sorted(HERE.parents[1].glob("docs/*.md")))
    links = re.findall(r'\]\(\.\./tests/known_issues/((?!fixed/)\w+/\w+\.py)(?: "(.+?)")?\)', pages)
    return list(dict.fromkeys(" ".join(link).strip() for link in links))


def fixed(folder: str) -> list[str]:
    """Each script, and again for each of its lines such as `# Also: --ban`."""
    plays = []
    for path in sorted(HERE.glob(f"{folder}/**/*.py")):
        name = str(path.relative_to(HERE))
        plays += [name, *(f"{name} {it}" for it in re.findall("^# Also: (.+)", path.read_text(), re.MULTILINE))]
    return plays


def play(script: str, first_port: int) -> tuple[int | None, str]:
    """Its exit code and what it printed. No process of it stays behind."""
    with TemporaryDirectory(prefix="known-") as scratch:
        # PostgreSQL runs as a user of its own.
        os.chmod(scratch, 0o711)
        log = Path(scratch) / "output"
        settings = {"PROMISES_PORT": str(first_port), "PYTHONPATH": f"{HERE / 'kit'}:{HERE}"}
        with log.open("w") as output:
            process = subprocess.Popen(
                [sys.executable, "-B", *script.split()],
                cwd=HERE,
                env=os.environ | settings | {"TMPDIR": scratch},
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        with suppress(subprocess.TimeoutExpired):
            process.wait(PATIENCE_S)
        code = process.poll()
        with suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        return code, log.read_text(errors="replace")


def complaint(script: str, control: bool, ports: SimpleQueue[int]) -> str | None:
    first_port, began = ports.get(), time.monotonic()
    must_hold = control or script.startswith(("fixed/", "upgraded/"))
    try:
        for _ in range(1 if must_hold else PLAYS):
            code, output = play(script + " --control" * control, first_port)
            verdict = re.search("^HOLDS.*" if must_hold else "^BUG: .*", output, re.MULTILINE)
            if verdict and code == (0 if must_hold else 1):
                print(f"{script} ({time.monotonic() - began:.0f} s): {verdict[0][:160]}")
                return None
    finally:
        ports.put(first_port)
    advice = ADVICE.get(code, "It could not tell")
    print(f"FAILED {script}")
    return f"{output[-3000:]}\nFAILED {script}: exit code {code}. {advice}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("word", nargs="?", default="")
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--first-port", type=int, default=10000)
    parser.add_argument("--jobs", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_EACH))
    options = parser.parse_args()
    scripts = [script for script in listed() + fixed("fixed") + fixed("upgraded") if options.word in script]
    scripts = [script for script in scripts if "upgraded/" not in script or "LAST_RELEASE" in os.environ]
    if not scripts:
        parser.error("no known issue has such a script")

    ports: SimpleQueue[int] = SimpleQueue()
    for job in range(options.jobs):
        ports.put(options.first_port + job * PORTS_EACH)
    with ThreadPoolExecutor(options.jobs) as pool:
        complaints = [it for it in pool.map(lambda it: complaint(it, options.control, ports), scripts) if it]
    print(*complaints, f"{len(scripts) - len(complaints)} passed, {len(complaints)} failed", sep="\n")
    return 1 if complaints else 0


if __name__ == "__main__":
    sys.exit(main())
