"""Makes the folder that every machine needs: the nodes' files, the workload and this program."""

import hashlib
import math
import re
import subprocess
import sys
import tomllib
import zipapp
from argparse import ArgumentTypeError, Namespace
from dataclasses import replace
from pathlib import Path
from typing import Any

import node_trials
import zones
from layout import NODE_ROLES, SERVER_NAME, SIMULATOR, FleetError, Layout, Machine, Port, read_hosts
from toml_writer import Table, write_toml

# What a saved world depends on. Rates, phases and faults may change between plays.
POPULATION_KEYS = ("accounts", "devices", "audited", "polls_by_shard", "pushers")
ROOM_KEYS = [
    "count",
    "members",
    "min_members",
    "skew",
    "regulars",
    "online",
    "versions",
    "encrypted",
    "connected",
    "fixed_count",
    "members_per_peer",
]
FORK_KEYS = ("servers", "remote_members", "exposed", "private_history")
# The simulators stand in for the load balancer.
ANYONE = ["0.0.0.0/0"]


def steps(text: str) -> list[tuple[float, float]]:
    found = [re.fullmatch(r"(\d*\.?\d+)x(\d*\.?\d+)", step) for step in text.split(",")]
    if not all(found):
        raise ArgumentTypeError("expected loads and their seconds, such as 0.5x30,1x120")
    return [(float(step[1]), float(step[2])) for step in found if step]


def share(text: str) -> float:
    if not 0 < float(text) <= 1:
        raise ArgumentTypeError("expected more than 0, and 1 at most")
    return float(text)


def slowing(text: str) -> Table:
    found = re.fullmatch(rf"({'|'.join(NODE_ROLES)}):(1|0|0?\.\d+)@(\d+)(?:-(\d+))?", text)
    if not found:
        raise ArgumentTypeError("expected a role, a share and a time, such as sync:0.1@60")
    lasts_s = int(found[4]) - int(found[3]) if found[4] else math.inf
    return {"slow": found[1], "share": float(found[2]), "at_s": int(found[3]), "for_s": lasts_s}


def command(args: Namespace) -> int:
    layout = prepare(args)
    print(f"{args.folder} is ready for {len(layout.machines)} machines, with world {layout.world}")
    return 0


def prepare(args: Namespace, has_proxies: bool = False) -> Layout:
    machines = read_hosts(args.hosts)
    layout = Layout(machines, args.first_port, args.scale, args.slow, "", "", args.spend_world)
    try:
        workload = tomllib.loads(args.workload.read_text())
    except tomllib.TOMLDecodeError as error:
        raise FleetError(f"{args.workload}: {error}") from error
    population = workload.setdefault("population", {})
    population["polls_by_shard"] = not args.scattered
    if args.devices is not None:
        population["devices"] = args.devices
    if args.age is not None:
        workload["age_s"] = args.age
    keep_rooms(workload, args.rooms)
    remotes = workload.setdefault("remotes", {})
    remotes["listen"] = layout.listener(layout.conductor, Port.REMOTES)
    partitions = args.partitions or max(len(layout.with_role("store")), 1)

    folder: Path = args.folder
    folder.mkdir(parents=True, exist_ok=True)
    # The world is made for the whole workload, so that it serves every kind of play.
    write_toml(folder / "world.toml", workload)
    made_for = shape(workload)
    if args.trials is not None:
        put_steps_first(workload, args.steps or [], args.trials)
    elif args.steps:
        keep_only_steps(workload, args.steps)
    if args.zone_trials:
        layout.faults.extend(zones.add_trials(workload, layout, args.zone_trials, args.away_s))
    if args.node_trials:
        times = args.away_s, args.restart_s
        layout.faults.extend(node_trials.add_trials(workload, layout, args.node_trials, *times))
    write_toml(folder / "workload.toml", workload)
    servers = remotes.get("servers", 0)
    planned = plan(layout, partitions, servers, has_proxies)
    if workload.get("presence_s"):
        planned["clients"]["presence"] = True
    write_toml(folder / "plan.toml", planned)
    halyard(args.halyard, "sim", "check", folder / "workload.toml")
    # The build that plays the nodes writes their files, so that it accepts them.
    server = args.server or args.halyard
    halyard(server, "cluster", "plan", folder / "plan.toml", "--out", folder / "nodes")
    page = halyard(server, "admin", "--config", any_config(layout, folder), "page")
    password = page.partition("password:")[2].strip()

    keepers = [
        machine for role in ("log", "store", SIMULATOR) for machine in layout.with_role(role)
    ]
    made_of = [keepers, args.first_port, partitions, args.scale, password, made_for, args.server]
    world = hashlib.sha256(repr(made_of).encode()).hexdigest()[:12]
    layout = replace(layout, world=world, admin_password=password)
    layout.save(folder)
    source = Path(sys.argv[0])
    only_code = {"filter": lambda path: path.suffix == ".py"} if source.is_dir() else {}
    zipapp.create_archive(source, folder / "fleet.pyz", **only_code)
    return layout


def any_config(layout: Layout, folder: Path) -> Path:
    return folder / "nodes" / f"{layout.with_role('log')[0].name}.toml"


def halyard(binary: Path, *words: str | Path) -> str:
    done = subprocess.run([binary.resolve(), *words], check=False, capture_output=True, text=True)
    if done.returncode != 0:
        raise FleetError(done.stderr.strip())
    return done.stdout


def keep_rooms(workload: Table, kept: float) -> None:
    """Room `k` takes the size that room `k / kept` had, which keeps the spread of sizes."""
    for group in workload.get("rooms", []):
        if group.get("connected") and not group.get("fixed_count") and kept < 1:
            group["count"] = math.ceil(group.get("count", 1) * kept)
            members = round(group.get("members", 2) * kept ** group.get("skew", 0))
            group["members"] = max(members, group.get("min_members", 2))


def as_phases(loads: list[tuple[float, float]]) -> tuple[list[Table], float]:
    """Also gives their length."""
    phases, at_s = [], 0.0
    for load, seconds in loads:
        phases.append({"name": f"{load:g} from {at_s:g} s", "at_s": at_s, "load": load})
        at_s += seconds
    return phases, at_s


def put_steps_first(workload: Table, loads: list[tuple[float, float]], later_load: float) -> None:
    """Whatever has a time after the first phase keeps its place in its own."""
    phases, length = as_phases(loads)
    later, rooms = workload.get("phases", [])[1:], workload.get("rooms", [])
    if not later:
        raise FleetError("--trials needs a workload with more than one phase")
    end = later[0]["at_s"]

    def moved(at_s: float) -> float:
        if at_s < end:
            raise FleetError(f"the steps would replace what happens at {at_s} s")
        return at_s - end + length

    bulk = [change for group in rooms for change in group.get("forks", {}).get("bulk", [])]
    for timed in [*later, *workload.get("faults", []), *bulk]:
        timed["at_s"] = moved(timed["at_s"])
    for group in rooms:
        group["messages_at_s"] = [moved(at_s) for at_s in group.get("messages_at_s", [])]
    workload["duration_s"] = moved(workload["duration_s"])
    workload["phases"] = phases + [phase | {"load": later_load} for phase in later]


def keep_only_steps(workload: Table, loads: list[tuple[float, float]]) -> None:
    phases, length = as_phases(loads)
    workload.update(duration_s=length, phases=phases, faults=[])
    for group in workload.get("rooms", []):
        group.pop("messages_at_s", None)
        group.get("forks", {}).pop("bulk", None)


def shape(workload: Table) -> list[Any]:
    def of_forks(forks: Table | None) -> list[Any]:
        bulk = [(it.get("shape"), it.get("size")) for it in (forks or {}).get("bulk", [])]
        return [] if forks is None else [*map(forks.get, FORK_KEYS), bulk]

    population, servers = workload["population"], workload["remotes"].get("servers")
    rooms = [[*map(it.get, ROOM_KEYS), of_forks(it.get("forks"))] for it in workload["rooms"]]
    people = [*map(population.get, POPULATION_KEYS), population["clients"]]
    return [*people, servers, rooms, workload.get("age_s", 0)]


def plan(layout: Layout, partitions: int, remote_servers: int, has_proxies: bool) -> Table:
    port = Port.BEHIND_PROXY if has_proxies else Port.NODES

    def node(machine: Machine) -> Table:
        settings = {
            "name": machine.name,
            "roles": machine.role.split("+"),
            "address": layout.address(machine, Port.NODES),
            "listen": layout.listener(machine, port),
            "admin_listen": layout.listener(machine, Port.ADMIN),
        }
        if machine.has("sync"):
            settings["client_listen"] = layout.listener(machine, Port.CLIENTS)
        if machine.zone:
            settings["zone"] = machine.zone
        return settings

    def peer(nth: int) -> str:
        return f"http://{layout.address(layout.conductor, Port.REMOTES + nth)}"

    names = [*(f"remote{n + 1}.test" for n in range(remote_servers)), "gateway.test"]
    return {
        "server_name": SERVER_NAME,
        "partitions": partitions,
        "clients": {"open_registration": True, "rate_limits": False, "trusted_proxies": ANYONE},
        "federation": {"peers": {name: peer(nth) for nth, name in enumerate(names)}},
        "nodes": [node(machine) for machine in layout.machines if machine.role != SIMULATOR],
    }
