"""The judges of everything but the devices' views. They were written from the manual, and read only the record."""

import math
from collections import Counter, defaultdict

from reading import Json, Record, Verdict
from views import judge_views, parse

# The faults through which the time bounds must hold, and those of them that are a leader's death.
TIMED = "calm", "kill_sync", "kill_log_leader", "kill_store_leader", "pause_leader", "kill_relay", "rolling_restart"
TIMED += "kill_zone", "pause_zone", "cut_zone"
DEATHS = "kill_log_leader", "kill_store_leader"
# A sender's check for redactions holds for a second, or for two if it is a repeat. The receiver needs a moment too.
UNDER_WAY_S = 3


def judge(record: Record, is_timed: bool) -> Verdict:
    verdict = Verdict(record)
    judges = [judge_answers, judge_histories, judge_views, judge_logouts, judge_pushes, judge_federation, judge_redactions]
    for one in *judges, judge_finding, judge_files, judge_previews:
        one(record, verdict)
    judge_times(record, verdict, is_timed)
    return verdict


def judge_answers(record: Record, verdict: Verdict) -> None:
    verdict.require("Recovers: the play reached its end", record.by_tag["end"], record.lines[-1])
    for line in record.by_tag["fault"]:
        crashes = [it for it in record.by_tag["crash"] if line["began"] < it["began"] < line["ended"]]
        # A node that returns after a forced recovery sets its data aside, and exits with 75 to be started again.
        crashes = [it for it in crashes if (line["name"], it["code"]) != ("force", 75)]
        verdict.require("Recovers: no node crashes", not crashes, line, crashes)
    for line in record.lines:
        if status := line.get("status"):
            is_refusal = status in (429, 503) or status == 502 and line.get("via", "haproxy") == "haproxy"
            if line["tag"] in ("write", "sync", "flood", "login", "typing", "search", "count", "logout"):
                is_spent = status == 401 and line["tag"] == "logout"
                verdict.require("Recovers: a valid request is served or put off", status == 200 or is_refusal or is_spent, line, line)
            else:
                verdict.require("Recovers: nothing gets 500", status < 500 or is_refusal or line["tag"] == "download", line, line)
    for write in record.writes.values():
        verdict.require("Once: a retry gets the same event", len(write.event_ids) <= 1, write.first, write)
    given: set[str] = set()
    for line in record.answered("claim"):
        for key in (key for devices in line["answer"]["one_time_keys"].values() for keys in devices.values() for key in keys):
            verdict.require("Once: a one-time key is given out once", key not in given, line, key)
            given.add(key)
    verdict.remarks.append(f"statuses of floods: {dict(Counter(it['status'] for it in record.by_tag['flood']))}")
    verdict.remarks.append(f"statuses: {dict(Counter(it['status'] for it in record.lines if 'status' in it).most_common())}")


def judge_histories(record: Record, verdict: Verdict) -> None:
    floods: dict[str, set[int]] = defaultdict(set)
    for line in record.by_tag["flood"]:
        floods[line["n"]].add(line["status"])
    for (era, room), history in record.newest.items():
        places, read_at = record.places[era, room], record.read_at[era, room]
        copies = Counter(it["content"]["n"] for it in history if it["type"] == "m.room.message" and "n" in it["content"])
        for write in (it for it in record.writes.values() if it.stream == ("message", room) and it.era <= era):
            if write.acked < read_at and record.survives(write.acked, era):
                verdict.require("Durable: the history has each acknowledged message", write.event_id in places, write.first, write)
            elif record.is_lost(write, era) and room != record.cast["remote"]:
                verdict.require("Restore: what was written after the backup is gone", write.event_id not in places, write.first, write)
            verdict.require(
                "Once: a message is stored once, and not if it got 429", copies[write.n] <= (write.statuses != {429}), write.first
            )
        for line in (it for it in record.by_tag["flood"] if it["room"] == room and record.survives(it["ended"], era)):
            allowed = [1] if 200 in floods[line["n"]] else [0] if floods[line["n"]] == {429} else [0, 1]
            verdict.require("Fair: a flood's message is stored if admitted, and not if refused", copies[line["n"]] in allowed, line, line)
        for line in (it for it in record.by_tag["fork"] if it["room"] == room and it["ended"] < read_at):
            # A 202 says that the events are stored, and will be worked through.
            is_due = not line["is_spooled"] or line["ended"] + 20 < read_at
            if room in record.cast["steady"] and is_due and record.survives(line["ended"], era):
                verdict.require("Durable: the history has each accepted remote event", places.keys() >= set(line["accepted"]), line)
            for child, cited in line["cites"].items():
                if child in places and room in record.cast["steady"]:
                    is_after = all(places.get(it, -1) < places[child] for it in cited)
                    verdict.require("Ordered: no event precedes one that it cites", is_after, line, child)


def judge_logouts(record: Record, verdict: Verdict) -> None:
    ends = {it["gone"]: it["ended"] for it in reversed(record.answered("logout") + record.answered("reset"))}
    for line in record.by_tag["visit"]:
        ended, is_served = ends.get(line["device"], math.inf), line["status"] == 200
        if ended < line["began"] and record.survives(ended, record.era_at(line["ended"])):
            verdict.require("Credentials: a token is refused everywhere once its end is acknowledged", not is_served, line, line["request"])
        elif "timeout=9000" in line["request"][1]:
            verdict.require("Credentials: a logout ends a waiting sync", not is_served or line["ended"] < ended + 5, line)
    for line in record.by_tag["prying"]:
        verdict.require("Private: a stranger sees no presence, and a mailed link works once", line["status"] != 200, line, line["request"])
    verdict.remarks.append(f"password resets: {dict(Counter(it['status'] for it in record.by_tag['reset']))}")


def judge_order(record: Record, verdict: Verdict, rule: str, room: str, arrivals: list[tuple[str, Json]]) -> None:
    """Only an event's first arrival counts, since any may be repeated."""
    seen, last = set(), defaultdict(lambda: -1)
    for event_id, line in arrivals:
        era = record.era_at(line["ended"])
        if event_id not in seen and (place := record.places.get((era, room), {}).get(event_id)) is not None:
            verdict.require(rule, place > last[era], line, room, event_id, place, "after", last[era])
            last[era] = place
        seen.add(event_id)


def judge_pushes(record: Record, verdict: Verdict) -> None:
    arrivals: dict[tuple[str, str], list[tuple[str, Json]]] = defaultdict(list)
    for line in (it for it in record.by_tag["push"] if it.get("event_id")):
        user, room = line["devices"][0]["pushkey"], line["room_id"]
        arrivals[user, room].append((line["event_id"], line))
        is_due = line["sender"] != user and not record.is_hidden(user, room, line["event_id"])
        verdict.require("Private: a push has nothing hidden", is_due, line, user, room, line["event_id"])
    for room, members in record.cast["steady"].items():
        for user in set(members) & set(record.cast["pushers"]):
            judge_order(record, verdict, "Push: notifications come in their room's order", room, arrivals[user, room])
            pushed = {it for it, _ in arrivals[user, room]}
            for write in record.owed[-1] if record.by_tag["end"] else []:
                if write.stream == ("message", room) and write.first["user"] != user and write.event_id not in record.redactions:
                    verdict.require("Push: each notification arrives", write.event_id in pushed, write.first, user, write)


def judge_federation(record: Record, verdict: Verdict) -> None:
    """The other server answers a repeated transaction id, or message id, from memory."""
    room, transactions = record.cast["remote"], {}
    for line in record.by_tag["transaction"]:
        transactions.setdefault(line["id"], line)
    arrivals = [(it["event_id"], line) for line in transactions.values() for it in line["pdus"] if it["room_id"] == room]
    judge_order(record, verdict, "Federation: events are sent in their room's order", room, arrivals)
    mail: dict[str, tuple[str, int]] = {}
    last: dict[str, int] = {}
    for line in transactions.values():
        for event in line["pdus"]:
            verdict.require("Private: another server gets only its rooms", event["room_id"] in [room, *record.cast["forked"]], line, event)
        for content in (it["content"] for it in line["edus"] if it["edu_type"] == "m.direct_to_device"):
            if content["message_id"] not in mail:
                [n], sender = [it["FAR"]["n"] for it in content["messages"].values()], content["sender"]
                verdict.require("Federation: to-device messages are sent once and in order", n > last.get(sender, 0), line, sender, n)
                mail[content["message_id"]], last[sender] = (sender, n), n
    events, letters = {it for it, _ in arrivals}, set(mail.values())
    for write in record.owed[-1] if record.by_tag["end"] else []:
        if write.stream == ("message", room) or write.kind == "mail":
            has_arrived = write.event_id in events or (write.stream[1], write.n) in letters
            verdict.require("Federation: each event and to-device message is sent", has_arrived, write.first, write)


def judge_redactions(record: Record, verdict: Verdict) -> None:
    sent = [(line, line) for line in record.by_tag["push"] if line.get("event_id")]
    sent += [(it, line) for line in record.by_tag["transaction"] for it in line["pdus"]]
    for event, line in sent:
        if event["event_id"] in record.redactions:
            is_late = record.was_redacted(event["event_id"], line["ended"] - UNDER_WAY_S, record.era_at(line["ended"]))
            verdict.require("Private: no redacted text is pushed or sent", not (is_late and event.get("content")), line, event)


def judge_previews(record: Record, verdict: Verdict) -> None:
    for line in (it for it in record.by_tag["preview"] if it["status"] not in (0, 429, 502, 503)):
        if line["title"]:
            verdict.require("Previews: each has its own page's title", line["answer"].get("og:title") == line["title"], line, line)
        else:
            is_closed = line["status"] == 403 and not record.by_tag["trespass"]
            verdict.require("Previews: a closed address is not fetched, even after a redirect", is_closed, line, line)


def judge_finding(record: Record, verdict: Verdict) -> None:
    for line in record.answered("search"):
        user, room, target = line["user"], line["room"], line["target"]
        found = [it["result"]["event_id"] for it in line["answer"]["search_categories"]["room_events"].get("results", [])]
        if record.is_hidden(user, room, target) or room == record.cast["encrypted"]:
            verdict.require("Search: nothing hidden or encrypted is found", not found, line, target)
        elif record.was_redacted(target, line["began"], record.era_at(line["began"])):
            verdict.require("Search: nothing redacted is found", not found, line, target)
        elif room in record.cast["steady"] and all(it.began > line["ended"] for it in record.redactions.get(target, [])):
            verdict.require("Search: an acknowledged message is found", found == [target], line, target, found)
    for line in record.answered("count"):
        room, count = line["room"], line["answer"]["search_categories"]["room_events"]["count"]
        history = record.histories[line["checkpoint"], room] if line["user"] in record.cast["steady"][room] else []
        true = sum("common" in it["content"].get("body", "") for it in history if room != record.cast["encrypted"])
        verdict.require("Search: the count is exact", count == true, line, room, count, true)
    for line in record.by_tag["highlights"]:
        for room, members in record.cast["steady"].items():
            user, listed = line["user"], [it["event"]["event_id"] for it in line["listed"] if it["room_id"] == room]
            others = (it for it in record.histories[line["checkpoint"], room] if it["sender"] != user and user in members)
            true = [it["event_id"] for it in others if user in it["content"].get("m.mentions", {}).get("user_ids", [])]
            verdict.require(
                "Notifications: the list has each mention, newest first", listed == true[::-1], line, room, set(listed) ^ set(true)
            )


def judge_files(record: Record, verdict: Verdict) -> None:
    uploads: dict[str, list[Json]] = defaultdict(list)
    for line in record.by_tag["upload"]:
        uploads[line["file"]].append(line)
    for line in record.by_tag["download"]:
        taken = [it["request"][2] for it in uploads[line["file"]] if it["status"] == 200]
        if taken and line["status"] not in (0, 429, 502, 503):
            verdict.require(
                "Media: an address is filled once, with what was acknowledged", taken == [line["answer"]], line, taken, line["answer"]
            )
    for line in record.by_tag["dehydrated"]:
        held = [(it["sender"], it["content"]["n"]) for it in line["events"]]
        mail = (it for it in record.owed[record.era_at(line["began"])] if it.kind == "mail" and it.acked < line["began"])
        lacking = {(it.stream[1], it.n) for it in mail if "DRY" in it.first["targets"]} - set(held)
        verdict.require("Dehydrated: the device keeps each message once", not lacking and len(held) == len(set(held)), line, lacking)


def judge_times(record: Record, verdict: Verdict, is_timed: bool) -> None:
    """For the devices behind HAProxy. They pause for 50 ms between syncs, which counts against the server."""

    def is_balanced(line: Json) -> bool:
        return not line["roams"] and line["user"] != record.cast["sleeper"]

    waits: dict[str, list[tuple[float, Json]]] = defaultdict(list)
    for line in record.answered("sync"):
        if line["use"] == "live" and is_balanced(line) and line["since"] and "checkpoint" not in line:
            rooms = {} if (answer := parse(line)).is_reset else answer.rooms
            events = (it for room in record.cast["steady"] if room in rooms for it in rooms[room].timeline)
            if acks := [record.messages[it["event_id"]].acked for it in events if it["event_id"] in record.messages]:
                waits["delivery"].append((line["ended"] - min(acks), line))
    for write in record.messages.values():
        if write.first["via"] == "haproxy":
            waits["write"].append((write.acked - write.began, write.first))
    for fault in record.by_tag["fault"]:
        during = {kind: [it for it in all if fault["began"] < it[1]["ended"] < fault["ended"]] for kind, all in waits.items()}
        (delivery, late), (write, slow) = (max(during[it], key=lambda it: it[0], default=(0, fault)) for it in ("delivery", "write"))
        polls = (it for it in record.by_tag["sync"] if is_balanced(it) and fault["began"] < it["ended"] < fault["ended"])
        failed = [it for it in polls if it["status"] != 200]
        verdict.remarks.append(
            f"{fault['name']}: slowest delivery {delivery:.2f} s, slowest write {write:.2f} s, {len(failed)} syncs failed"
        )
        if flood := sorted(it["ended"] - it["began"] for it in record.by_tag["flood"] if fault["began"] < it["began"] < fault["ended"]):
            median, p99 = flood[len(flood) // 2], flood[len(flood) * 99 // 100]
            verdict.remarks.append(f"{fault['name']}: {len(flood)} flooded messages, answered in {median:.2f} s, and 99% in {p99:.2f} s")
            refused = (it for it in record.by_tag["flood"] if it["status"] == 429 and fault["began"] < it["began"] < fault["ended"])
            if times := sorted(it["ended"] - it["began"] for it in refused):
                verdict.remarks.append(f"{fault['name']}: {len(times)} of them refused, half within {times[len(times) // 2]:.2f} s")
            if is_timed and fault["name"] == "overload":
                verdict.require("Known issue: a flood of a few rooms waits for over 5 s, where it should get 429", p99 > 5, fault, p99)
            elif is_timed and fault["name"] == "rush":
                verdict.require("Fair: no admitted message waits for over 5 s", p99 <= 5, fault, p99)
        if is_timed and fault["name"] in TIMED:
            verdict.require("Prompt and Takeover: a message arrives within 2 s", delivery <= 2, late, delivery)
        if is_timed and fault["name"] in DEATHS:
            verdict.require("Writes resume: within 1 s of a leader's death", write <= 1, slow, write)
        if is_timed and fault["name"] == "rolling_restart":
            verdict.require("Keeps polls: a rolling restart fails no sync", not failed, failed[0] if failed else fault, failed[:1])
