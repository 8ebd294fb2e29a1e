"""Reads what one machine noted in a play."""

import gzip
import json
import zlib
from collections import defaultdict
from contextlib import suppress
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from play import SAMPLES, SUMMARY

Figures = dict[str, float]

# A simulator's machine is starved in a second in which its host steals this share of its cores.
STARVED_SHARE = 0.5


@dataclass
class Record:
    """What one machine noted in one life."""

    summary: dict[str, Any]
    samples: list[dict[str, Any]]

    @staticmethod
    def read(folder: Path) -> "Record":
        samples: list[dict[str, Any]] = []
        # A loss of power leaves the file without its end.
        with gzip.open(folder / SAMPLES, "rt") as lines, suppress(EOFError, zlib.error):
            samples.extend(map(json.loads, lines))
        return Record(json.loads((folder / SUMMARY).read_text()), samples)

    def during(self, from_s: float, to_s: float) -> list[dict[str, Any]]:
        start = self.summary["start"]
        return [it for it in self.samples if start and from_s <= it["at"] - start <= to_s]

    def rates(self, from_s: float, to_s: float) -> Figures:
        """How much each of the sampler's figures grew in a second."""
        samples = self.during(from_s, to_s)
        if len(samples) < 2:
            return {}
        first, last = samples[0], samples[-1]
        keys = first.keys() & last.keys() - {"metrics"}
        return {key: (last[key] - first[key]) / (last["at"] - first["at"]) for key in keys}

    def usage(self, from_s: float, to_s: float) -> Figures | None:
        samples, rates = self.during(from_s, to_s), self.rates(from_s, to_s)
        if not rates:
            return None
        busy = max(self.summary["cores"] - rates["idle_s"], 0)
        return {
            "machines": 1,
            "busy_cores": busy,
            "process_cores": rates["process_s"],
            "merging_cores": rates["merging_s"],
            "stolen_cores": rates["stolen_s"],
            "busiest_percent": 100 * busy / self.summary["cores"],
            "largest_mib": max(sample["process_mib"] for sample in samples),
            "most_files": max(sample.get("files", 0) for sample in samples),
            "received_mb_s": rates["received"] / 1e6,
            "sent_mb_s": rates["sent"] / 1e6,
            "packets_per_s": rates["packets"],
        }

    def starved_s(self, from_s: float, to_s: float) -> float:
        spans = [
            (new["at"] - old["at"], (new["stolen_s"] - old["stolen_s"]) / self.summary["cores"])
            for old, new in pairwise(self.during(from_s, to_s))
        ]
        return sum(length for length, stolen in spans if stolen > STARVED_SHARE * length)

    def metrics(self, from_s: float, to_s: float) -> Figures:
        """Counters by the second, and each gauge's last value."""
        scrapes = [it for it in self.during(from_s, to_s) if it.get("metrics") is not None]
        if len(scrapes) < 2:
            return {}
        # Each scrape has only the values that have changed.
        values: Figures = {}
        for sample in self.samples:
            if sample["at"] <= scrapes[0]["at"]:
                values |= sample.get("metrics") or {}
        growth: Figures = defaultdict(float)
        for scrape in scrapes[1:]:
            for name, new in scrape["metrics"].items():
                old, values[name] = values.get(name, 0), new
                # A counter that has fallen belongs to a node that restarted.
                growth[name] += new - old if new >= old else new
        seconds = scrapes[-1]["at"] - scrapes[0]["at"]
        return values | {name: growth[name] / seconds for name in filter(is_counter, values)}


def is_counter(name: str) -> bool:
    return name.partition("{")[0].endswith(("_total", "_sum", "_count"))
