"""What the benchmarks play: shipped workloads, and the simulator's scripted cases."""

from dataclasses import dataclass
from typing import Any

Report = dict[str, Any]
Figures = dict[str, float]

LOAD, P99 = "deliveries/s", "p99 ms"
STATISTICS = {
    "p50 ms": "p50_ms",
    P99: "p99_ms",
    "worst ms": "max_ms",
    "last start ms": "first_byte_max_ms",
}
CPU, PARKED, PEAK = "CPU µs a delivery", "KiB a parked poll", "peak MiB"
SHARING = "deliveries a response"
#: These show whether the simulator was the limit.
LATENESS, OWN_CORES, QUEUED = "own lateness, p99 ms", "own cores", "queued writes"
COSTS = {CPU: "cpu_us_per_delivery", PARKED: "kib_per_parked_poll", PEAK: "peak_mib"}


@dataclass(frozen=True)
class Workload:
    #: Each names a cost, or a statistic after the end of the name of a row of the report.
    #: A statistic alone is of the messages delivered.
    figures: tuple[str, ...]
    #: Messages a second in the first group of rooms. `None` leaves the file's.
    rates: tuple[float | None, ...] = (None,)
    #: Synapse has its own, because it cannot keep up with the others. Empty if it does not play.
    synapse_rates: tuple[float, ...] = ()
    scales: tuple[float, ...] = (1,)
    #: The server's many processes share all the cores with the simulator's.
    shares_cores: bool = False

    def read(self, report: Report) -> Figures:
        return {name: figure(report, name) for name in (*self.figures, LATENESS, OWN_CORES)}


@dataclass(frozen=True)
class Script:
    """A case of `halyard sim time`, which names its own figures."""

    scales: tuple[float, ...] = (1, 10)


def figure(report: Report, name: str) -> float:
    if name == LOAD:
        return report["deliveries_per_s"]
    if name == SHARING:
        return report["counters"]["deliveries"] / report["counters"]["responses"]
    if name == OWN_CORES:
        return report["simulator_cpu_us_per_delivery"] * report["deliveries_per_s"] / 1e6
    if name == QUEUED:
        return report["counters"].get("queued_writes", 0)
    if name in COSTS:
        return report["server"][COSTS[name]]
    row, _, statistic = name.rpartition(", ")
    rows = (it for it in report["latencies"] if it["name"].endswith(row or "message delivered"))
    return next(rows)[STATISTICS[statistic]]


THROUGHPUT = (LOAD, "p50 ms", P99, CPU, SHARING)
MERGE = Workload(
    (
        "from its commit, last start ms",
        "bulk change 1, last start ms",
        "outside: message delivered, p99 ms",
        "outside: message delivered, worst ms",
    )
)
TIPS = tuple(
    f"{room}: {what}"
    for what in (
        "message delivered, p50 ms",
        "message delivered, p99 ms",
        "message accepted, p50 ms",
        "state accepted, p50 ms",
    )
    for room in ("1 tip", "500 tips")
)
POLLING_AGAIN = "polling again after a fault, worst ms"
CASES: dict[str, Workload | Script] = {
    "steady": Workload(THROUGHPUT, (500, 3500, 7000, 10000), (2, 4, 10)),
    "steady-federated": Workload((*THROUGHPUT, "sent to a remote server, p99 ms"), (3500,)),
    "pairs": Workload((*THROUGHPUT, QUEUED), (5000, 16000, 18000, 20000), (20, 40)),
    "wake-10k": Workload(("p50 ms", "worst ms", PARKED), (1,), (0.1,)),
    "initial-sync": Workload(("initial sync, warm, p50 ms",), (10, 500), (10,)),
    "merge-netsplit": MERGE,
    "merge-wipe": MERGE,
    "tips-500": Workload(TIPS, scales=(1, 10)),
    "wake-200k": Workload(("p50 ms", P99, "worst ms", POLLING_AGAIN), shares_cores=True),
    "restart": Workload((POLLING_AGAIN, "worst ms", PEAK), scales=(1, 10), shares_cores=True),
    "hot-room": Workload(THROUGHPUT),
    "large-messages": Workload(
        ("hot: message delivered, p99 ms", "others: message delivered, p99 ms", CPU, PEAK),
        scales=(1, 10),
    ),
    "mixed": Workload(("p50 ms", P99, "to-device delivered, p99 ms", "marker or keys, p99 ms")),
    "many-workers": Workload(("p50 ms", P99), shares_cores=True),
    "many-rooms": Workload((P99, "initial sync, warm, p50 ms", "initial sync, cold, p50 ms")),
    "slow-readers": Script(),
    "old-tokens": Script(),
    "backlog": Script(),
    "huge-room": Script(),
    "beyond-memory": Script(),
    "mass-ban": Script(),
    "returning": Script(),
    "newcomers": Script(),
    "join-flood": Script(),
    "neighbours": Script(),
    "mixed-transactions": Script(),
    "store-outage": Script(),
    "log-outage": Script(),
    "pushers": Script(),
    "bridge": Script(),
    "many-servers": Script(),
}
