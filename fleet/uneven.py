"""Draws uneven machines and their slow spells from a seed. `governor` plays them."""

import math
import random
import re
from argparse import ArgumentParser, ArgumentTypeError, Namespace
from dataclasses import dataclass
from statistics import NormalDist

from layout import NODE_ROLES, SIMULATOR, FleetError, Layout

# What small rented machines were seen to do.
# A spell for the node that leads the log as the spell begins.
LOG_LEADER = "log-leader"
SPELL_S = (5, 40)
SPELL_LOSS = (0.2, 0.55)
# The quickest of 120 was three times as quick as the slowest.
SPEED_SIGMA = 0.21
BUSY = {"log": 0.4, "relay": 0.5, "store": 0.6, "sync": 0.6}
# Needs are measured over so long, just before the machines turn uneven.
MEASURED_S = 15


@dataclass(frozen=True)
class Spell:
    """The host takes this share of a machine away, in stalls."""

    node: str
    loss: float
    from_s: float
    to_s: float


def add_options(parser: ArgumentParser) -> None:
    add = parser.add_argument_group("uneven machines").add_argument
    add("--uneven", type=int, metavar="FROM", help="from this second, nodes have CPU allowances")
    add("--busy", type=by_role, default={}, metavar="[ROLE:]SHARE,...", help="a usual machine")
    add("--need", type=by_role, default={}, metavar="ROLE:CORES,...", help="in place of measuring")
    add("--spells", type=int, metavar="FROM", help="from this second, drawn nodes have slow spells")
    add("--spell-roles", type=roles, default=NODE_ROLES, metavar="ROLE,...")
    add("--spell-share", type=float, default=0.075, help="of those nodes, at any moment")
    add("--spell", type=spell, action="append", default=[], metavar="NODE:LOSS@FROM-TO")
    add("--seed", type=int, default=1, help="of the speeds and the spells")


def by_role(text: str) -> dict[str, float]:
    parts = (part.rpartition(":") for part in text.split(","))
    figures = {role: float(it) for named, _, it in parts for role in roles(named)}
    if not all(0 < it < math.inf for it in figures.values()):
        raise ArgumentTypeError("expected more than 0")
    return figures


def roles(text: str) -> tuple[str, ...]:
    named = tuple(text.split(",")) if text else NODE_ROLES
    if not set(named) <= set(NODE_ROLES):
        raise ArgumentTypeError(f"expected some of {', '.join(NODE_ROLES)}")
    return named


def spell(text: str) -> Spell:
    if not (found := re.fullmatch(r"([\w-]+):(0?\.\d+)@(\d+)-(\d+)", text)):
        raise ArgumentTypeError("expected a node, its loss and a time, such as store-2:0.5@60-90")
    return Spell(found[1], float(found[2]), int(found[3]), int(found[4]))


def check(args: Namespace, layout: Layout) -> None:
    nodes = [it for it in layout.machines if it.role != SIMULATOR]
    starts = [it.from_s for it in args.spell] + [args.spells] * (args.spells is not None)
    if any(args.uneven is None or start < args.uneven for start in starts):
        raise FleetError("spells need an --uneven that is no later than they are")
    if unknown := {it.node for it in args.spell} - {it.name for it in nodes} - {LOG_LEADER}:
        raise FleetError(f"no node is named {min(unknown)}")
    if args.uneven is None:
        return
    if any(it.role not in NODE_ROLES for it in nodes):
        raise FleetError("--uneven needs each node to have one role")
    if args.uneven < MEASURED_S and any(it.role not in args.need for it in nodes):
        raise FleetError(f"--uneven needs {MEASURED_S} s before it, or each role's --need")


def speeds(layout: Layout, seed: int) -> dict[str, float]:
    """By node. They are evenly spaced quantiles, so that a role of three has its slow one too."""
    drawn = {}
    for role in NODE_ROLES:
        names = [it.name for it in layout.with_role(role)]
        random.Random(f"{role} {seed}").shuffle(names)
        for nth, name in enumerate(names):
            drawn[name] = math.exp(NormalDist(0, SPEED_SIGMA).inv_cdf((nth + 0.5) / len(names)))
    return drawn


def spells(args: Namespace, layout: Layout, end_s: float) -> list[Spell]:
    """A new one begins whenever those so far add up to less than their share of the time."""
    names = [it.name for it in layout.machines if it.role in args.spell_roles]
    dice, drawn, owed_s = random.Random(args.seed), list[Spell](), 0.0
    for second in () if args.spells is None else range(args.spells, int(end_s) - SPELL_S[0]):
        owed_s += args.spell_share * len(names)
        well = sorted(set(names) - {it.node for it in drawn if it.to_s > second})
        if owed_s > 0 and well:
            length = dice.randint(*SPELL_S)
            loss = round(dice.uniform(*SPELL_LOSS), 2)
            drawn.append(Spell(dice.choice(well), loss, second, min(second + length, end_s)))
            owed_s -= length
    return sorted(drawn + args.spell, key=lambda it: it.from_s)
