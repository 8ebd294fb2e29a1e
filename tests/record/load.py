"""The writers. A write is recorded with its stream, which is its kind and what it writes to, and with a number that rises."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import count
from typing import Any
from urllib.parse import urlsplit

from aiohttp import ClientError, ClientSession
from forkcheck.common import ENCRYPTION, JOIN_RULES, TOPIC, Aborted, Key, Refused, escape, member
from forkcheck.graph import Event
from promises.client import MEGOLM, PASSWORD, Device, Json

from clients import SLIDING, TRY_AGAIN, Reader, World
from stage import GATEWAY

DEHYDRATED = "/_matrix/client/unstable/org.matrix.msc3814.v1/dehydrated_device"
READERS = [("after", 50, False), ("sliding", 50, False), ("classic", 50, False), ("sliding", 3, True), ("after", 2, False)]
READERS += [("classic", 3, True), ("sliding", 1, False), ("after", 50, True), ("sliding", 50, True)]
Step = Callable[[int], Awaitable[None]]


@dataclass
class Load:
    world: World
    visitors: dict[str, Device] = field(default_factory=dict)
    # Shares no room with anybody.
    stranger: Device | None = None
    # Keeps resetting their password by mail.
    forgetful: Device | None = None
    numbers: Counter = field(default_factory=Counter)
    # Each room's newest messages, as their ids and words.
    said: dict[str, list[tuple[str, str]]] = field(default_factory=lambda: defaultdict(list))
    tips: dict[str, list[Event]] = field(default_factory=dict)

    def far(self, name: str) -> str:
        return f"@{name}:{self.world.stage.peer.name}"

    async def populate(self, session: ClientSession) -> None:
        world, stage, peer, url = self.world, self.world.stage, self.world.stage.peer, self.world.stage.cluster.urls[0]
        world.users += [await Device.register(session, url, f"u{n}") for n in range(10)]
        owner, devices = world.users[0], world.users + [await it.another() for it in world.users]
        world.readers += [Reader(world, it, *READERS[n % len(READERS)], sleeps=n % 10 == 8) for n, it in enumerate(devices)]
        for rank in range(3):
            room, mod, bob = f"!far{rank}:{peer.name}", self.far("mod"), self.far("bob")
            further = [(bob, member(bob), {"membership": "join"})] + [(mod, ENCRYPTION, MEGOLM)] * (rank > 0)
            peer.host(room, mod, {"users": {owner.user: 100, mod: 75, bob: 50}}, further)
            await owner.insist("POST", f"/join/{escape(room)}?via={peer.name}", {})
            self.tips[room] = [await peer.adopt(room, (await owner.must("GET", owner.member_path(room) + "?format=event"))["event_id"])]
        remote, *world.forked = self.tips
        rooms = [remote, await owner.create_room(), await owner.create_room(encrypted=True), await owner.create_room(room_version="12")]
        for room, members in zip(rooms, [world.users[:6], [owner, *world.users[4:]], world.users, world.users[:2]], strict=True):
            world.steady[room] = [it.user for it in members]
            for device in members[1:]:
                await device.insist("POST", f"/join/{escape(room)}", {})
        visibility = {"type": "m.room.history_visibility", "state_key": "", "content": {"history_visibility": "joined"}}
        world.private = await owner.create_room(initial_state=[visibility])
        for device in world.users[1:5]:
            pusher = {"kind": "http", "app_id": "a", "pushkey": device.user, "app_display_name": "a", "device_display_name": "a"}
            await device.insist(
                "POST", "/pushers/set", pusher | {"lang": "en", "data": {"url": f"https://{GATEWAY}/_matrix/push/v1/notify"}}
            )
        for rooms, name, many in (self.visitors, "visitor", 4), (world.flooders, "flooder", 12):
            for n in range(many):
                device = await Device.register(session, url, f"{name}{n}")
                rooms[await device.create_room()] = device
        for device in world.flooders.values():
            await device.insist("POST", f"/join/{escape(next(iter(world.flooders)))}", {})
        self.stranger, self.forgetful = [await Device.register(session, url, name) for name in ("stranger", "forgetful")]
        cast = {"steady": world.steady, "private": world.private, "remote": remote, "encrypted": list(world.steady)[2]}
        cast |= {"forked": world.forked, "pushers": [it.user for it in world.users[1:5]], "users": [it.user for it in world.users]}
        stage.recorder.note("cast", sleeper=world.users[8].user, **cast)

    async def prepare_features(self) -> None:
        holder = self.world.users[9]
        keys = {"user_id": holder.user, "device_id": "DRY", "keys": {}}
        await self.world.insist(
            "setup", holder, "PUT", DEHYDRATED, {"device_id": "DRY", "device_data": {"algorithm": "a"}, "device_keys": keys}
        )
        for n in range(15):
            await self.world.stage.cluster.must("accounts", "add-email", "forgetful", f"f{n}@example.org")
        self.world.stage.has_features = True
        self.world.stage.recorder.note("features")

    def steps(self) -> Iterator[tuple[float, Step]]:
        """Each with the mean pause between two of it."""
        world = self.world
        owner, by_id = world.users[0], {it.user: it for it in world.users}
        for room, members in world.steady.items():
            yield from ((0.8, partial(self.say, by_id[it], room)) for it in members[:2])
            path = f"/rooms/{escape(room)}/state/org.example/a"
            yield 2, partial(self.overwrite, owner, ["state", room], path, lambda n: {"n": n})
            yield 2, partial(self.type_a_while, by_id[members[-1]], room)
            yield from ((5, partial(self.mark_read, by_id[it], room)) for it in members)
        for rank, device in enumerate(world.users):
            path = f"/user/{escape(device.user)}/account_data/org.example"
            yield 2, partial(self.overwrite, device, ["data", device.user], path, lambda n: {"n": n})
            yield 0.7, partial(self.send_to_devices, device, [it.device for it in world.readers[rank::10] + world.readers[rank + 1 :][:1]])
            yield 10, partial(self.change_keys, device)
            yield 10, partial(self.set_status, device)
        for device in world.users[1:]:
            yield 3, partial(self.come_or_go, device)
            yield 3, partial(self.churn, device)
        yield from ((4, partial(self.mute, it)) for it in world.users[5:])
        yield 0.5, partial(self.say, owner, world.private)
        yield from ((0.8, partial(self.fork, room)) for room in self.tips)
        yield from ((0.3, partial(self.visit, device, room)) for room, device in self.visitors.items())
        yield from [(1.5, self.redact), (0.5, self.claim), (0.3, self.search), (1, self.upload), (4, self.reset_password)]

    async def repeat(self, pause_s: float, step: Step) -> None:
        for n in count(1):
            await asyncio.sleep(self.world.dice.uniform(0, 2 * pause_s))
            async with self.world.gate.passed():
                await step(n)

    def next_number(self, stream: list[str]) -> int:
        self.numbers[tuple(stream)] += 1
        return self.numbers[tuple(stream)]

    async def say(self, device: Device, room: str, _: int) -> None:
        world, dice, n = self.world, self.world.dice, self.next_number(["message"])
        word, mentioned = f"w{n}x", [dice.choice(world.users).user] * (dice.random() < 0.3)
        body = {"msgtype": "m.text", "body": f"common {word}", "n": n, "m.mentions": {"user_ids": mentioned}}
        request, labels = ("PUT", f"/rooms/{escape(room)}/send/m.room.message/t{n}", body), {"stream": ["message", room], "n": n}
        reply = await world.call("write", device, *request, patience=world.patience(True), **labels)
        if reply.status == 429:
            return
        if reply.status != 200 or dice.random() < 0.1:
            reply = await world.insist("write", device, *request, True, **labels)
        self.said[room] = [*self.said[room][-5:], (reply.ok("a message")["event_id"], word)]

    async def redact(self, n: int) -> None:
        if len(said := self.said[room := self.world.dice.choice(list(self.world.steady))]) > 3:
            path = f"/rooms/{escape(room)}/redact/{escape(target := said[0][0])}/r{n}"
            await self.world.insist("write", self.world.users[0], "PUT", path, {}, True, stream=["redaction", room], n=n, target=target)
            await self.look_for(self.world.users[0], room, *said[0])

    async def overwrite(self, device: Device, stream: list[str], path: str, body_of: Callable[[int], Json], _: int) -> None:
        """Abandons a value at its first failure, and goes on with the next until one is acknowledged."""
        world, status = self.world, 0
        while status in TRY_AGAIN:
            n = self.next_number(stream)
            status = (await world.call("write", device, "PUT", path, body_of(n), patience=world.patience(True), stream=stream, n=n)).status
            await asyncio.sleep(0.1 * (status != 200))

    async def come_or_go(self, device: Device, turn: int) -> None:
        world, status, stream = self.world, 0, ["stay", device.user]
        while status in TRY_AGAIN:
            verb = world.dice.choice(["join", "leave"]) if turn > 1 else "join"
            path, n = f"/rooms/{escape(world.private)}/{verb}", self.next_number(stream)
            status = (
                await world.call("write", device, "POST", path, {}, patience=world.patience(True), stream=stream, n=n, verb=verb)
            ).status
            await asyncio.sleep(0.1 * (status != 200))

    async def mark_read(self, device: Device, room: str, _: int) -> None:
        if self.said[room]:
            path = f"/rooms/{escape(room)}/receipt/m.read/{escape(target := self.said[room][-1][0])}"
            n = self.next_number(stream := ["receipt", room, device.user])
            await self.world.insist("write", device, "POST", path, {}, stream=stream, n=n, target=target)

    async def mute(self, device: Device, _: int) -> None:
        path = f"/pushrules/global/room/{escape(self.world.dice.choice(list(self.world.steady)))}"
        await self.world.insist("setup", device, *self.world.dice.choice([("PUT", path, {"actions": []}), ("DELETE", path, None)]))

    async def type_a_while(self, device: Device, room: str, _: int) -> None:
        world, path = self.world, f"/rooms/{escape(room)}/typing/{escape(device.user)}"
        await world.call("typing", device, "PUT", path, {"typing": True, "timeout": 100_000}, patience=world.patience(True))
        await asyncio.sleep(world.dice.choice([0, 0.3]))
        await world.insist("typing", device, "PUT", path, {"typing": False}, True)

    async def send_to_devices(self, device: Device, targets: list[Device], n: int) -> None:
        world, pairs = self.world, [(it.user, it.id) for it in targets] + [(self.far("mod"), "FAR")]
        pairs += [(world.users[9].user, "DRY")] * (world.stage.has_features and n % 5 == 0)
        messages: Json = defaultdict(dict)
        for user, target in pairs:
            messages[user][target] = {"n": n, "to": target}
        labels = {"stream": ["mail", device.user], "n": n, "targets": [it for _, it in pairs]}
        for _ in range(1 + (world.dice.random() < 0.1)):
            await world.insist("write", device, "PUT", f"/sendToDevice/org.example/d{n}", {"messages": messages}, True, **labels)

    async def change_keys(self, device: Device, n: int) -> None:
        await self.world.insist("write", device, "POST", "/keys/upload", device.identity(n), stream=["keys", device.user], n=n)

    async def set_status(self, device: Device, n: int) -> None:
        if self.world.stage.has_features:
            path, body = f"/presence/{escape(device.user)}/status", {"presence": "online", "status_msg": str(n)}
            await self.world.insist("write", device, "PUT", path, body, stream=["status", device.user], n=n)
            await self.world.call("prying", self.stranger, "GET", path)

    async def claim(self, n: int) -> None:
        world, holder = self.world, self.world.users[0]
        await world.call("setup", holder, "POST", "/keys/upload", {"one_time_keys": {f"signed_curve25519:{n}": f"k{n}"}})
        wanted = {"one_time_keys": {holder.user: {holder.id: "signed_curve25519"}}}
        if n > 20:
            await asyncio.gather(*(world.call("claim", it, "POST", "/keys/claim", wanted) for it in world.users[1 : 1 + n % 3]))

    async def churn(self, device: Device, _: int) -> None:
        world, room = self.world, escape(self.world.dice.choice(self.world.forked))
        choices = [(device, verb, {}) for verb in ("join", "join", "join", "join", "leave")]
        choices += [(world.users[0], verb, {"user_id": device.user}) for verb in ("invite", "invite", "kick", "unban", "unban")]
        who, verb, body = world.dice.choice(choices)
        await world.insist("churn", who, "POST", f"/rooms/{room}/{verb}", body)

    async def federate(self, attempt: Callable[[], Awaitable[Any]]) -> Any:
        while True:
            self.world.stage.peer.target_url = self.world.anywhere()
            try:
                return await attempt()
            except Aborted as error:
                if isinstance(error, Refused) and error.status not in TRY_AGAIN:
                    raise
            await asyncio.sleep(0.1)

    async def fork(self, room: str, n: int) -> None:
        """Builds a short branch on recent events, and sometimes sends only its tip. Many of its events lose, or are rejected."""
        world, dice, peer, tips = self.world, self.world.dice, self.world.stage.peer, self.tips[room]
        page = await world.get("setup", world.users[0], f"/rooms/{escape(room)}/messages?dir=b&limit=4")
        if n % 2 and (event_id := dice.choice(page["chunk"])["event_id"]) not in peer.graph.events:
            tips.append(await self.federate(partial(peer.adopt, room, event_id)))
        del tips[:-6]
        branch, began = [dice.choice(tips)], time.time()
        for _ in range(dice.choice([1, 1, 2, 4])):
            branch.append(peer.build([branch[-1]] + [dice.choice(tips)] * (dice.random() < 0.3), *self.far_change(room)))
        sent = branch[-1:] if dice.random() < 0.3 else branch[1:]
        try:
            errors, is_spooled = await self.federate(partial(peer.transact, sent, [])), False
        except Refused as refusal:
            if refusal.status != 202:
                raise
            errors, is_spooled = {}, True
        cites = {it.id: it.pdu["prev_events"] + it.pdu["auth_events"] for it in branch[1:]}
        accepted = [it.id for it in sent if it.id not in errors]
        world.stage.recorder.note("fork", began=began, room=room, cites=cites, accepted=accepted, is_spooled=is_spooled)
        tips += branch[-1:] * (not errors and not is_spooled)

    def far_change(self, room: str) -> tuple[str, Key | None, Json]:
        dice, mod, bob = self.world.dice, self.far("mod"), self.far("bob")
        message = mod, None, {"msgtype": "m.text", "body": "common far"}
        guest, local = self.far(f"guest{dice.randrange(8)}"), dice.choice(self.world.users[1:]).user
        changes = [
            (mod, JOIN_RULES, {"join_rule": dice.choice(["invite", "public", "public", "public"])}),
            (dice.choice([mod, bob]), member(local), {"membership": dice.choice(["leave", "ban", "invite"])}),
            (guest, member(guest), {"membership": "join"}),
            (dice.choice([mod, bob, guest]), member(guest), {"membership": "leave"}),
            dice.choice([(mod, member(bob), {"membership": "leave"})] + [(bob, member(bob), {"membership": "join"})] * 3),
            (bob, dice.choice([TOPIC, ("org.example", str(dice.randrange(8)))]), {"topic": str(dice.random())}),
        ]
        return message if room in self.world.steady else dice.choice([message, *changes])

    async def visit(self, first: Device, room: str, n: int) -> None:
        """Logs in, stays until standbys have copied the session, logs out, and tries the token on every node."""
        world, urls = self.world, [self.world.stage.url, *self.world.stage.cluster.urls]
        login = (await world.insist("setup", replace(first, token=""), "POST", "/login", first.password_auth())).ok("a login")
        device, send = replace(first, id=login["device_id"], token=login["access_token"]), f"/rooms/{escape(room)}/send/m/{n}"
        since = (await world.get("visit", device, "/sync"))["next_batch"]
        await asyncio.sleep(world.dice.choice([0, 1, 2.5]))
        await asyncio.gather(*(world.call("visit", device, "PUT", f"{send}a{k}", {}, url=it, patience=1) for k, it in enumerate(urls)))
        since = (await world.get("visit", device, f"/sync?since={since}"))["next_batch"]
        parked = asyncio.create_task(world.call("visit", device, "GET", f"/sync?timeout=9000&since={since}&set_presence=offline"))
        await asyncio.sleep(0.05)
        if n % 2:
            await world.insist("logout", device, "POST", "/logout", {}, gone=device.id)
        else:
            await world.insist("logout", first, "DELETE", f"/devices/{device.id}", {"auth": first.password_auth()}, gone=device.id)
        others = [("GET", f"/sync?timeout=0&since={since}"), ("GET", "/account/whoami"), ("POST", SLIDING, {})]
        probes = [(it, probe) for k, it in enumerate(urls) for probe in [("PUT", f"{send}z{k}", {}), world.dice.choice(others)]]
        await asyncio.gather(parked, *(world.call("visit", device, *probe, url=it) for it, probe in probes))

    async def search(self, _: int) -> None:
        world, room = self.world, self.world.dice.choice([*self.world.steady, self.world.private])
        if self.said[room]:
            await self.look_for(world.dice.choice(world.users), room, *self.said[room][world.dice.choice([0, -1])])

    async def look_for(self, device: Device, room: str, target: str, word: str) -> None:
        if self.world.stage.has_features:
            body = {"search_categories": {"room_events": {"search_term": word}}}
            await self.world.call("search", device, "POST", "/search", body, room=room, target=target)

    async def upload(self, n: int) -> None:
        """Two uploads race for one reserved address."""
        world, device = self.world, self.world.dice.choice(self.world.users)
        if world.stage.has_features:
            made = await world.insist("setup", device, "POST", "/_matrix/media/v1/create", {})
            file = made.ok("a reservation")["content_uri"].removeprefix("mxc://")
            fill = partial(world.call, "upload", device, "PUT", f"/_matrix/media/v3/upload/{file}", file=file)
            await asyncio.gather(fill(f"one {n}"), fill(f"another {n}"))
            await world.insist("download", world.users[0], "GET", f"/_matrix/client/v1/media/download/{file}?timeout_ms=10", file=file)

    async def reset_password(self, n: int) -> None:
        """Resets it through a mailed link, and then tries that link, the old password and the old session."""
        world, stage, nobody = self.world, self.world.stage, replace(self.forgetful, token="")
        if not stage.has_features:
            return
        stage.mailed.clear()
        asking = {"client_secret": f"s{n}", "email": f"f{n % 15}@example.org", "send_attempt": 1}
        asked = await world.call("setup", nobody, "POST", "/account/password/email/requestToken", asking)
        await asyncio.sleep(0.5)
        if asked.status != 200 or len(stage.mailed) != 1:
            return
        with suppress(ClientError, TimeoutError):
            link = urlsplit(stage.mailed[0])
            fields = {"link": link.query.removeprefix("link="), "act": "confirm"}
            async with stage.peer.session.post(stage.url + link.path, data=fields) as page:
                await page.read()
        auth = {"type": "m.login.email.identity", "threepid_creds": {"sid": asked.body["sid"], "client_secret": f"s{n}"}}
        old = self.forgetful
        reply = await world.insist(
            "reset", nobody, "POST", "/account/password", {"auth": auth, "new_password": f"{PASSWORD} {n}"}, gone=old.id
        )
        if reply.status == 200:
            await world.call("prying", nobody, "POST", "/account/password", {"auth": auth, "new_password": "a thief's password"})
            await asyncio.gather(*(world.call("visit", old, "GET", "/account/whoami", url=it) for it in stage.cluster.urls))
            login = await world.insist("login", nobody, "POST", "/login", old.password_auth() | {"password": f"{PASSWORD} {n}"})
            if login.status == 200:
                self.forgetful = replace(old, id=login.body["device_id"], token=login.body["access_token"])
                await world.call("visit", self.forgetful, "GET", "/sync")
