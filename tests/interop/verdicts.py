"""Feeds the same seeded, forking histories of odd events to Halyard and to Synapse.

After each event both must agree on whether it is refused, hidden or shown, on the state before it,
and on current state. At the end they must show each event with the same type and content.
Then Synapse is moved into another Halyard, which must answer as it did.
"""

from __future__ import annotations

import argparse
import asyncio
import json
import sys
import time
from collections import Counter
from random import Random
from typing import NamedTuple
from urllib.parse import quote

from canonicaljson import encode_canonical_json

from oddities import ALIASES, AUTHORISER, JOIN_RULES, LEVELS, MEMBER, THIRD_PARTY, Oddities, state
from scripted import Scripted, event_id, hashed, in_format, parents_of
from servers import Server, Synapse, World, version_of
from users import Json, Refused, State, User, difference

CREATE = "m.room.create"
MAX_EVENT_BYTES = 65_536
# Synapse forgets tips that lie deeper than this behind a new event.
DEPTHS = 20


class Disagreement(Exception):
    pass


class Seen(NamedTuple):
    is_shown: bool
    before: State
    current: State


class Room:
    """A room on two scripted servers. Its states are Synapse's, so it needs no rules of its own."""

    def __init__(self, seed: int, hosts: list[Scripted], readers: list[User]) -> None:
        self.rng, self.version = Random(seed), version_of(seed)
        self.hosts, self.readers = {host.name: host for host in hosts}, readers
        self.host, self.founder = hosts[0], f"@founder:{hosts[0].name}"
        self.users = [f"@{name}:{host.name}" for name in ("ann", "Ben!") for host in hosts]
        self.oddities = Oddities(self.rng, self.version, self.founder, self.users, hosts[1])
        self.id = f"!{seed}:{self.host.name}"
        self.events: dict[str, Json] = {}
        self.after: dict[str, State] = {}
        self.verdicts: dict[str, str] = {}
        self.hidden_state: dict[str, Json] = {}
        self.shown_aliases: set[str] = set()
        self.rejected_twins: dict[str, str] = {}
        self.base_depth = self.rng.choice([0, 0, 2**53 - 1 - DEPTHS])
        self.clock = int(time.time() * 1000) - 3_600_000 + seed

    def place(self, draft: Json, parents: list[str], before: State) -> Json:
        keys = [(LEVELS, ""), (MEMBER, draft["sender"])] + [(CREATE, "")] * (self.version < 12)
        content = draft["content"]
        if draft["type"] == MEMBER:
            keys.append((MEMBER, draft.get("state_key")))
            if content.get("membership") in ("join", "invite", "knock"):
                keys.append((JOIN_RULES, ""))
            if content.get("membership") == "join" and self.version >= 8:
                keys.append((MEMBER, str(content.get(AUTHORISER))))
            if isinstance(proof := content.get("third_party_invite"), dict) and "signed" in proof:
                keys.append((THIRD_PARTY, proof["signed"]["token"]))
        self.clock += 1000
        return draft | {
            "room_id": self.id,
            "prev_events": list(dict.fromkeys(id for one in parents for id in self.lineage(one))),
            "auth_events": [before[key] for key in dict.fromkeys(keys) if key in before],
            "depth": self.base_depth + min(len(self.events) + 1, DEPTHS),
            "origin_server_ts": self.clock,
        }

    def lineage(self, parent: str) -> list[str]:
        """Synapse does not follow a rejected event to its parents, and would keep them as tips."""
        is_rejected = self.verdicts.get(parent) == "rejected"
        return [parent, parents_of(self.events[parent])[-1]] if is_rejected else [parent]

    def sign(self, event: Json, with_authoriser: bool = True) -> Json:
        event, signers = hashed(in_format(event, self.version)), [event["sender"]]
        if with_authoriser and event["content"].get(AUTHORISER) in [self.founder, *self.users]:
            signers.append(event["content"][AUTHORISER])
        for user in signers:
            event = self.hosts[user.split(":", 1)[1]].sign_event(event, self.version)
        return event

    def append(self, event: Json) -> str:
        """Takes an event of the opening, which has no forks and breaks no rules."""
        id = event_id(event, self.version)
        self.after[id] = self.last_state() | {(event["type"], event["state_key"]): id}
        self.events[id] = event
        return id

    def last_state(self) -> State:
        return next(reversed(self.after.values()), {})

    def at_end(self, draft: Json) -> Json:
        return self.place(draft, list(self.after)[-1:], self.last_state())

    async def open(self) -> None:
        content = {"room_version": str(self.version), "creator": self.founder}
        if self.rng.random() < 0.3:
            content["additional_creators"] = self.users[:1]
        create = self.at_end(state(self.founder, CREATE, "", content))
        if self.version >= 12:
            del create["room_id"]
        id = self.append(self.sign(create))
        self.id = self.id if self.version < 12 else "!" + id[1:]
        users = {self.founder: 100} if self.version < 12 else {}
        users |= {user: self.rng.choice([0, 10, 10, 50]) for user in self.users[1:]}
        levels = {"users": users, "events": {LEVELS: 10}, "invite": self.rng.choice([0, 50])}
        drafts = [state(self.founder, MEMBER, self.founder, {"membership": "join"})]
        drafts += [state(self.founder, LEVELS, "", levels)] * (self.rng.random() < 0.9)
        drafts += [state(self.founder, JOIN_RULES, "", {"join_rule": "public"})]
        drafts += [state(user, MEMBER, user, {"membership": "join"}) for user in self.users[:3]]
        for draft in drafts:
            self.append(self.sign(self.at_end(draft)))
        self.host.on_join[self.id] = self.let_in
        for reader in self.readers:
            await reader.enter("join", self.id, self.host)
        self.first = list(self.after)[-1]
        await self.host.send(self.readers[0].server, self.events[self.first])

    def let_in(self, user: str, join: Json | None) -> Json:
        if join is None:
            template = self.at_end(state(user, MEMBER, user, {"membership": "join"}))
            return {"room_version": str(self.version), "event": in_format(template, self.version)}
        events = list(self.events.values())
        self.append({key: value for key, value in join.items() if key != "unsigned"})
        return {"origin": self.host.name, "state": events, "auth_chain": events}

    async def play(self, steps: int) -> None:
        rng = self.rng
        for _ in range(steps):
            placed = list(self.after)
            recent = placed[placed.index(self.first) :][-8:]
            parents = rng.choice([recent[-1:]] * 3 + [[rng.choice(recent)]])
            if len(recent) > 1 and rng.random() < 0.2:
                parents = rng.sample(recent, min(len(recent), rng.randint(2, 4)))
                draft = {"sender": self.founder, "type": "m.room.message", "content": {}}
                event = self.sign(self.place(draft, parents, self.after[parents[0]]))
            else:
                event = self.odd_event(parents, recent)
            verdict = await self.feed(event)
            if verdict == "soft-failed" and event["type"] == "m.room.redaction":
                return  # Synapse obeys it and Halyard does not, so they may differ from here on.
        for id in (id for id, verdict in self.verdicts.items() if verdict == "accepted"):
            shown = [await reader.has(self.id, id) or {} for reader in self.readers]
            if id in self.shown_aliases:
                shown[1] = await self.served(self.readers[1].server, id)
            self.agree(f"how {id} reads", *([it.get("type"), it.get("content")] for it in shown))

    def odd_event(self, parents: list[str], recent: list[str]) -> Json:
        rng, before = self.rng, self.after[parents[0]]

        def content_of(*key: str) -> Json:
            """Without padding, which could bring the next event to a size that Synapse drops."""
            content = self.events[before[key]]["content"] if key in before else {}
            return {name: value for name, value in content.items() if name != "pad"}

        earlier = [*recent, *(id for (kind, _), id in before.items() if kind != CREATE)]
        earlier = [id for id in earlier if self.verdicts.get(id) != "rejected"]
        earlier += [before.get((LEVELS, ""), self.first)] * 4
        draft = self.oddities.draft(content_of, earlier)
        cited = self.after[rng.choice(recent)] if rng.random() < 0.1 else before
        event = self.place(draft, parents, cited)
        auth = event["auth_events"]
        changes = [
            {"auth_events": auth[1:]},
            {"auth_events": auth[:-1]},
            {"auth_events": auth + auth[:1]},
            {"auth_events": [*auth, rng.choice(recent)]},
            {"auth_events": [self.rejected_twins.get(id, id) for id in auth]},
            {"prev_events": []},
            {"depth": rng.choice([self.base_depth, -1])},
            {"origin_server_ts": rng.choice([0, 1, -rng.randrange(1000)])},
            {"origin": "elsewhere", "membership": "ban", "prev_state": [], "other": 1},
            *[{"origin_server_ts": self.clock - rng.randrange(20_000)}] * 6,
        ]
        event |= rng.choice(changes) if rng.random() < 0.3 else {}
        with_authoriser = rng.random() < 0.7
        if is_padded := rng.random() < 0.03:
            event["content"] = event["content"] | {"pad": ""}
            size = len(encode_canonical_json(self.sign(event, with_authoriser)))
            event["content"]["pad"] = "x" * (MAX_EVENT_BYTES - size + rng.choice([-128, 1]))
        event = self.sign(event, with_authoriser)
        if not is_padded and rng.random() < 0.03:
            event["content"] = event["content"] | {"tampered": True}
        return event

    async def feed(self, event: Json) -> str:
        id, (halyard, synapse) = event_id(event, self.version), (it.server for it in self.readers)
        self.events[id] = event
        members = await self.readers[1].members(self.id) if event["type"] == ALIASES else set()
        await asyncio.gather(self.host.send(halyard, event), self.host.send(synapse, event))
        verdict = await synapse.verdict(id)
        ours, theirs = await asyncio.gather(*(self.look(reader, id) for reader in self.readers))
        self.verdicts[id], is_refused = verdict, verdict in ("dropped", "rejected")
        self.agree("whether it is refused", not ours.before, is_refused)
        # Synapse shows no aliases, and Halyard those of members.
        is_due = theirs.is_shown or (verdict == "accepted" and event["sender"] in members)
        self.agree("whether it is shown", ours.is_shown, is_due)
        if is_due and event["type"] == ALIASES:
            self.shown_aliases.add(id)
        self.agree("current state", difference(ours.current, theirs.current), {})
        if theirs.before:
            self.agree("the state before", difference(ours.before, theirs.before), {})
        self.build_on(id, theirs.before)
        return verdict

    def build_on(self, id: str, before: State) -> None:
        """Lets later events cite one. Synapse gives no state for one that it rejects or hides."""
        event, verdict = self.events[id], self.verdicts[id]
        parents, key = parents_of(event), (event["type"], event.get("state_key"))
        if event["type"] == MEMBER and not isinstance(event["content"].get("membership"), str):
            return  # Halyard drops it, so a child would need its state fetched.
        if verdict == "dropped" or not (
            before or (parents and parents == self.lineage(parents[0]))
        ):
            return
        self.after[id] = before = before or self.after[parents[0]]
        if verdict == "rejected" and key in before:
            self.rejected_twins[before[key]] = id
        elif verdict != "rejected" and "state_key" in event:
            self.after[id] = before | {key: id}

    async def look(self, reader: User, id: str) -> Seen:
        ids = await self.state_before(reader.server, id)
        before = {(self.events[id]["type"], self.events[id]["state_key"]): id for id in ids}
        return Seen(bool(await reader.has(self.id, id)), before, await reader.state(self.id))

    async def state_before(self, server: Server, id: str) -> set[str]:
        """Empty for an event that the server dropped or rejected."""
        path = f"state_ids/{quote(self.id, '')}?event_id={quote(id, '')}"
        try:
            return set((await self.host.call(server, "GET", path))["pdu_ids"])
        except Refused as refusal:
            if refusal.status != 404:
                raise
            return set()

    async def served(self, server: Server, id: str) -> Json:
        return (await self.host.call(server, "GET", f"event/{quote(id, '')}"))["pdus"][0]

    async def answers(self, reader: User) -> dict[object, object]:
        answers = {(self.id, "current state"): (current := await reader.state(self.id))}
        as_state = set(current.values())
        listed = await reader.call("GET", "rooms", self.id, "state")
        answers |= {(it["event_id"], "how it reads as state"): it["content"] for it in listed}
        for id, verdict in reversed(self.verdicts.items()):
            is_hidden = verdict == "soft-failed" or self.events[id]["type"] == ALIASES
            shown = await reader.has(self.id, id)
            if is_hidden and id in as_state:
                # Halyard gives by its id whatever has been current. Synapse gives it to servers.
                if isinstance(reader.server, Synapse):
                    shown = self.hidden_state[id] = await self.served(reader.server, id)
                elif id not in current.values():
                    shown = shown or self.hidden_state.get(id)
                answers[id, "how it reads"] = shown and (shown["type"], shown["content"])
                continue
            answers[id, "how it reads"] = shown and (shown["type"], shown["content"])
            if shown:
                answers[id, "the state before"] = await self.state_before(reader.server, id)
                as_state |= answers[id, "the state before"]
        return answers

    def agree(self, what: str, ours: object, theirs: object) -> None:
        if ours != theirs:
            raise Disagreement(f"on {what}: Halyard has {ours}, and Synapse {theirs}")


async def check_move(world: World, reader: User, rooms: list[Room]) -> None:
    before = [await room.answers(reader) for room in rooms]
    reader.server, report = await reader.server.move()
    world.links[1].target = reader.server.port
    differing = [
        (room.id, difference(await room.answers(reader), answers))
        for room, answers in zip(rooms, before, strict=True)
    ]
    differing = "\n".join(f"{room}: {changes}" for room, changes in differing if changes)
    assert not differing, f"after the move, and before it:\n{differing}\n{report}"


async def main(arguments: argparse.Namespace) -> None:
    async with World(in_memory=True) as world:
        hosts = [await Scripted.start(world) for _ in range(2)]
        servers = await world.halyard_and_synapse([host.name for host in hosts])
        readers = [await User.register(server, "reader") for server in servers]
        verdicts, failed, rooms, permits = Counter(), [], [], asyncio.Semaphore(3)

        async def play(seed: int) -> None:
            rooms.append(room := Room(seed, hosts, readers))
            try:
                async with permits:
                    await room.open()
                    await room.play(arguments.steps)
            except Disagreement as disagreement:
                failed.append(seed)
                history = {id: [room.verdicts.get(id), event] for id, event in room.events.items()}
                (world.directory / f"seed-{seed}.json").write_text(json.dumps(history, indent=1))
                last = dict(next(reversed(room.events.values())))
                del last["hashes"], last["signatures"], last["room_id"]
                last |= {key: len(last[key]) for key in ("prev_events", "auth_events")}
                print(f"seed {seed}: {disagreement}\n  after {str(last)[:400]}", file=sys.stderr)
            verdicts.update(room.verdicts.values())

        await asyncio.gather(*map(play, range(arguments.first, arguments.first + arguments.seeds)))
        if not failed:
            await check_move(world, readers[1], rooms)
        for host in hosts:
            await host.runner.cleanup()
        print(f"verdicts: {arguments.seeds} histories, {dict(verdicts)}")
        assert not failed, f"Halyard and Synapse disagree in seeds {sorted(failed)}"
        assert verdicts["accepted"] and verdicts["rejected"], "the histories test nothing"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=6, help="how many histories")
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--steps", type=int, default=40, help="events in each history")
    asyncio.run(main(parser.parse_args()))
