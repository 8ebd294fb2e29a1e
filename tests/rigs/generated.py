"""Fills a stopped Synapse's PostgreSQL database with accounts and rooms.

Hashes, signatures and keys are random, since neither server checks what it already holds.
"""

import base64
import io
import json
from collections import defaultdict
from dataclasses import dataclass
from itertools import count
from random import Random

import psycopg2

ONE_TIME_KEYS = 50
# Synapse writes a whole state after so many changes.
LONGEST_CHAIN = 100
RECEIPTS_A_ROOM = 50


@dataclass
class Size:
    events: int
    rooms: int
    devices: int

    def of_rooms(self) -> list[int]:
        """The nth room has an nth of the first one's events, besides five that each has."""
        weights = [1 / nth for nth in range(1, self.rooms + 1)]
        share = (self.events - 5 * self.rooms) / sum(weights)
        sizes = [5 + int(weight * share) for weight in weights]
        return [sizes[0] + self.events - sum(sizes), *sizes[1:]]


class Generator:
    def __init__(self, database: dict, name: str) -> None:
        self.connection, self.name = psycopg2.connect(**database["args"]), name
        self.connection.autocommit = True
        self.sql, self.random = self.connection.cursor(), Random(1)
        # Without triggers and foreign keys, tables can be filled in any order.
        self.sql.execute("SET session_replication_role = replica")
        self.unwritten, self.numbers = defaultdict(list), count(1_000_000)

    def fill(self, size: Size) -> None:
        users = [self.add_user(f"user{nth}") for nth in range(size.devices // 2)]
        for events in size.of_rooms():
            Room(self, users).fill(events)
        for table, columns in list(self.unwritten):
            self.write(table, columns)
        last = next(self.numbers)
        for sequence in "events_stream_seq", "state_group_id_seq", "receipts_sequence":
            self.sql.execute("SELECT setval(%s, %s)", [sequence, last])
        streams = "WHERE stream_name IN ('events', 'receipts')"
        self.sql.execute(f"UPDATE stream_positions SET stream_id = {last} {streams}")
        self.sql.execute(
            f"UPDATE federation_stream_position SET stream_id = {last} WHERE type = 'events'"
        )
        self.sql.execute("VACUUM ANALYZE")
        self.connection.close()

    def add(self, table: str, **row: object) -> None:
        lines = self.unwritten[table, tuple(row)]
        lines.append("\t".join(map(str, row.values())))
        if len(lines) == 10_000:
            self.write(table, tuple(row))

    def write(self, table: str, columns: tuple[str, ...]) -> None:
        text = "\n".join(self.unwritten.pop((table, columns)))
        self.sql.copy_from(io.StringIO(text), table, columns=columns)

    def noise(self, length: int) -> str:
        return base64.urlsafe_b64encode(self.random.randbytes(length)).decode()[:length]

    def signed(self, signer: str, **fields: object) -> str:
        return json.dumps(fields | {"signatures": {signer: {"ed25519:a": self.noise(86)}}})

    def add_user(self, name: str) -> str:
        user = f"@{name}:{self.name}"
        self.add("users", name=user, creation_ts=1)
        self.add("profiles", user_id=name, full_user_id=user, displayname=name)
        for device in "LAPTOP", "PHONE":
            own = {"user_id": user, "device_id": device}
            self.add("devices", **own)
            self.add("access_tokens", **own, id=next(self.numbers), token=token_of(name, device))
            keys = {f"{kind}:{device}": self.noise(43) for kind in ["curve25519", "ed25519"]}
            self.add(
                "e2e_device_keys_json",
                **own,
                ts_added_ms=1,
                key_json=self.signed(user, **own, keys=keys),
            )
            for nth in range(ONE_TIME_KEYS):
                key = {"algorithm": "signed_curve25519", "key_id": nth, "ts_added_ms": 1}
                self.add(
                    "e2e_one_time_keys_json",
                    **own,
                    **key,
                    key_json=self.signed(user, key=self.noise(43)),
                )
        return user


def token_of(name: str, device: str) -> str:
    return f"syt_{base64.b64encode(name.encode()).decode().rstrip('=')}_{device}_000000"


class Room:
    def __init__(self, out: Generator, users: list[str]) -> None:
        self.out, self.users, self.id = out, users, f"!{out.noise(18)}:{out.name}"
        self.state, self.memberships, self.joined = {}, {}, []
        self.last, self.group, self.depth, self.changes = [], None, 0, 0

    def fill(self, events: int) -> None:
        """About a tenth of all rooms' events are state. Of members who join, a tenth leave."""
        out, random = self.out, self.out.random
        founder = random.choice(self.users)
        self.add(founder, "m.room.create", "", creator=founder, room_version="10")
        self.set_member(founder, "join")
        self.add(founder, "m.room.power_levels", "", users={founder: 100})
        self.add(founder, "m.room.join_rules", "", join_rule="public")
        while self.depth < events:
            luck = random.random()
            if luck < 0.006 and len(self.joined) > 1:
                self.set_member(random.choice(self.joined), "leave")
            elif luck < 0.0625:
                self.set_member(random.choice(self.users), "join")
            else:
                content = {"algorithm": "m.megolm.v1.aes-sha2", "ciphertext": out.noise(400)}
                self.add(random.choice(self.joined), "m.room.encrypted", None, **content)

        here, [tip] = {"room_id": self.id}, self.last
        out.add("rooms", **here, room_version="10", is_public=False)
        out.add("event_forward_extremities", **here, event_id=tip)
        for (kind, key), event in self.state.items():
            row = {**here, "event_id": event, "membership": self.memberships.get(key, r"\N")}
            out.add("current_state_events", **row, type=kind, state_key=key)
            if key:
                out.add("local_current_membership", **row, user_id=key)
        for user in self.joined[:RECEIPTS_A_ROOM]:
            receipt = {
                "receipt_type": "m.read",
                "user_id": user,
                "event_id": tip,
                "data": '{"ts":1}',
            }
            out.add("receipts_linearized", **here, **receipt, stream_id=next(out.numbers))

    def set_member(self, user: str, membership: str) -> None:
        self.add(user, "m.room.member", user, membership=membership)
        if self.memberships.get(user) != membership:
            (self.joined.append if membership == "join" else self.joined.remove)(user)
        self.memberships[user] = membership

    def add(self, sender: str, kind: str, key: str | None, **content: object) -> None:
        out, event, number = self.out, f"${self.out.noise(43)}", next(self.out.numbers)
        self.depth += 1
        cited = [("m.room.create", ""), ("m.room.power_levels", ""), ("m.room.member", sender)]
        cited += [("m.room.join_rules", "")] if content.get("membership") == "join" else []
        fields = {
            "room_id": self.id,
            "type": kind,
            "sender": sender,
            "depth": self.depth,
            "origin_server_ts": number,
        }
        text = out.signed(
            out.name,
            **fields,
            **({} if key is None else {"state_key": key}),
            content=content,
            prev_events=self.last,
            auth_events=[self.state[it] for it in cited if it in self.state],
            hashes={"sha256": out.noise(43)},
        )
        place = {"stream_ordering": number, "topological_ordering": self.depth, "outlier": False}
        out.add(
            "events",
            **fields,
            **place,
            event_id=event,
            processed=True,
            received_ts=number,
            state_key=r"\N" if key is None else key,
        )
        here = {"room_id": self.id, "event_id": event}
        out.add("event_json", **here, json=text, internal_metadata="{}", format_version=3)
        if key is not None:
            self.state[kind, key] = event
            out.add(
                "current_state_delta_stream", **here, stream_id=number, type=kind, state_key=key
            )
            is_whole = self.changes % LONGEST_CHAIN == 0
            out.add("state_groups", **here, id=number)
            if not is_whole:
                out.add("state_group_edges", state_group=number, prev_state_group=self.group)
            for slot in self.state if is_whole else [(kind, key)]:
                held = {"type": slot[0], "state_key": slot[1], "event_id": self.state[slot]}
                out.add("state_groups_state", state_group=number, room_id=self.id, **held)
            self.group, self.changes = number, self.changes + 1
        out.add("event_to_state_groups", event_id=event, state_group=self.group)
        self.last = [event]
