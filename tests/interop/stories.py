"""One room's random honest use by six users of three servers, and what must hold afterwards."""

from __future__ import annotations

import asyncio
import copy
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from random import Random

import aiohttp

from servers import Halyard, Server
from users import PASSWORD, Follower, Json, Refused, User, by_key, difference, eventually

MEMBER = "m.room.member"
VISIBILITIES = ["shared", "joined", "invited", "world_readable"]
# How often each move is tried.
MOVES = {"say": 8, "join": 5, "leave": 1.5, "invite": 2, "topic": 1, "device": 1.5, "knock": 1}
REMOVALS = {"kick": 0.8, "ban": 0.5, "unban": 0.8}
RULE_CHANGES = {"rule": 0.6}


class Client(Follower):
    """Also tracks devices as an encrypting client does: it asks once, and again only when told."""

    def __init__(self, user: User, room: str) -> None:
        super().__init__(user)
        self.room, self.members, self.outdated = room, set(), set()
        self.devices: dict[str, set[str]] = {}

    async def sync(self, query: Json) -> Json:
        while True:
            try:
                await self.query_keys()
                response = await super().sync(query | {"timeout": 500 if self.outdated else 20000})
                break
            except aiohttp.ClientError:
                await asyncio.sleep(0.1)
        lists = response.get("device_lists", {})
        for user in lists.get("left", []):
            self.devices.pop(user, None)
        self.outdated.update(lists.get("changed", []))
        return response

    def apply(self, section: str, room: str, update: Json) -> None:
        super().apply(section, room, update)
        for event in update.get("state_after", {}).get("events", []):
            if event["type"] == MEMBER:
                is_joined = event["content"].get("membership") == "join"
                (self.members.add if is_joined else self.members.discard)(event["state_key"])

    async def query_keys(self) -> None:
        if self.sections.get(self.room) == "join":
            self.outdated |= self.members - self.devices.keys()
        if self.outdated:
            found = await devices_of(self.user, self.outdated)
            self.devices |= found
            self.outdated -= found.keys()


async def devices_of(asker: User, users: set[str]) -> dict[str, set[str]]:
    """Leaves out the users whose server did not answer."""
    answer = await asker.call("POST", "keys", "query", device_keys={user: [] for user in users})
    reached = (user for user in users if user.split(":", 1)[1] not in answer.get("failures", {}))
    return {user: set(answer["device_keys"].get(user, {})) for user in reached}


async def add_device(user: User) -> None:
    who = {"type": "m.id.user", "user": user.id}
    login = await user.call(
        "POST", "login", type="m.login.password", identifier=who, password=PASSWORD
    )
    device, name = copy.copy(user), login["device_id"]
    device.token = login["access_token"]
    keys = {f"{algorithm}:{name}": "A" * 43 for algorithm in ("ed25519", "curve25519")}
    identity = {"user_id": user.id, "device_id": name, "algorithms": [], "keys": keys}
    await device.call("POST", "keys", "upload", device_keys=identity | {"signatures": {}})


@dataclass
class Message:
    sender: User
    body: str
    # What each user's membership was on the sender's server, if it was the same before and after.
    memberships: dict[str, str]


class Story:
    """The seed picks the room and the moves. How they interleave is up to the machine.

    In a gentle one every server stays in the room, the join rule stays as it is, and only a user's
    own server changes their membership. No event can then be overruled by one that it crosses.
    """

    def __init__(
        self, seed: int, servers: list[Server], is_gentle: bool, versions: list[str]
    ) -> None:
        self.seed, self.random, self.is_gentle = seed, Random(seed), is_gentle
        self.servers = self.random.sample(servers, len(servers))
        self.version, self.visibility = versions[seed % len(versions)], VISIBILITIES[seed % 4]
        self.has_anchors, self.has_removals, self.has_rule_changes = (
            self.random.random() < 0.5 for _ in range(3)
        )
        if is_gentle:
            self.has_anchors, self.has_removals, self.has_rule_changes = True, False, False
        self.moves = MOVES | (REMOVALS if self.has_removals else {})
        self.moves |= RULE_CHANGES if self.has_rule_changes else {}
        self.messages: dict[str, Message] = {}
        self.overruled: Counter[User] = Counter()
        self.log: list[str] = []
        self.moves_made = 0

    def __str__(self) -> str:
        traits = ["anchors", "removals", "rule_changes"]
        traits = [trait for trait in traits if getattr(self, f"has_{trait}")]
        return ", ".join([f"seed {self.seed}", f"version {self.version}", self.visibility, *traits])

    async def set_up(self) -> None:
        """The owner never leaves. With anchors, neither does one user of each other server."""
        homes = [*self.servers, *self.servers[1:], self.servers[0]]
        self.users = [await User.register(*it) for it in zip(homes, "abcdef", strict=True)]
        self.owner, self.anchors = self.users[0], self.users[: 3 if self.has_anchors else 1]
        self.others = self.users[len(self.anchors) :]
        levels = {user.id: 50 for user in self.users[1:] if self.random.random() < 0.5}
        levels |= {} if self.version == "12" else {self.owner.id: 100}
        settings = {
            "m.room.encryption": {"algorithm": "m.megolm.v1.aes-sha2"},
            "m.room.history_visibility": {"history_visibility": self.visibility},
        }
        self.room = await self.owner.create(
            self.version,
            initial_state=[{"type": kind, "content": it} for kind, it in settings.items()],
            power_level_content_override={"users": levels, "invite": 0},
        )
        for anchor in self.anchors[1:]:
            await anchor.enter("join", self.room, self.owner.server)
        if self.random.random() < 0.3:
            await self.owner.set_state(self.room, "m.room.join_rules", join_rule="knock")
        welcome = await self.owner.say(self.room, "welcome")
        for anchor in self.anchors:
            await eventually(
                f"{anchor.id} is welcome", lambda it=anchor: it.has(self.room, welcome)
            )
        on_halyard = [user for user in self.users if isinstance(user.server, Halyard)]
        self.clients = {user: Client(user, self.room) for user in on_halyard}

    async def play(self, began: float, moves_each: int) -> None:
        async def act(user: User, random: Random) -> None:
            for _ in range(moves_each):
                await asyncio.sleep(random.uniform(0, 0.8))
                [move] = random.choices(list(self.moves), list(self.moves.values()))
                move = "say" if move == "leave" and user in self.anchors else move
                target = random.choice([it for it in self.others if it is not user])
                if self.is_gentle:
                    [target] = (it for it in self.others if it.server is user.server)
                start = time.monotonic() - began
                try:
                    outcome = await self.make(move, user, target, Random(random.random()))
                    self.moves_made += 1
                except (Refused, aiohttp.ClientError) as failure:
                    outcome = f"FAILED {failure}"
                when = f"{start:.2f} to {time.monotonic() - began:.2f}"
                whom = target.id if move in {"invite", *REMOVALS} else ""
                self.log.append(f"{when}: {user.id} {move} {whom} {outcome or ''}")

        await asyncio.gather(*(act(user, Random(self.random.random())) for user in self.users))

    async def make(self, move: str, user: User, target: User, random: Random) -> str | None:
        text = f"{random.getrandbits(32):x}"
        rule = random.choice(["public", "public", "invite", "knock"])
        match move:
            case "join" | "knock":
                return await user.enter(move, self.room, random.choice(self.anchors).server)
            case "leave":
                return await user.leave(self.room)
            case "invite" if self.is_gentle:
                return await user.act_on(move, self.room, target)
            case "invite" | "kick" | "ban" | "unban":
                # An invite too can win over a join that it crosses.
                self.overruled[target] += 1
                try:
                    return await user.act_on(move, self.room, target)
                except Refused as refusal:
                    self.overruled[target] -= refusal.status == 403
                    raise
            case "topic":
                return await user.set_state(self.room, "m.room.topic", topic=text)
            case "rule":
                return (
                    f"{rule} {await user.set_state(self.room, 'm.room.join_rules', join_rule=rule)}"
                )
            case "device":
                return await add_device(user)
            case _:
                return await self.say(user, text)

    async def say(self, user: User, body: str) -> str:
        before = await self.state(user)
        event = await user.say(self.room, body)
        self.messages[event] = message = Message(user, body, {})
        with suppress(Refused, aiohttp.ClientError):
            for (kind, key), it in (await self.state(user)).items():
                if kind == MEMBER and before.get((kind, key), {}).get("event_id") == it["event_id"]:
                    message.memberships[key] = it["content"]["membership"]
        return event

    async def state(self, user: User) -> dict[tuple[str, str], Json]:
        events = await user.call("GET", "rooms", self.room, "state")
        return {(event["type"], event["state_key"]): event for event in events}

    async def faults(self) -> list[str]:
        """What is wrong now. History comes last, since paging makes servers fetch."""
        state = await self.state(self.owner)
        memberships = {
            user: state.get((MEMBER, user.id), {}).get("content", {}).get("membership")
            for user in self.users
        }
        sections = {user: await self.section(user) for user in self.users}
        # Synapse gives up a failed handshake on its own side alone, so only its joins are judged.
        judged = [user for user in self.users if user in self.clients or sections[user] == "join"]
        members = [user for user in judged if memberships[user] == "join"]
        checks = [
            (judged, lambda user: self.wrong_membership(user, memberships[user], sections[user])),
            (members, lambda user: self.wrong_state(user, state)),
            (members, lambda user: self.wrong_devices(user, members)),
            (members, self.wrong_history),
        ]
        for users, check in checks:
            if faults := [fault for user in users if (fault := await check(user))]:
                return faults
        return []

    async def section(self, user: User) -> str:
        rooms = (await user.call("GET", "sync")).get("rooms", {})
        return next((it for it in rooms if self.room in rooms[it]), "leave")

    async def wrong_membership(
        self, user: User, membership: str | None, section: str
    ) -> str | None:
        wanted = membership if membership in ("join", "invite", "knock") else "leave"
        sections = [section]
        if client := self.clients.get(user):
            if client.polling.done():
                client.polling.result()
            sections.append(client.sections.get(self.room, "leave"))
        if set(sections) != {wanted}:
            return f"membership: {user.id} has {membership} in the room, and syncs {sections}"

    async def wrong_state(self, user: User, wanted: dict[tuple[str, str], Json]) -> str | None:
        held = await self.state(user)
        ids = by_key(list(held.values()))
        if keys := difference(ids, by_key(list(wanted.values()))):
            contents = {
                key: [it.get(key, {}).get("content") for it in (held, wanted)] for key in keys
            }
            return f"state: {user.id} and the owner have {keys}, which say {contents}"
        if keys := [key for key in held if held[key]["content"] != wanted[key]["content"]]:
            return f"content: {user.id} has {[held[key] for key in keys]}"
        if user in self.clients and (keys := difference(self.clients[user].state[self.room], ids)):
            return f"sync: the client and the server of {user.id} have {keys}"

    async def wrong_devices(self, user: User, members: list[User]) -> str | None:
        """Synapse's sync can leave out what a merge changed, so there the server is asked."""
        client = self.clients.get(user)
        known = client.devices if client else await devices_of(user, {it.id for it in members})
        for member in members:
            wanted = (await devices_of(member, {member.id}))[member.id]
            if (held := known.get(member.id)) != wanted:
                return f"devices: {user.id} knows {held} of {member.id}, who has {wanted}"

    def is_owed(self, message: Message, reader: User) -> bool:
        """A server may soft-fail the messages of anyone whom it had put out when they came."""
        may_be_out = self.overruled[message.sender] or self.has_rule_changes
        if may_be_out and message.sender not in self.anchors:
            return False
        # Across a gap, timestamps pick the readers. That is a known issue.
        is_settled = reader in self.anchors or not self.is_gentle
        membership = message.memberships.get(reader.id) if is_settled else None
        match self.visibility:
            case "joined":
                return membership == "join"
            case "invited":
                return membership in ("join", "invite")
            case _:
                return True

    async def wrong_history(self, user: User) -> str | None:
        bodies = await user.history(self.room)
        owed = {event: it.body for event, it in self.messages.items() if self.is_owed(it, user)}
        for event, body in owed.items():
            if (count := bodies.count(body)) != 1:
                served = await user.has(self.room, event)
                return f"history: {user.id} pages to {event} {count} times, and is served {served}"

    async def everyone_speaks(self) -> None:
        for user in self.users:
            with suppress(Refused):
                await user.say(self.room, "anyone there?")

    def close(self) -> None:
        for client in self.clients.values():
            client.close()
