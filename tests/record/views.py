"""Replays each device's syncs as a client would apply them, and judges what it then holds."""

import base64
import copy
from collections import defaultdict
from dataclasses import dataclass, field

from reading import Json, Record, Verdict, Write, plain_ids

MEMBER = "m.room.member"
State = dict[tuple[str, str], tuple[str, Json]]


@dataclass
class Room:
    section: str
    state: list[Json]
    timeline: list[Json]
    is_limited: bool
    counts: Json
    ephemeral: list[Json]


@dataclass
class Answer:
    """What an answer says, in any dialect."""

    token: str
    is_reset: bool
    rooms: dict[str, Room]
    data: list[Json]
    mail: list[Json]
    changed: list[str]
    presence: list[Json]


def parse(line: Json) -> Answer:
    body, rooms = line["answer"], {}
    is_reset = bool(body.get("org.halyard.reset"))
    if line["dialect"] == "sliding":
        more = defaultdict(dict, body.get("extensions", {}))
        for room, it in body.get("rooms", {}).items():
            state = it.get("required_state", [])
            own = [e["content"]["membership"] for e in state if (e["type"], e["state_key"]) == (MEMBER, line["user"])]
            section = "invite" if "invite_state" in it else "leave" if own and own[0] != "join" else "join"
            rooms[room] = Room(section, state, it.get("timeline", []), bool(it.get("limited") or it.get("initial")), it, [])
        for room, event in [*more["receipts"].get("rooms", {}).items(), *more["typing"].get("rooms", {}).items()]:
            rooms.setdefault(room, Room("", [], [], False, {}, [])).ephemeral.append(event)
        changed = more["e2ee"].get("device_lists", {}).get("changed", [])
        return Answer(
            body["pos"], is_reset, rooms, more["account_data"].get("global", []), more["to_device"].get("events", []), changed, []
        )
    for section, blocks in body.get("rooms", {}).items():
        for room, it in blocks.items():
            timeline = events_of(it, "timeline")
            state = events_of(it, "state") + [e for e in timeline if "state_key" in e]
            state = events_of(it, "state_after") if line["dialect"] == "after" else state
            is_limited = bool(it.get("timeline", {}).get("limited"))
            rooms[room] = Room(section, state, timeline, is_limited, it.get("unread_notifications", {}), events_of(it, "ephemeral"))
    data, mail, presence = (events_of(body, it) for it in ("account_data", "to_device", "presence"))
    return Answer(body["next_batch"], is_reset, rooms, data, mail, body.get("device_lists", {}).get("changed", []), presence)


def events_of(block: Json, name: str) -> list[Json]:
    return block.get(name, {}).get("events", [])


def position_of(token: str) -> int:
    return int.from_bytes(base64.urlsafe_b64decode(token[2:26])[8:16])


def fold(state: State, events: list[Json]) -> State:
    for event in events:
        state[key := (event["type"], event["state_key"])] = event["event_id"], event["content"]
        if event.get("unsigned", {}).get("org.halyard.deleted"):
            del state[key]
    return state


def differences(held: State, true: State) -> list[object]:
    return [(key, held.get(key), true.get(key)) for key in held | true if held.get(key) != true.get(key)]


@dataclass
class View:
    """What a device believes at one token."""

    era: int
    token: str = ""
    # When the request that brought the token began and ended.
    issued: tuple[float, float] = (0, 0)
    sections: dict[str, str] = field(default_factory=dict)
    states: dict[str, State] = field(default_factory=dict)
    counts: dict[str, tuple[int, int]] = field(default_factory=dict)
    receipts: dict[tuple[str, ...], str] = field(default_factory=dict)
    typing: dict[str, list[str]] = field(default_factory=dict)
    muted: set[str] = field(default_factory=set)
    # By stream, the number that is held.
    numbers: dict[tuple[str, ...], int] = field(default_factory=dict)
    # By room, how many of its events that are not state lie behind the token.
    cursors: dict[str, int] = field(default_factory=dict)
    # When each user's keys were last to be fetched.
    key_changes: dict[str, float] = field(default_factory=dict)
    born: float = 0
    # How many of the era's writes have been looked for.
    checked: int = 0

    def sharers(self) -> set[str]:
        states = (self.states[room] for room, section in self.sections.items() if section == "join")
        shared = (it for it in states if ("m.room.encryption", "") in it)
        return {key[1] for state in shared for key, (_, content) in state.items() if content.get("membership") == "join"}


class Device:
    def __init__(self, record: Record, verdict: Verdict, truths: dict[tuple[int, str], State]) -> None:
        self.record, self.require, self.truths = record, verdict.require, truths
        self.cites = {child: cited for it in record.by_tag["fork"] for child, cited in it["cites"].items()}
        self.live: View | None = None
        self.kept: View | None = None
        # By sender, the last to-device message. For each one that has come, when an answer showed that it was acknowledged.
        self.last_mail: dict[str, int] = {}
        self.mail: dict[tuple[str, int], float] = {}
        self.unconfirmed: list[tuple[str, int]] = []
        self.gaps: dict[str, list[str]] = {}

    def take(self, line: Json) -> None:
        answer, use = parse(line), line["use"]
        view = {"live": self.live, "first": None, "replay": copy.deepcopy(self.kept) if use == "replay" else None}.get(use)
        self.judge_shown(line, answer)
        if use == "lost":
            return
        if view:
            self.judge_token(line, answer, view)
        is_whole = view is None or answer.is_reset
        if is_whole:
            view = View(self.record.era_at(line["ended"]), born=line["ended"])
        self.judge_mail(line, answer)
        self.apply(line, answer, view, is_whole)
        self.judge_fresh(line, answer, view)
        if "checkpoint" in line:
            self.judge_exact(line, view)
        if use == "live":
            self.live = view
            self.kept = copy.deepcopy(view) if line["keeps"] else self.kept

    def judge_token(self, line: Json, answer: Answer, view: View) -> None:
        (asked, issued), breaks = view.issued, self.record.breaks
        may_reset = any(asked < it["ended"] and line["ended"] > it["began"] for it in breaks)
        if answer.is_reset:
            self.require("Monotonic: only lost history causes a full resync", may_reset, line)
        else:
            self.require("Monotonic: a token moves forward", position_of(answer.token) >= position_of(view.token), line, view.token)
        if any(issued < it["began"] and line["began"] > it["ended"] for it in breaks):
            self.require("Restore: an earlier token gets a full resync", answer.is_reset, line, view.token)

    def judge_shown(self, line: Json, answer: Answer) -> None:
        record, era = self.record, self.record.era_at(line["began"])
        is_settled = not any(line["began"] < it["ended"] and line["ended"] > it["began"] for it in record.losses)
        for room, block in answer.rooms.items():
            seen: set[str] = set()
            for event in reversed(block.timeline):
                event_id = event["event_id"]
                self.require("Private: a timeline has nothing hidden", not record.is_hidden(line["user"], room, event_id), line, event_id)
                if is_settled and record.was_redacted(event_id, line["began"], era):
                    self.require("Private: a redacted message stays empty", not event["content"], line, event_id)
                if event_id in self.cites:
                    self.require("Ordered: no event precedes one that it cites", seen.isdisjoint(self.cites[event_id]), line, event_id)
                seen.add(event_id)

    def judge_mail(self, line: Json, answer: Answer) -> None:
        mail = [(it["sender"], it["content"]["n"]) for it in answer.mail]
        for event in answer.mail:
            self.require("Private: a to-device message reaches only its device", event["content"]["to"] == line["device"], line, event)
        if line["use"] != "live":
            since = max((it["ended"] for it in self.record.breaks if it["began"] < line["ended"]), default=0)
            again = [it for it in mail if since < self.mail.get(it, line["began"]) < line["began"]]
            self.require("Once: an older token gets no acknowledged to-device message", not again, line, again)
            return
        if answer.is_reset:
            self.last_mail = {}
        else:
            self.mail |= dict.fromkeys(self.unconfirmed, line["ended"])
        self.unconfirmed = mail
        for sender, n in mail:
            last = self.last_mail.get(sender, 0)
            self.require("Once: to-device messages come once and in order", n > last, line, sender, n, "after", last)
            self.last_mail[sender], self.mail[sender, n] = n, float("inf")

    def apply(self, line: Json, answer: Answer, view: View, is_whole: bool) -> None:
        has_state = any(it.state for it in answer.rooms.values())
        before = view.sharers() if has_state else set()
        self.gaps = {} if line["use"] == "live" else self.gaps
        for room, block in answer.rooms.items():
            if block.section:
                self.follow_timeline(line, view, room, block)
                view.sections[room] = block.section
                fold(view.states.setdefault(room, {}), block.state)
            if room in self.record.cast["steady"] and (held := view.states.get(room, {}).get(("org.example", "a"))):
                self.hold(line, view, ("state", room), held[1]["n"])
            if "notification_count" in block.counts:
                view.counts[room] = block.counts["notification_count"], block.counts["highlight_count"]
            for event in block.ephemeral:
                if event["type"] == "m.typing":
                    view.typing[room] = event["content"]["user_ids"]
                else:
                    view.receipts |= {("receipt", room, who): at for at, it in event["content"].items() for who in it.get("m.read", {})}
        for event in answer.data:
            if event["type"] == "org.example":
                self.hold(line, view, ("data", line["user"]), event["content"]["n"])
            elif event["type"] == "m.push_rules":
                view.muted = {it["rule_id"] for it in event["content"]["global"].get("room", [])}
        for event in answer.presence:
            view.numbers["status", event["sender"]] = int(event["content"].get("status_msg") or 0)
            view.numbers["online", event["sender"]] = event["content"]["presence"] == "online"
            is_known = event["sender"] in self.record.cast["users"]
            self.require("Private: presence is only of those who share a room", is_known, line, event)
            if is_known and self.record.keeps_presence and event["sender"] != self.record.cast["sleeper"]:
                self.require("Presence: a node's failure sends nobody offline", event["content"]["presence"] != "offline", line, event)
        if has_state and not is_whole:
            unannounced = view.sharers() - before - {line["user"], *answer.changed}
            self.require("Exact: a new member of an encrypted room is in device_lists", not unannounced, line, unannounced)
        view.key_changes |= dict.fromkeys(answer.changed, line["ended"])
        view.token, view.issued = answer.token, (line["began"], line["ended"])

    def hold(self, line: Json, view: View, stream: tuple[str, ...], n: int) -> None:
        if n != (held := view.numbers.get(stream, 0)):
            write = self.record.writes[stream, n]
            self.require("Never late: a value never goes back", n > held, line, stream, n, "after", held)
            self.require("Once: a write that got 429 has no effect", write.statuses != {429}, line, write)
            self.require("Restore: what was written after the backup is gone", not self.record.is_lost(write, view.era), line, write)
        view.numbers[stream] = n

    def follow_timeline(self, line: Json, view: View, room: str, block: Room) -> None:
        record, key = self.record, (view.era, room)
        if not block.timeline or line["ended"] > record.read_at.get(key, 0) and not record.by_tag["end"]:
            return
        places = [record.places[key].get(it["event_id"], -1) for it in block.timeline]
        self.require("Ordered: a timeline has the order of the history", places == sorted(set(places) - {-1}), line, room, places)
        ranks = [record.ranks[key][it] for it in plain_ids(block.timeline) if it in record.ranks[key]]
        if ranks and room in record.cast["steady"]:
            cursor = view.cursors.get(room, 0)
            start = max(cursor, ranks[0]) if block.is_limited else cursor
            is_next = ranks == list(range(start, start + len(ranks)))
            self.require("Durable: a timeline skips and repeats nothing", is_next, line, room, ranks, "after", cursor)
            if block.is_limited and line["use"] == "live":
                self.gaps[room] = plain_ids(record.newest[key])[cursor:start]
            view.cursors[room] = ranks[-1] + 1
        elif block.is_limited and room in record.cast["steady"]:
            view.cursors[room] = len(plain_ids(record.newest[key][: places[-1]]))

    def has(self, line: Json, view: View, write: Write) -> bool | None:
        """`None` if the write is not for this device."""
        record, user, (kind, subject, *_) = self.record, line["user"], write.stream
        is_member = user in record.cast["steady"].get(subject, [])
        if kind in ("message", "redaction") and is_member and line["ended"] < record.read_at.get((view.era, subject), 0):
            return view.cursors.get(subject, 0) > record.ranks[view.era, subject].get(write.event_id, -1)
        if kind == "state" and is_member or write.stream == ("data", user):
            return view.numbers.get(write.stream, 0) >= write.n
        if kind == "receipt" and is_member and (line["dialect"] != "sliding" or write.began > view.born):
            ranks = record.ranks.get((view.era, subject), {})
            return ranks.get(view.receipts.get(write.stream, ""), -1) >= ranks.get(write.first["target"], -1) or not self.is_read(
                line, view
            )
        if kind == "mail" and line["use"] == "live" and line["device"] in write.first["targets"]:
            return (subject, write.n) in self.mail
        if kind == "keys" and subject != user:
            return view.key_changes.get(subject, view.born) > write.began
        return None

    def is_read(self, line: Json, view: View) -> bool:
        """Whether a later checkpoint has the history, which only a play that broke off lacks."""
        return line["ended"] < self.record.read_at.get((view.era, self.record.cast["private"]), 0)

    def judge_fresh(self, line: Json, answer: Answer, view: View) -> None:
        record, owed = self.record, self.record.owed[view.era]
        if line["use"] != "live":
            view.checked = max(view.checked, self.live.checked - 100 if self.live.era == view.era else len(owed))
        while view.checked < len(owed) and owed[view.checked].acked < line["began"] and len(answer.mail) < 100:
            write, view.checked = owed[view.checked], view.checked + 1
            if (has := self.has(line, view, write)) is not None:
                self.require(f"Fresh: a sync has each acknowledged write ({write.kind})", has, line, write)
        if (stay := record.stay(line["user"], line["began"], line["ended"])) and view.era == record.era_at(line["ended"]):
            section = view.sections.get(record.cast["private"], "leave")
            self.require("Never late: the user's last join or leave holds", section == stay, line, section)

    def judge_exact(self, line: Json, view: View) -> None:
        record, user, checkpoint = self.record, line["user"], line["checkpoint"]
        for (at, room), true in self.truths.items():
            if at != checkpoint:
                continue
            membership = true.get((MEMBER, user), ("", {}))[1].get("membership")
            section = view.sections.get(room, "leave")
            is_right = section == (membership if membership in ("join", "invite") else "leave")
            self.require("Exact: a room is in the right section", is_right, line, room, section, membership)
            if section == membership == "join":
                wrong = differences(view.states[room], true)
                self.require("Exact: the state is the server's", not wrong, line, room, wrong)
            if user in record.cast["steady"].get(room, []):
                messages, mentions = unread(record.histories[checkpoint, room], user, view.receipts.get(("receipt", room, user)))
                counts = mentions if room in view.muted else messages, mentions
                self.require(
                    "Exact: unread counts follow the history", view.counts.get(room) == counts, line, room, view.counts.get(room), counts
                )
                self.require("Never late: nobody types after saying that they stopped", not view.typing.get(room), line, view.typing)
        if line.get("is_last") and line["dialect"] != "sliding":
            for stream, n in {it.stream: it.n for it in record.owed[-1] if it.kind == "status" and it.era == view.era}.items():
                held = view.numbers.get(stream), view.numbers.get(("online", stream[1]))
                is_right = held[0] == n and (held[1] or stream[1] == record.cast["sleeper"])
                self.require("Presence: everyone ends online, with their last status", is_right, line, stream, n, held)

    def take_gap(self, line: Json) -> None:
        if (skipped := self.gaps.get(line["room"])) is not None and len(chunk := line["answer"]["chunk"]) < 1000:
            self.require("Durable: paging back fills a limited timeline's gap", plain_ids(chunk[::-1]) == skipped, line, line["room"])

    def take_members(self, line: Json, user: str) -> None:
        view, true = self.live, fold({}, line["answer"]["chunk"])
        is_joined = true.get((MEMBER, user), ("", {}))[1].get("membership") == "join"
        held = {key: it for key, it in view.states.get(line["room"], {}).items() if key[0] == MEMBER}
        wrong = differences(held, true) if is_joined else []
        is_right = is_joined == (view.sections.get(line["room"]) == "join") and not wrong
        self.require("Exact: a forked room's members are those at the token", is_right, line, line["reader"], line["room"], wrong)


def unread(history: list[Json], user: str, receipt: str | None) -> tuple[int, int]:
    """A receipt, or an event of the user's own, marks everything before it as read."""
    marks = [n for n, it in enumerate(history) if it["event_id"] == receipt or it["sender"] == user]
    messages = [it["content"] for it in history[max(marks) + 1 :] if it["type"] == "m.room.message" and it["content"]]
    return len(messages), sum(user in it.get("m.mentions", {}).get("user_ids", []) for it in messages)


def judge_views(record: Record, verdict: Verdict) -> None:
    readings: dict[tuple[int, str], list[State]] = defaultdict(list)
    for line in record.answered("state"):
        readings[line["checkpoint"], line["room"]].append(fold({}, line["answer"]))
    # A room's state is read before and after the devices sync. An unanswered write can land in between.
    truths = {key: it[0] for key, it in readings.items() if len(it) == 2 and it[0] == it[1]}
    verdict.remarks.append(f"{len(truths)} of {len(readings)} rooms stood still during their checkpoint")
    users = {it["device"]: it["user"] for it in record.by_tag["sync"]}
    devices = {it: Device(record, verdict, truths) for it in users}
    for line in record.lines:
        if line.get("status") == 200:
            if line["tag"] == "sync":
                devices[line["device"]].take(line)
            elif line["tag"] == "gap":
                devices[line["device"]].take_gap(line)
            elif line["tag"] == "members":
                devices[line["reader"]].take_members(line, users[line["reader"]])
