"""A record, indexed for the judges."""

import json
import math
from bisect import bisect
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

Json = dict[str, Any]
# The faults after which no sync node knows who was online.
BLACKOUTS = "kill_all", "crowd", "no_disk_went_back", "turn_features_on"


@dataclass
class Write:
    """All attempts at one numbered write."""

    first: Json
    era: int
    acked: float = math.inf
    statuses: set[int] = field(default_factory=set)
    event_ids: set[str] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.stream, self.n, self.began = tuple(self.first["stream"]), self.first["n"], self.first["began"]
        self.kind = self.stream[0]

    def __str__(self) -> str:
        return f"{self.stream} {self.n} {self.event_ids or ''} acknowledged at {self.acked:.2f}"

    @property
    def event_id(self) -> str | None:
        return min(self.event_ids, default=None)


class Record:
    """An *era* lasts from one loss of history to the next. The writers are still while it changes."""

    def __init__(self, lines: list[Json]) -> None:
        self.lines, self.by_tag = lines, defaultdict(list)
        for line in lines:
            self.by_tag[line["tag"]].append(line)
        self.cast, self.breaks = self.by_tag["cast"][0], self.by_tag["break"]
        self.losses = [it for it in self.breaks if it["kept_until"]]
        self.keeps_presence = not self.breaks and not any(it["name"] in BLACKOUTS for it in self.by_tag["fault"])
        self.writes: dict[tuple[tuple[str, ...], int], Write] = {}
        for line in self.by_tag["write"]:
            write = self.writes.setdefault((tuple(line["stream"]), line["n"]), Write(line, self.era_at(line["began"])))
            write.statuses.add(line["status"])
            if line["status"] == 200:
                write.acked = min(write.acked, line["ended"])
                write.event_ids |= {line["answer"]["event_id"]} if "event_id" in line["answer"] else set()
        acked = sorted((it for it in self.writes.values() if it.acked < math.inf), key=lambda it: it.acked)
        # For each era, the acknowledged writes that it must have.
        self.owed = [[it for it in acked if self.survives(it.acked, era)] for era in range(len(self.losses) + 1)]
        self.messages = {it.event_id: it for it in acked if it.kind == "message"}
        self.redactions: dict[str, list[Write]] = defaultdict(list)
        self.stays: dict[str, list[Write]] = defaultdict(list)
        for write in self.writes.values():
            if write.kind == "redaction":
                self.redactions[write.first["target"]].append(write)
            elif write.kind == "stay":
                self.stays[write.stream[1]].append(write)
        self.read_histories()

    @classmethod
    def read(cls, path: Path) -> Self:
        with path.open() as file:
            return cls([json.loads(line) for line in file])

    def read_histories(self) -> None:
        # By checkpoint and room, and the newest by era and room.
        self.histories: dict[tuple[int | None, str], list[Json]] = defaultdict(list)
        self.newest: dict[tuple[int, str], list[Json]] = {}
        self.read_at: dict[tuple[int, str], float] = {}
        for page in self.answered("history"):
            history = self.histories[page.get("checkpoint"), page["room"]]
            history += page["answer"]["chunk"]
            self.newest[key := (self.era_at(page["began"]), page["room"])] = history
            self.read_at[key] = page["began"] if page["is_first"] else self.read_at[key]
        self.places = {key: {it["event_id"]: n for n, it in enumerate(events)} for key, events in self.newest.items()}
        # The same among the events that are not state, which no dialect may leave out.
        self.ranks = {key: {it: n for n, it in enumerate(plain_ids(events))} for key, events in self.newest.items()}

    def answered(self, tag: str) -> list[Json]:
        return [it for it in self.by_tag[tag] if it["status"] == 200]

    def era_at(self, moment: float) -> int:
        return sum(it["began"] < moment for it in self.losses)

    def survives(self, acked: float, era: int) -> bool:
        """Whether what was acknowledged at that time must be there in this era."""
        return self.era_at(acked) <= era and all(acked < it["kept_until"] for it in self.losses[self.era_at(acked) : era])

    def is_lost(self, write: Write, era: int) -> bool:
        return any(write.began > it["lost_from"] for it in self.losses[write.era : era])

    def was_redacted(self, event_id: str, moment: float, era: int) -> bool:
        return any(it.acked < moment and self.survives(it.acked, era) for it in self.redactions.get(event_id, []))

    def stay(self, user: str, began: float, ended: float) -> str | None:
        """`join` or `leave`, if the user's place in the private room was certain for all of that time."""
        stays = self.stays[user]
        if not (count := bisect(stays, ended, key=lambda it: it.began)):
            return "join" if user == self.cast["users"][0] else "leave"
        last = stays[count - 1]
        return last.first["verb"] if last.acked < began and last.era == self.era_at(ended) else None

    def is_hidden(self, user: str, room: str, event_id: str) -> bool:
        if room == self.cast["private"]:
            return bool(write := self.messages.get(event_id)) and self.stay(user, write.began, write.acked) == "leave"
        return room not in self.cast["forked"] and user not in self.cast["steady"].get(room, [])

    def fault_at(self, moment: float) -> str:
        return next((it["name"] for it in self.by_tag["fault"] if moment < it["ended"] + 3), "the end")


def plain_ids(events: list[Json]) -> list[str]:
    return [it["event_id"] for it in events if "state_key" not in it]


class Verdict:
    """How often each rule was applied, and where it was broken."""

    def __init__(self, record: Record) -> None:
        self.record, self.applied, self.remarks = record, Counter(), []
        self.broken: dict[str, list[str]] = defaultdict(list)

    def require(self, rule: str, holds: object, line: Json, *details: object) -> None:
        self.applied[rule] += 1
        if not holds:
            who = " ".join(str(line[key]) for key in ("user", "device", "dialect", "use", "via") if key in line)
            when = f"{line['began']:.2f} to {line['ended']:.2f} in {self.record.fault_at(line['ended'])}"
            self.broken[rule].append(f"{when}, {who}: {' '.join(map(str, details))[:600]}")

    def holds(self) -> bool:
        return not self.broken

    def __str__(self) -> str:
        lines = list(self.remarks)
        for rule, times in sorted(self.applied.items()):
            cases = self.broken.get(rule, [])
            lines += [f"{f'BROKEN {len(cases)} of' if cases else 'held':>16} {times:>7}  {rule}", *(f"      {it}" for it in cases[:4])]
        return "\n".join(lines)
