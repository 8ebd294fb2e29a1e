"""Says where each phase's time went, how long its tail was, and which machines were last."""

import json
import lzma
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from layout import SIMULATOR
from record import Figures, Record

Table = dict[str, Any]
Histogram = Counter[float]

SHARES = {"half": 0.5, "90%": 0.9, "99%": 0.99, "last": 1.0}
LAST_NAMED = 4
DELIVERED = "all messages delivered"
# The histograms whose means say what a message waits for.
WAITS = {
    "halyard_partition_command_seconds": "a command, until it has a position",
    "halyard_partition_entry_wait_seconds": "a command, until its entry",
    "halyard_partition_entry_seconds": "an entry, until it is applied",
    'halyard_exchange_gather_seconds{ask="commits"}': "commits, until they leave",
    'halyard_exchange_answer_seconds{ask="commits"}': "commits, from then until the answer",
    'halyard_exchange_gather_seconds{ask="fences"}': "fences, until they leave",
    'halyard_exchange_answer_seconds{ask="fences"}': "fences, from then until the answer",
    "halyard_partition_query_seconds": "a query",
    "halyard_disk_sync_seconds": "a sync of the disk",
    "halyard_feed_lag_seconds": "a round trip to the log",
    "halyard_sync_wake_seconds": "from the feed to waking a poll",
    "halyard_sync_answers_wait_seconds": "a woken poll, behind others",
    "halyard_queue_wait_seconds": "in a queue, if at all",
}
DELAY = "halyard_node_delay_seconds"


def time_spent(records: list[Record], results: dict[str, Path], usages: list[Table]) -> str:
    requests, slices = read_latencies(results)
    lines = ["The start on the world", heading(SHARES), *starts(records, -math.inf, 0)]
    for nth, (name, from_s, to_s) in enumerate(records[0].summary["phases"]):
        lines += ["", f'"{name}"', heading(SHARES)]
        for label, times in sorted(requests[nth].items()):
            lines.append(row(label, quantiles(times)))
        lines.append(row("each slice's p99 of those", quantiles(Counter(slices[nth].values()))))
        lines += starts(records, from_s, to_s)
        lines += machines(records, from_s, to_s)
        lines += waits(usages[nth]["metrics"])
        lines += last_ones(records, slices[nth], from_s, to_s)
    return "\n".join(["Times are in ms, unless a row says otherwise.", "", *lines, ""])


def heading(titles: Iterable[str], name: str = "") -> str:
    return f"{name:<52}" + "".join(f"{title:>10}" for title in titles)


def row(name: str, figures: Iterable[float]) -> str:
    return heading((f"{it:.1f}" for it in figures), name)


def quantiles(counts: Histogram) -> list[float]:
    wanted, found, seen = [share * counts.total() for share in SHARES.values()], [], 0
    for value, count in sorted(counts.items()):
        seen += count
        while len(found) < len(wanted) and seen >= wanted[len(found)]:
            found.append(value)
    return found


def read_latencies(
    results: dict[str, Path],
) -> tuple[dict[int, dict[str, Histogram]], dict[int, Figures]]:
    """By phase: the times of each kind of request, and each slice's p99 of messages."""
    requests: dict[int, dict[str, Histogram]] = defaultdict(lambda: defaultdict(Counter))
    slices: dict[int, Figures] = defaultdict(dict)
    for name, path in results.items():
        own: dict[int, Histogram] = defaultdict(Counter)
        for part in json.loads(lzma.decompress(path.read_bytes()))["latencies"]:
            times = Counter({micros / 1000: count for micros, count in part["to_end"]})
            requests[part["phase"]][part["label"]].update(times)
            if part["label"].endswith(": message delivered"):
                own[part["phase"]].update(times)
        for phase, times in own.items():
            requests[phase][DELIVERED].update(times)
            slices[phase][name] = quantiles(times)[2]
    return requests, slices


def by_role(records: Iterable[Record]) -> dict[str, list[Record]]:
    roles = defaultdict(list)
    for record in sorted(records, key=lambda it: it.summary["role"]):
        roles[record.summary["role"]].append(record)
    return roles


def starts(records: list[Record], from_s: float, to_s: float) -> Iterator[str]:
    """How long the nodes that were started in this time took to be healthy."""
    for role, own in by_role(records).items():
        took = {
            it.summary["name"]: healthy - started
            for it in own
            for started, healthy in it.summary["starts"]
            if it.summary["start"] and from_s <= started - it.summary["start"] < to_s
        }
        if took:
            yield row(f"{role} healthy, s", quantiles(Counter(took.values())))


def machines(records: list[Record], from_s: float, to_s: float) -> Iterator[str]:
    """Processes that share a machine are each given an equal part of it."""
    measured = [(it, rates) for it in records if (rates := it.rates(from_s, to_s))]
    sharing = Counter(it.summary["network"] for it, _ in measured)
    ours: Figures = defaultdict(float)
    for record, rates in measured:
        ours[record.summary["network"]] += rates["process_s"]
    spent: dict[str, list[Figures]] = defaultdict(list)
    for record, rates in measured:
        machine, cores = record.summary["network"], record.summary["cores"]
        others = cores - rates["idle_s"] - rates["stolen_s"] - ours[machine]
        used = {
            "our code": sharing[machine] * (rates["process_s"] - rates["kernel_s"]),
            "our calls": sharing[machine] * rates["kernel_s"],
            "others": others,
            "stolen": rates["stolen_s"],
            "disk": rates["disk_s"],
            "idle": rates["idle_s"] - rates["disk_s"],
        }
        spent[record.summary["role"]].append({it: 100 * used[it] / cores for it in used})
    if not spent:
        return
    yield heading(SHARES)
    for role, each in sorted(spent.items()):
        busy = Counter(100 - it["idle"] - it["disk"] for it in each)
        yield row(f"{role} machines, % busy", quantiles(busy))
    yield heading(used, "% of the time")
    for role, each in sorted(spent.items()):
        yield row(role, (statistics.mean(it[use] for it in each) for use in used))


def waits(metrics: dict[str, Figures]) -> Iterator[str]:
    yield heading(["mean", "a second"])
    for role, figures in metrics.items():
        for kind, meaning in WAITS.items():
            metric, brace, labels = kind.partition("{")
            seconds, count = (
                sum(value for name, value in figures.items() if name.startswith(start))
                for start in (metric + part + brace + labels for part in ("_sum", "_count"))
            )
            if count:
                yield row(f"{role}: {meaning}", [1000 * seconds / count, count])


def last_ones(records: list[Record], slices: Figures, from_s: float, to_s: float) -> Iterator[str]:
    """The slowest slices and the latest nodes, each beside the usual one of its role."""
    for role, own in by_role(it for it in records if it.rates(from_s, to_s)).items():
        rates = {it.summary["name"]: it.rates(from_s, to_s) for it in own}
        usual_speed = statistics.median(it.summary["speed"] for it in own)
        usual_cpu = statistics.median(it["process_s"] for it in rates.values())
        late = (
            slices
            if role == SIMULATOR
            else {it.summary["name"]: delay(it, from_s, to_s) for it in own}
        )
        last = sorted(own, key=lambda it: -late.get(it.summary["name"], 0))[:LAST_NAMED]
        told = (
            f"{name} {late[name]:.0f} (speed {it.summary['speed'] / usual_speed:.2f}, "
            f"CPU {rates[name]['process_s'] / (usual_cpu or 1):.2f} of the usual, "
            f"{rates[name]['stolen_s'] / it.summary['cores']:.0%} stolen)"
            for it in last
            if (name := it.summary["name"]) in late
        )
        title = "Slowest slices" if role == SIMULATOR else f"Longest delays of {role}"
        yield f"{title}: {', '.join(told)}"


def delay(record: Record, from_s: float, to_s: float) -> float:
    """The longest that the node said its ready work waited, in ms."""
    scrapes = (sample.get("metrics") or {} for sample in record.during(from_s, to_s))
    return 1000 * max((it.get(DELAY, 0) for it in scrapes), default=0)
