"""A Synapse whose users and admin add and remove things at random."""

import uuid
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import count
from random import Random
from types import MappingProxyType

from old_server import Synapse, arrives, history, join, log_in_again, say, upload, write_to
from rigs.synapse import UNLIMITED
from servers import AFTER_503, PASSWORD, POOL, User, escaped, eventually

ADMIN = "/_synapse/admin/v1"


class Life:
    """A change that Synapse refuses, such as a locked user's, is passed over."""

    # So few, that a change often undoes an earlier one.
    NAMES = ("a", "b", "c", "d")
    SETTINGS = MappingProxyType(
        {
            "background_updates": {"sleep_enabled": False},
            "experimental_features": {
                "msc4293_enabled": True,
                "msc4069_profile_inhibit_propagation": True,
            },
            "rc_login": dict.fromkeys(["address", "account", "failed_attempts"], UNLIMITED),
            "refreshable_access_token_lifetime": "1d",
        }
    )

    def __init__(self, home: Synapse, away: Synapse, chance: Random) -> None:
        self.home, self.chance, self.numbers = home, chance, count()
        self.root, self.far = home.register("root"), away.register("far")
        eventually("it has its indexes", lambda: not home.sql("SELECT 1 FROM background_updates"))
        home.shut_down()
        home.sql("UPDATE users SET admin = 1")
        home.start_again()
        self.users = [home.register(name) for name in self.NAMES]
        self.aliases = [f"#{name}:{home.name}" for name in self.NAMES]
        self.rooms, self.all_rooms, self.said, self.files, self.sessions = [], [], {}, [], []
        self.present, self.purged_stays = set(), set()
        self.shared = self.open_room()
        join(self.far, self.shared, home)
        history(self.far, self.shared)
        self.open_room()

    def ask(self, user: User, method: str, path: str, body: dict | None = None) -> dict:
        """The answer, with its `status`."""
        url = user.server.url + escaped(path if "/_" in path[:2] else f"/_matrix/client/v3{path}")
        headers = {"Authorization": f"Bearer {user.token}"}
        body = None if method == "GET" else body or {}
        answer = POOL.request(method, url, headers=headers, json=body, retries=AFTER_503)
        is_json = "json" in answer.headers["Content-Type"]
        return (answer.json() if is_json else {}) | {"status": answer.status}

    def administer(self, method: str, path: str, body: dict | None = None) -> dict:
        answer = self.ask(self.root, method, path, body)
        assert answer["status"] == 200, (path, answer)
        return answer

    def go_on(self) -> None:
        changes = [name for name in sorted(vars(Life)) if name.startswith("change_")]
        changes = 3 * changes + 6 * ["change_members", "change_messages"]
        changes += ["purge", "purge", "scroll_back", "replace_room", "close_or_reopen_account"]
        self.chance.shuffle(changes)
        for change in changes:
            user, name, room = map(self.chance.choice, [self.users, self.NAMES, self.rooms])
            print(change, user.id, name, room)
            getattr(self, change)(user, name, room)

    @contextmanager
    def lacking_a_file(self) -> Iterator[None]:
        name = upload(self.root).split("/")[-1]
        file = self.home.home / "media/local_content" / name[:2] / name[2:4] / name[4:]
        hidden = file.rename(file.with_suffix(".hidden"))
        yield
        hidden.rename(file)

    def toggle(self, *thing: str) -> bool:
        """Whether it is to be there from now on."""
        self.present ^= {thing}
        return thing in self.present

    def edit_account(self, user: User, **fields: object) -> None:
        self.administer("PUT", f"/_synapse/admin/v2/users/{user.id}", fields)

    def open_room(self) -> str:
        room = self.root.create_room(False)
        visibility = {"history_visibility": self.chance.choice(["shared", "shared", "joined"])}
        self.root.set_state(room, "m.room.history_visibility", visibility)
        self.rooms.append(room)
        self.all_rooms.append(room)
        self.said[room] = [say(self.root, room, "welcome")]
        for user in self.chance.sample(self.users, 3):
            self.ask(user, "POST", f"/rooms/{room}/join")
            self.change_messages(user, "b", room)
        return room

    def replace_room(self, *_: object) -> None:
        self.open_room()
        self.rooms.remove(room := self.chance.choice(self.rooms[1:]))
        self.administer("DELETE", f"{ADMIN}/rooms/{room}", {"block": self.chance.random() < 0.5})

    def purge(self, _: User, name: str, room: str) -> None:
        arrives(self.far, self.shared, say(self.root, self.shared, "keep a copy"))
        if room == self.shared:
            members = self.ask(self.root, "GET", f"/rooms/{room}/members")["chunk"]
            self.purged_stays |= {it["state_key"] for it in members}
        del self.said[room][: self.chance.randrange(len(self.said[room]))]
        body = {"purge_up_to_event_id": self.said[room][0], "delete_local_events": name != "a"}
        purge = self.administer("POST", f"{ADMIN}/purge_history/{room}", body)["purge_id"]
        url = f"{self.home.url}{ADMIN}/purge_history_status/{purge}?access_token={self.root.token}"
        eventually("it is purged", lambda: POOL.request("GET", url).json()["status"] == "complete")

    def scroll_back(self, *_: object) -> None:
        history(self.root, self.shared)

    def close_or_reopen_account(self, _: User, name: str, __: str) -> None:
        user = self.users[-1]
        if self.toggle("closed"):
            self.administer("POST", f"{ADMIN}/deactivate/{user.id}", {"erase": name != "a"})
            rooms = lambda: self.administer("GET", f"{ADMIN}/users/{user.id}/joined_rooms")
            eventually("it has left its rooms", lambda: not rooms()["total"])
        else:
            self.edit_account(user, deactivated=False, locked=False, password=PASSWORD)
            user.token = log_in_again(user)["access_token"]
            if self.chance.random() < 0.5:
                self.chance.shuffle(self.users)
                self.close_or_reopen_account(user, name, "")

    def change_members(self, user: User, name: str, room: str) -> None:
        how = self.chance.choice(["join"] * 5 + ["leave", "kick", "ban", "unban", "invite"])
        body = {"user_id": user.id, "org.matrix.msc4293.redact_events": name == "a"}
        is_own = how in ["join", "leave"]
        self.ask(
            user if is_own else self.root, "POST", f"/rooms/{room}/{how}", {} if is_own else body
        )
        if name == "b":
            self.ask(user, "POST", f"/rooms/{room}/forget")

    def change_messages(self, user: User, name: str, room: str) -> None:
        text = {"msgtype": "m.text", "body": str(next(self.numbers))}
        self.ask(user, "PUT", f"/rooms/{room}/send/m.room.message/{uuid.uuid4()}", text)
        self.said[room].append(say(self.root, room, text["body"]))
        if name == "a":
            event = self.chance.choice(self.said[room])
            self.administer("PUT", f"/rooms/{room}/redact/{event}/{uuid.uuid4()}")

    def change_standing(self, user: User, name: str, _: str) -> None:
        # Synapse would tell the rooms in the background, and so fork them by chance.
        path = f"/profile/{user.id}/displayname?org.matrix.msc4069.propagate=false"
        self.ask(user, "PUT", path, {"displayname": name})
        self.edit_account(user, admin=name == "b", locked=name == "a")
        self.administer("PUT", f"{ADMIN}/suspend/{user.id}", {"suspend": name == "a"})

    def change_links(self, user: User, name: str, _: str) -> None:
        links = [{"auth_provider": "anyone", "external_id": name}] * self.toggle("link", user.id)
        self.ask(self.root, "PUT", f"/_synapse/admin/v2/users/{user.id}", {"external_ids": links})

    def change_sessions(self, user: User, name: str, _: str) -> None:
        login = {"type": "m.login.password", "user": user.id, "password": PASSWORD}
        new = self.ask(
            self.root, "POST", "/login", login | {"device_id": name, "refresh_token": True}
        )
        if new["status"] == 200:
            session = User(self.home, user.id, new["access_token"])
            self.sessions.append((session, new["refresh_token"]))
            if self.chance.random() < 0.5:
                self.ask(self.chance.choice(self.sessions)[0], "POST", "/logout")

    def change_registration_tokens(self, _: User, name: str, __: str) -> None:
        if self.toggle("token", name):
            terms = {"token": name, "uses_allowed": next(self.numbers)}
            self.administer("POST", f"{ADMIN}/registration_tokens/new", terms)
        else:
            self.administer("DELETE", f"{ADMIN}/registration_tokens/{name}")

    def change_aliases(self, _: User, name: str, room: str) -> None:
        method = "PUT" if self.toggle("alias", name) else "DELETE"
        self.ask(self.root, method, f"/directory/room/#{name}:{self.home.name}", {"room_id": room})

    def change_listings_and_blocks(self, _: User, name: str, room: str) -> None:
        listing = {"visibility": "public" if self.toggle("listed", room) else "private"}
        self.administer("PUT", f"/directory/list/room/{room}", listing)
        room = self.chance.choice(self.all_rooms[1:])
        self.administer("PUT", f"{ADMIN}/rooms/{room}/block", {"block": name == "a"})

    def change_pushers(self, user: User, *_: object) -> None:
        names = ["app_id", "app_display_name", "device_display_name", "lang", "pushkey"]
        pusher = dict.fromkeys(names, user.id[1])
        pusher["data"] = {"url": f"{self.home.url}/_matrix/push/v1/notify"}
        kind = "http" if self.toggle("pusher", user.id) else None
        self.ask(user, "POST", "/pushers/set", pusher | {"kind": kind})

    def change_files(self, user: User, *_: object) -> None:
        new = self.ask(user, "POST", "/_matrix/media/v3/upload", {"text": next(self.numbers)})
        self.files += [new["content_uri"].split("/")[-1]] if new["status"] == 200 else []
        for file in self.chance.sample(self.files, min(len(self.files), 2)):
            how = self.chance.choice([f"quarantine/{self.home.name}", "protect", None])
            if how:
                undo = "" if self.toggle(how, file) else "un"
                self.ask(self.root, "POST", f"{ADMIN}/media/{undo}{how}/{file}")
            else:
                self.ask(self.root, "DELETE", f"{ADMIN}/media/{self.home.name}/{file}")

    def change_data(self, user: User, name: str, room: str) -> None:
        own, content = f"/user/{user.id}", {"order": next(self.numbers), "actions": []}
        for path in own, f"{own}/rooms/{room}":
            self.ask(user, "PUT", f"{path}/account_data/org.{name}", content)
        method = "PUT" if self.toggle("tag", user.id) else "DELETE"
        for path in f"{own}/rooms/{self.shared}/tags/a", f"/pushrules/global/room/{self.shared}":
            self.ask(user, method, path, content)

    def change_backups(self, user: User, name: str, room: str) -> None:
        if name == "a":
            self.ask(user, "DELETE", "/room_keys/version/1")
        elif self.ask(user, "GET", "/room_keys/version")["status"] == 404:
            self.ask(
                user,
                "POST",
                "/room_keys/version",
                {"algorithm": "a", "auth_data": {"nth": next(self.numbers)}},
            )
        key = {"first_message_index": 0, "forwarded_count": 0, "is_verified": True}
        method = "DELETE" if name == "b" else "PUT"
        sessions = {"sessions": {name: key | {"session_data": {}}}}
        self.ask(user, method, f"/room_keys/keys/{room}?version=1", sessions)

    def change_keys_and_inboxes(self, user: User, name: str, _: str) -> None:
        device = self.ask(user, "GET", "/account/whoami").get("device_id", "none")
        keys = {f"signed_curve25519:{next(self.numbers)}": {"key": it} for it in "xy"}
        self.ask(user, "POST", "/keys/upload", {"one_time_keys": keys})
        wanted = {user.id: {device: "signed_curve25519"}}
        self.administer("POST", "/keys/claim", {"one_time_keys": wanted})
        write_to(self.root, user, name)
        if name in "ab" and (since := self.ask(user, "GET", "/sync").get("next_batch")):
            self.ask(user, "GET", f"/sync?since={since}")
