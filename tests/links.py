#!/usr/bin/env python3
"""Checks that every relative link in the repository's Markdown leads to a file and a heading,
and so does every path under docs/ that any other file names.
Each test that a known issue names must exist."""

import re
import sys
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FOLDERS = [".ci", "bench", "crates", "deploy", "docs", "fleet", "journal", "tests", "workloads"]
NOT_OURS = {".venv", "node_modules", "target", "__pycache__", ".pytest_cache", "old_data"}
SOURCES = {".md", ".rs", ".py", ".toml", ".yaml", ".yml", ".cfg", ".conf", ""}
LINK = re.compile(r"\]\(([^)\s]+)[^)]*\)|^\[[^\]]+\]: (\S+)$", re.MULTILINE)
MENTION = re.compile(r"\bdocs/[\w-]+\.md(?:#[\w-]+)?")
ISSUE_PAGES = ["docs/known-issues.md", "docs/inherent-limits.md"]
# No setting or function that those pages name has four words.
TEST_NAME = re.compile(r"`([a-z0-9]+(?:_[a-z0-9]+){3,})`")


def files(folder: Path) -> Iterator[Path]:
    for path in sorted(folder.iterdir()):
        if path.is_dir() and path.name not in NOT_OURS:
            yield from files(path)
        elif path.is_file() and path.suffix in SOURCES:
            yield path


def prose(page: Path) -> str:
    return re.sub(r"^ *```.*?^ *```", "", page.read_text(), flags=re.MULTILINE | re.DOTALL)


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub names them."""
    found: set[str] = set()
    for heading in re.findall(r"^#+ (.*)", prose(page), re.MULTILINE):
        words = re.sub(r"\]\([^)]*\)|[^\w -]", "", heading.lower()).replace(" ", "-")
        repeats = (f"{words}-{nth}" for nth in range(1, len(found) + 1))
        found.add(next(it for it in [words, *repeats] if it not in found))
    return found


def targets(path: Path) -> Iterator[tuple[Path, str]]:
    """Each target, after the folder that it starts from."""
    if path.suffix == ".md":
        for inline, named in LINK.findall(re.sub(r"`[^`\n]*`", "", prose(path))):
            if not re.match(r"\w+:", inline or named):
                yield path.parent, inline or named
    else:
        yield from ((ROOT, it) for it in MENTION.findall(path.read_text(errors="replace")))


def faults(path: Path) -> Iterator[str]:
    for folder, target in targets(path):
        name, _, anchor = target.partition("#")
        page = (folder / name).resolve() if name else path
        if not page.exists():
            yield f"{path.relative_to(ROOT)}: {target}: no such file"
        elif anchor and page.suffix == ".md" and anchor not in anchors(page):
            yield f"{path.relative_to(ROOT)}: {target}: no such heading"


def missing_tests(paths: list[Path]) -> Iterator[str]:
    code = "\n".join(path.read_text() for path in paths if path.suffix in (".rs", ".py"))
    defined = set(re.findall(r"(?:fn|def) (\w+)\(", code))
    for page in ISSUE_PAGES:
        for name in TEST_NAME.findall((ROOT / page).read_text()):
            if name not in defined:
                yield f"{page}: {name}: no such test"


if __name__ == "__main__":
    paths = [*ROOT.glob("*.md"), *(path for folder in FOLDERS for path in files(ROOT / folder))]
    found = [*(fault for path in paths for fault in faults(path)), *missing_tests(paths)]
    sys.exit("\n".join(found) or None)
