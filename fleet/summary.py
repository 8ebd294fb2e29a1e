"""The report in one line for each phase."""

from typing import Any

from layout import SIMULATOR

Table = dict[str, Any]

COMMITS = "halyard_partition_commits_total"
BETWEEN_NODES = "halyard_wire_sent_packets_total"
STARVED_NAMED = 4
OUTWARD = [
    ("message pushed", "pushes_per_s", "pushes"),
    ("message sent to a remote server", "federated_per_s", "events to servers"),
]


def summary(report: Table) -> str:
    usage = {phase["name"]: phase for phase in report["usage"]}
    played = zip(report.get("phases", []), report.get("headlines", []), strict=True)
    lines = [line(phase, headline, usage[phase["name"]]) for phase, headline in played]
    return "\n".join([*lines, *report["notes"], verdict(report)]) + "\n"


def line(phase: Table, headline: Table, usage: Table) -> str:
    times = {
        "p50": headline["busiest_small_rooms_p50_ms"],
        "p99": headline["busiest_small_rooms_p99_ms"],
        "worst p99": headline["small_rooms_p99_ms"],
        "slowest delivery": headline["slowest_delivery_ms"],
        "slowest write": headline["slowest_message_accepted_ms"],
        "polls again": headline["slowest_to_poll_again_ms"],
    }
    cores = {role: used["process_cores"] for role, used in usage["roles"].items()}
    of_slices = cores.pop(SIMULATOR, 0)
    by_role = ", ".join(f"{role} {each:.2f}" for role, each in cores.items())
    merging = sum(used["merging_cores"] for used in usage["roles"].values())
    workers, stores = (
        [role for role in cores if wanted in role.split("+")] for wanted in ("sync", "store")
    )
    largest_mib = max((usage["roles"][role]["largest_mib"] for role in workers), default=0)
    commits = sum(usage["metrics"].get(role, {}).get(COMMITS, 0) for role in stores)
    # In a shorter phase, some stores' metrics are read only once.
    commits *= usage["seconds"] > 10
    costs = {"response": (workers, phase["responses_per_s"]), "commit": (stores, commits)}
    parts = [
        f"{phase['deliveries_per_s']:.0f} deliveries/s",
        ", ".join(f"{name} {ms:.0f}" for name, ms in times.items() if ms is not None) + " ms",
        f"{sum(cores.values()):.2f} cores ({by_role}), {merging:.2f} of them merging files",
        f"simulators {of_slices:.2f}",
        f"worker {largest_mib:.0f} MiB",
        ", ".join(
            f"{sum(cores[role] for role in roles) / per_s * 1e6:.0f} µs/{what}"
            for what, (roles, per_s) in costs.items()
            if per_s
        ),
        packets(phase["deliveries_per_s"], usage),
        *(
            f"{phase[rate]:.0f} {what}/s, p99 {row['p99_ms']:.0f} ms"
            for row in phase["latencies"]
            for name, rate, what in OUTWARD
            if row["name"] == name
        ),
        overload(phase),
        f"{phase['violations']} violations",
        ", ".join(f"{n} {what.replace('_', ' ')}" for what, n in phase["incidents"].items()),
        phase["warning"],
        starvation(usage),
    ]
    if (punctual_ms := headline["punctual_small_rooms_p99_ms"]) is not None:
        parts.append(
            f"worst p99 {punctual_ms:.0f} ms without {headline['late_slices']} late slices"
        )
    return f"{phase['name']}: {'; '.join(filter(None, parts))}"


def packets(deliveries_per_s: float, usage: Table) -> str:
    if not deliveries_per_s:
        return ""
    text = f"{usage['packets_per_s'] / deliveries_per_s:.2f} packets/delivery"
    if usage["seconds"] > 10:
        writes = sum(of_role.get(BETWEEN_NODES, 0) for of_role in usage["metrics"].values())
        text += f", {writes / deliveries_per_s:.2f} between nodes"
    return text


def overload(phase: Table) -> str:
    writes = f"goodput {phase['goodput_per_s']:.0f} writes/s"
    refusals = [
        f"{row['count']} refusals, p99 {row['p99_ms']:.0f} ms"
        for row in phase["latencies"]
        if row["name"] == "refused with 429"
    ]
    return ", ".join([writes, *refusals])


def starvation(usage: Table) -> str:
    starved = [f"{name} for {seconds} s" for name, seconds in usage["starved_s"].items()]
    named = ", ".join(starved[:STARVED_NAMED])
    return named and f"{len(starved)} SIMULATORS HAD MOST OF THEIR CORES STOLEN, such as {named}"


def verdict(report: Table) -> str:
    if report["passed"]:
        return f"Every promise was kept, and {report['compared_percent']:g}% of devices compared"
    found = report.get("violations", {}).items()
    broken = [f"{name} broke {it['count']} times" for name, it in found if it["count"]]
    if count := report.get("given_up", {}).get("count"):
        broken.append(f"{count} requests were given up")
    if not report.get("compared_enough", True):
        broken.append(f"only {report['compared_percent']:g}% of devices were compared")
    return f"Failed: {', '.join(broken) or 'the play did not finish'}"
