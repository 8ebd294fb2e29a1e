"""Falsifies a record that holds, one answer at a time, to show that the judges would notice."""

import copy
import multiprocessing
from collections.abc import Callable, Iterable, Iterator
from functools import partial

import judges
from reading import Json, Record
from views import events_of, parse

# A line, and what it says instead. `None` leaves it out.
Edit = tuple[Json, Json | None]
Lie = Callable[[Record], Iterable[list[Edit]]]
# The forked processes that tell the lies inherit it.
_record: Record


def syncs(record: Record, dialect: str, use: str = "live") -> Iterator[tuple[Json, Json]]:
    """Those that continue from a token, each with a copy to change."""
    chosen = (it for it in record.answered("sync") if (it["dialect"], it["use"]) == (dialect, use) and it["since"])
    return ((it, copy.deepcopy(it)) for it in chosen)


def joined(line: Json) -> Json:
    rooms = line["answer"].get("rooms", {})
    return rooms if line["dialect"] == "sliding" else rooms.get("join", {})


def timeline_of(block: Json) -> list[Json]:
    timeline = block.get("timeline", [])
    return timeline if isinstance(timeline, list) else timeline.get("events", [])


def in_timeline(dialect: str, change: Callable[[list[Json]], object], record: Record) -> Iterator[list[Edit]]:
    for line, false in syncs(record, dialect):
        for room, block in joined(false).items():
            events = timeline_of(block)
            suits = room in record.cast["steady"] and len(events) > 1 and all(it["event_id"] in record.messages for it in events)
            if suits and not is_followed_by_gap(record, line, room):
                change(events)
                yield [(line, false)]


def is_followed_by_gap(record: Record, line: Json, room: str) -> bool:
    """Then an answer that ends a message early is still true, since the gap holds that message."""
    own = (it for it in record.answered("sync") if (it["device"], it["use"]) == (line["device"], "live"))
    blocks = (parse(it).rooms.get(room) for it in own if it["began"] > line["began"])
    return next((it.is_limited for it in blocks if it and it.timeline), True)


def hidden_fork(dialect: str, record: Record) -> Iterator[list[Edit]]:
    """One device is never told of one remote member."""
    for first, _ in syncs(record, dialect):
        for room, block in parse(first).rooms.items():
            for guest in (it["state_key"] for it in block.state if it["state_key"].startswith("@guest") and "checkpoint" not in first):
                edits = [it for it in syncs(record, dialect) if it[0]["device"] == first["device"] and room in joined(it[0])]
                for shown in (joined(false)[room] for _, false in edits):
                    for events in (
                        timeline_of(shown),
                        shown.get("required_state", []),
                        events_of(shown, "state"),
                        events_of(shown, "state_after"),
                    ):
                        events[:] = [it for it in events if it.get("state_key") != guest]
                yield edits


def in_section(name: str, change: Callable[[list[Json]], object], record: Record) -> Iterator[list[Edit]]:
    for line, false in syncs(record, "after"):
        if events := events_of(false["answer"], name):
            change(events)
            yield [(line, false)]


def in_all_syncs(change: Callable[[Json], object], record: Record) -> Iterator[list[Edit]]:
    edits = list(syncs(record, "after"))
    for _, false in edits:
        change(false["answer"])
    yield edits


def in_all_rooms(change: Callable[[Json], object], record: Record) -> Iterator[list[Edit]]:
    return in_all_syncs(lambda answer: [change(it) for it in answer.get("rooms", {}).get("join", {}).values()], record)


def with_fields(tag: str, suits: Callable[[Json], object], fields: Json, record: Record) -> Iterator[list[Edit]]:
    return ([(it, it | fields)] for it in record.by_tag[tag] if suits(it))


def without(tag: str, suits: Callable[[Json], object], record: Record) -> Iterator[list[Edit]]:
    if lines := [it for it in record.by_tag[tag] if suits(it)]:
        yield [(it, None) for it in lines[len(lines) // 2 :]]


def lost_message(record: Record) -> Iterator[list[Edit]]:
    for write in (it for it in record.owed[-1] if it.kind == "message" and it.first["status"] == 200):
        yield [(write.first, write.first | {"answer": {"event_id": "$lost"}})]


def older_token(record: Record) -> Iterator[list[Edit]]:
    first = next(it for it in record.answered("sync") if it["dialect"] == "after")["answer"]["next_batch"]
    for line, false in list(syncs(record, "after"))[200:]:
        false["answer"]["next_batch"] = first
        yield [(line, false)]


def missing_reset(record: Record) -> Iterator[list[Edit]]:
    return in_all_syncs(lambda answer: answer.pop("org.halyard.reset", None), record) if record.breaks else iter(())


def leak(record: Record) -> Iterator[list[Edit]]:
    room = record.cast["private"]
    for line, false in syncs(record, "after"):
        for event_id in (it for it, write in record.messages.items() if write.stream[1] == room and write.acked < line["began"]):
            if record.is_hidden(line["user"], room, event_id):
                timeline = {"events": [{"event_id": event_id, "content": {}}]}
                false["answer"].setdefault("rooms", {})["leave"] = {room: {"timeline": timeline}}
                yield [(line, false)]


def repeated(tag: str, suits: Callable[[Json], object], record: Record) -> Iterator[list[Edit]]:
    """A later answer is the same as an earlier one."""
    lines = [it for it in record.answered(tag) if suits(it)]
    if len(lines) > 1:
        yield [(lines[-1], lines[-1] | {"answer": lines[0]["answer"]})]


def late_text(record: Record) -> Iterator[list[Edit]]:
    for line in record.by_tag["push"]:
        if record.was_redacted(line.get("event_id"), late := line["ended"] + 10, record.era_at(late)):
            yield [(line, line | {"ended": late + judges.UNDER_WAY_S})]


def results(line: Json) -> list[Json]:
    return line["answer"]["search_categories"]["room_events"].get("results", []) if line["status"] == 200 else []


def missed_message(record: Record) -> Iterator[list[Edit]]:
    return with_fields("search", lambda it: results(it) and record.must_find(it), NOTHING_FOUND, record)


def is_late_probe(line: Json) -> bool:
    return line["status"] == 401 and "z" in line["request"][1].rsplit("/", 1)[1] and line["request"][0] == "PUT"


NOTHING_FOUND = {"answer": {"search_categories": {"room_events": {"count": 0, "results": []}}}}
# Each with the start of a rule that must then break.
LIES: list[tuple[str, str, Lie]] = [
    *((f"{it} skips a message", "Durable: a timeline", partial(in_timeline, it, list.pop)) for it in ("after", "classic", "sliding")),
    *((f"{it} swaps two messages", "Ordered: a timeline", partial(in_timeline, it, list.reverse)) for it in ("after", "sliding")),
    *((f"{it} hides a fork's member", "Exact: the state", partial(hidden_fork, it)) for it in ("after", "classic", "sliding")),
    ("timelines stay empty", "Fresh", partial(in_all_rooms, lambda room: room.pop("timeline", None))),
    ("an acknowledged message is lost", "Durable: the history", lost_message),
    ("a to-device message is lost", "Fresh", partial(in_section, "to_device", list.pop)),
    ("a to-device message comes twice", "Once: to-device", partial(in_section, "to_device", lambda it: it.append(it[0]))),
    ("account data stays old", "Fresh", partial(in_all_syncs, lambda answer: answer.pop("account_data", None))),
    ("a change of keys is not told", "Fresh", partial(in_all_syncs, lambda answer: answer.pop("device_lists", None))),
    ("a receipt is not told", "Fresh", partial(in_all_rooms, lambda room: room.pop("ephemeral", None))),
    ("counts stay old", "Exact: unread", partial(in_all_rooms, lambda room: room.pop("unread_notifications", None))),
    ("a token goes back", "Monotonic: a token", older_token),
    ("a full resync has no cause", "Monotonic: only", partial(in_all_syncs, lambda answer: answer.update({"org.halyard.reset": True}))),
    ("a restore causes no full resync", "Restore: an earlier", missing_reset),
    ("an outsider gets a message", "Private: a timeline", leak),
    ("a logged-out token works", "Credentials", partial(with_fields, "visit", is_late_probe, {"status": 200})),
    ("a key is given twice", "Once: a one-time", partial(repeated, "claim", lambda it: "curve" in str(it["answer"]))),
    (
        "an abandoned write wins",
        "Never late: the ack",
        partial(with_fields, "outcome", lambda it: it["status"] == 200, {"answer": {"n": 0}}),
    ),
    ("a refused message is stored", "Fair", partial(with_fields, "flood", lambda it: it["status"] == 200, {"status": 429})),
    ("a write gets 500", "Recovers", partial(with_fields, "write", lambda it: it["status"] == 0, {"status": 500})),
    ("pushes are lost", "Push: each", partial(without, "push", lambda it: it.get("event_id"))),
    ("transactions are lost", "Federation: each", partial(without, "transaction", lambda it: it["pdus"])),
    ("a search misses a message", "Search: an acknowledged", missed_message),
    ("a mention is not listed", "Notifications", partial(with_fields, "highlights", lambda it: it["listed"], {"listed": []})),
    ("a dehydrated device forgets", "Dehydrated", partial(with_fields, "dehydrated", lambda it: it["events"], {"events": []})),
    ("an address is filled twice", "Media", partial(with_fields, "upload", lambda it: it["status"] == 409, {"status": 200})),
    ("redacted text is pushed", "Private: no redacted", late_text),
    ("a preview is empty", "Previews: each", partial(with_fields, "preview", lambda it: it["status"] == 200, {"answer": {}})),
    ("a closed page is shown", "Previews: a closed", partial(with_fields, "preview", lambda it: it["status"] == 403, {"status": 200})),
    ("presence stays old", "Presence", partial(in_all_syncs, lambda answer: answer.pop("presence", None))),
]


def tell(rank: int) -> str:
    _, rule, lie = LIES[rank]
    if not (edits := next(iter(lie(_record)), None)):
        return "not possible"
    changes = {id(line): false for line, false in edits}
    broken = judges.judge(Record([it for line in _record.lines if (it := changes.get(id(line), line))]), is_timed=False).broken
    return "caught" if any(it.startswith(rule) for it in broken) else "MISSED"


def are_caught(record: Record) -> bool:
    """A lie is not possible if the play had nothing of its kind."""
    global _record
    _record = record
    with multiprocessing.get_context("fork").Pool(4) as pool:
        outcomes = pool.map(tell, range(len(LIES)), chunksize=1)
    print("\n".join(f"{outcome:>16}  {name}" for outcome, (name, *_) in zip(outcomes, LIES, strict=True)))
    return "MISSED" not in outcomes
