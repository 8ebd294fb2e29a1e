"""Calls every client endpoint that Halyard serves, successfully, and records each response.

It also asks for files and spaces as another homeserver.
An endpoint is named as in the spec. The tour leaves its account and room as it can take them again.
"""

import json
import re
import time
import uuid
from collections.abc import Mapping
from dataclasses import dataclass, field

from servers import HERE, PASSWORD, Gateway, escaped

LAZY = {"lazy_load_members": True}
LAZY_SYNC = json.dumps({"room": {"state": LAZY}})
FEDERATION = "/_matrix/federation/v1"
OLM = "signed_curve25519"


@dataclass
class Call:
    endpoint: str
    variant: str
    ms: float
    response: bytes
    headers: Mapping[str, str] = field(default_factory=dict)


class Tour:
    """`owner` made `room`, which is public and encrypted. `remote` signs for `remote.test`."""

    def __init__(self, owner, room, remote):
        self.owner, self.server, self.remote, self.calls = owner, owner.server, remote, []
        self.unique = uuid.uuid4().hex[:8]
        self.ids = {"userId": owner.id, "roomId": room, "roomIdOrAlias": room}

    def call(self, endpoint, body=None, query="", token=None, variant="", **ids):
        method, template = endpoint.split()
        ids = {**self.ids, "txnId": uuid.uuid4().hex, **ids}
        path = template if re.match("/v1/|/versions", template) else f"/v3{template}"
        path = (
            template
            if re.match(r"/_matrix/|/\.well-known/", template)
            else f"/_matrix/client{path}"
        )
        path = path.format(**ids) + (query and f"?{query}")
        if body is None and method in ("POST", "PUT"):
            body = {}
        authorization = f"Bearer {token or self.owner.token}"
        if path.startswith(FEDERATION):
            authorization = self.remote.ask("authorize", server="remote.test", path=escaped(path))
        started = time.perf_counter()
        response = self.server.exchange(method, path, body, authorization)
        ms = (time.perf_counter() - started) * 1000
        self.calls.append(Call(endpoint, variant, ms, response.data, response.headers))
        return response.data if "Content-Disposition" in response.headers else response.json()

    def sync(self, variant, query, token=None):
        return self.call("GET /sync", query=query, token=token, variant=variant)["next_batch"]

    def take(self):
        self.ids["deviceId"] = self.call("GET /account/whoami")["device_id"]
        start = self.sync("initial, lazy", f"filter={LAZY_SYNC}")
        for part in (self.basics, self.sessions, self.private_data, self.push_rules, self.backup):
            part()
        for part in (self.keys, self.timeline, self.state, self.membership, self.profile):
            part()
        self.media()
        self.finding()
        self.pushers()
        self.calling()
        self.moderation()
        for dialect in ("", "use_state_after", "org.matrix.msc4222.use_state_after"):
            query = f"since={start}&filter={LAZY_SYNC}" + (dialect and f"&{dialect}=true")
            end = self.sync(f"after this tour {dialect}".strip(), query)
        self.call("GET /keys/changes", query=f"from={start}&to={end}")
        end = self.sync("nothing new", f"since={end}&filter={LAZY_SYNC}")
        self.say("one more")
        self.sync("one message", f"since={end}&filter={LAZY_SYNC}")
        return self.calls

    def say(self, text, **more):
        content = {"msgtype": "m.text", "body": text, **more}
        endpoint = "PUT /rooms/{roomId}/send/{eventType}/{txnId}"
        return self.call(endpoint, content, eventType="m.room.message")["event_id"]

    def register(self, name):
        body = {"username": f"{name}.{self.unique}", "password": PASSWORD}
        answer = self.call("POST /register", {**body, "auth": {"type": "m.login.dummy"}})
        return answer["user_id"], answer["access_token"]

    def basics(self):
        for name in ("versions", "capabilities", "login", "joined_rooms"):
            self.call(f"GET /{name}")
        self.call("GET /account/3pid")
        for action in "delete", "unbind":
            self.call(f"POST /account/3pid/{action}", {"medium": "email", "address": "a@b.test"})
        self.call("GET /admin/whois/{userId}")
        self.call("GET /register/available", query="username=nobody")
        self.call("GET /v1/register/m.login.registration_token/validity", query="token=none")
        self.call("PUT /presence/{userId}/status", {"presence": "online"})
        self.call("GET /presence/{userId}/status")

    def sessions(self):
        def password(user):
            identifier = {"type": "m.id.user", "user": user}
            return {"type": "m.login.password", "identifier": identifier, "password": PASSWORD}

        auth = password(self.owner.id)
        first, second, third = (self.call("POST /login", auth) for _ in range(3))
        brief = self.call("POST /login", auth | {"refresh_token": True})
        self.call("POST /refresh", {"refresh_token": brief["refresh_token"]})
        self.call("PUT /devices/{deviceId}", {"display_name": "Old"}, deviceId=first["device_id"])
        self.call("GET /devices/{deviceId}")
        self.call("GET /devices")
        self.call("DELETE /devices/{deviceId}", {"auth": auth}, deviceId=first["device_id"])
        self.call("POST /delete_devices", {"devices": [second["device_id"]], "auth": auth})
        self.call("POST /logout", token=third["access_token"])
        self.call("POST /account/password", {"new_password": PASSWORD, "auth": auth})
        self.call("POST /logout/all", token=self.register("brief")[1])
        user, token = self.register("gone")
        self.call("POST /account/deactivate", {"auth": password(user)}, token=token)

    def calling(self) -> None:
        self.call("POST /user/{userId}/openid/request_token")
        self.call("GET /v1/rtc/transports")
        schedule = "PUT /rooms/{roomId}/delayed_event/{eventType}/{txnId}"
        for end in ("cancel", "send"):
            body = {"delay_ms": 3_600_000, "content": {}}
            self.ids["delayId"] = self.call(schedule, body, eventType="org.test")["delay_id"]
            for action in ("restart", end):
                self.call("POST /v1/delayed_events/{delayId}/" + action)
            self.call("GET /v1/delayed_events/{delayId}")

    def moderation(self) -> None:
        (admin, token), (user, _) = self.register("admin"), self.register("reported")
        reason = {"reason": "rude"}
        self.call("POST /rooms/{roomId}/report/{eventId}", reason, eventId=self.say("rude"))
        self.call("POST /rooms/{roomId}/report", reason)
        self.call("POST /users/{userId}/report", reason, userId=user)
        self.server.admin("accounts", "make-admin", admin)
        self.call("GET /capabilities", token=token, variant="an admin's")
        for action, flag in ("lock", "locked"), ("suspend", "suspended"):
            path = f"/v1/admin/{action}/{{userId}}"
            self.call(f"PUT {path}", {flag: True}, token=token, userId=user)
            assert self.call(f"GET {path}", token=token, userId=user) == {flag: True}

    def media(self) -> None:
        for path in ("/v1/media/config", "/_matrix/media/v3/config"):
            self.call(f"GET {path}")
        for name in ("client", "server"):
            self.call(f"GET /.well-known/matrix/{name}")
        picture = (HERE.parents[1] / "docs/hydrogen.png").read_bytes()
        address = self.call("POST /_matrix/media/v3/upload", picture)["content_uri"]
        self.ids["serverName"], self.ids["mediaId"] = address.removeprefix("mxc://").split("/")
        reserved = self.call("POST /_matrix/media/v1/create")["content_uri"].rpartition("/")[2]
        self.call("PUT /_matrix/media/v3/upload/{serverName}/{mediaId}", picture, mediaId=reserved)
        download = "GET /v1/media/download/{serverName}/{mediaId}"
        assert self.call(download) == self.call(download + "/{fileName}", fileName="a") == picture
        for variant in ("made", "stored"):
            thumbnail = "GET /v1/media/thumbnail/{serverName}/{mediaId}"
            small = self.call(thumbnail, query="width=320&height=240", variant=variant)
        assert picture in self.call(f"GET {FEDERATION}/media/download/{{mediaId}}")
        thumbnail = f"GET {FEDERATION}/media/thumbnail/{{mediaId}}"
        assert small in self.call(thumbnail, query="width=320&height=240", variant="stored")
        self.call(thumbnail, query="width=96&height=96&method=crop", variant="made")

    def pushers(self) -> None:
        self.call("GET /notifications")
        self.call("GET /notifications", query="only=highlight", variant="highlights")
        """On an account in no room, so that nothing is ever pushed."""
        token = self.register("pushed")[1]
        ids = {"app_id": "app", "pushkey": self.unique}
        names = {"app_display_name": "App", "device_display_name": "Phone", "lang": "en"}
        data = {"url": Gateway.URL}
        self.call("POST /pushers/set", {**ids, **names, "kind": "http", "data": data}, token=token)
        self.call("GET /pushers", token=token)
        self.call("POST /pushers/set", {**ids, "kind": None}, token=token, variant="a deletion")

    def finding(self) -> None:
        self.call("GET /v1/rooms/{roomId}/threads")
        self.call("GET /v1/rooms/{roomId}/timestamp_to_event", query="ts=0&dir=f")
        self.call("GET /v1/mutual_rooms", query="user_id=@somebody:a.test")
        around = {"before_limit": 1, "after_limit": 1, "include_profile": True}
        criteria = {"search_term": "hello", "order_by": "recent", "event_context": around}
        self.call("POST /search", {"search_categories": {"room_events": criteria}})
        self.call("POST /user_directory/search", {"search_term": "owner"})
        self.call("PUT /directory/list/room/{roomId}", {"visibility": "public"})
        self.call("GET /directory/list/room/{roomId}")
        self.call("GET /publicRooms")
        self.call("POST /publicRooms", {"filter": {"generic_search_term": self.unique}})
        self.call("GET /v1/room_summary/{roomIdOrAlias}")
        link = {"via": [self.server.name]}
        child = {"type": "m.space.child", "state_key": self.ids["roomId"], "content": link}
        space = self.owner.create_room(
            False, creation_content={"type": "m.space"}, initial_state=[child]
        )
        self.call("GET /v1/rooms/{roomId}/hierarchy", roomId=space)
        self.call(f"GET {FEDERATION}/hierarchy/{{roomId}}", roomId=space)
        new = self.call("POST /rooms/{roomId}/upgrade", {"new_version": "12"}, roomId=space)
        for room in (space, new["replacement_room"]):
            self.owner.call("POST", f"/rooms/{room}/leave", {})

    def private_data(self):
        for scope in ("", "/rooms/{roomId}"):
            path = f"/user/{{userId}}{scope}/account_data/{{type}}"
            self.call(f"PUT {path}", {"tour": self.unique}, type="org.test")
            self.call(f"GET {path}", type="org.test")
        self.call("PUT /user/{userId}/rooms/{roomId}/tags/{tag}", {"order": 0.5}, tag="u.work")
        self.call("GET /user/{userId}/rooms/{roomId}/tags")
        self.call("DELETE /user/{userId}/rooms/{roomId}/tags/{tag}", tag="u.work")
        stored = self.call("POST /user/{userId}/filter", {"room": {"timeline": {"limit": 1}}})
        self.call("GET /user/{userId}/filter/{filterId}", filterId=stored["filter_id"])

    def push_rules(self):
        self.ids.update(kind="override", ruleId="tour")
        rule = "/pushrules/global/{kind}/{ruleId}"
        self.call(f"PUT {rule}", {"actions": ["notify"], "conditions": []})
        for part, value in (("enabled", False), ("actions", [])):
            self.call(f"PUT {rule}/{part}", {part: value})
            self.call(f"GET {rule}/{part}")
        for path in (rule, "/pushrules/", "/pushrules/global/"):
            self.call(f"GET {path}")
        self.call(f"DELETE {rule}")

    def backup(self):
        about = {"algorithm": "m.megolm_backup.v1.curve25519-aes-sha2", "auth_data": {}}
        version = self.call("POST /room_keys/version", about)["version"]
        self.ids.update(version=version, sessionId="session")
        self.call("PUT /room_keys/version/{version}", about)
        self.call("GET /room_keys/version/{version}")
        self.call("GET /room_keys/version")
        key = {
            "first_message_index": 0,
            "forwarded_count": 0,
            "is_verified": True,
            "session_data": {},
        }
        room = {"sessions": {"session": key}}
        scopes = {"": {"rooms": {self.ids["roomId"]: room}}, "/{roomId}": room}
        for scope, body in {**scopes, "/{roomId}/{sessionId}": key}.items():
            for method, sent in (("PUT", body), ("GET", None), ("DELETE", None)):
                self.call(f"{method} /room_keys/keys{scope}", sent, f"version={version}")
        self.call("DELETE /room_keys/version/{version}")

    def keys(self):
        user, device = self.owner.id, self.ids["deviceId"]
        identity = {"user_id": user, "device_id": device, "algorithms": [], "signatures": {}}
        identity["keys"] = {f"ed25519:{device}": self.unique}
        self.call("POST /keys/upload", {"device_keys": identity}, variant="a new identity")
        one_time = {f"{OLM}:{name}": {"key": name, "signatures": {}} for name in "ab"}
        self.call("POST /keys/upload", {"one_time_keys": one_time}, variant="one-time keys")
        master = {"user_id": user, "usage": ["master"], "keys": {"ed25519:master": "master"}}
        self.call("POST /keys/device_signing/upload", {"master_key": master})
        self.call("POST /keys/signatures/upload", {user: {device: identity}})
        self.call("POST /keys/query", {"device_keys": {user: []}})
        self.call("POST /keys/claim", {"one_time_keys": {user: {device: OLM}}})
        messages = {"messages": {user: {"*": {"tour": self.unique}}}}
        self.call("PUT /sendToDevice/{eventType}/{txnId}", messages, eventType="org.test")

    def timeline(self):
        first = self.ids["eventId"] = self.say("hello")
        self.say("a reply", **{"m.relates_to": {"rel_type": "m.thread", "event_id": first}})
        self.call("PUT /rooms/{roomId}/redact/{eventId}/{txnId}", eventId=self.say("a mistake"))
        self.call("PUT /rooms/{roomId}/typing/{userId}", {"typing": True, "timeout": 30_000})
        self.call("POST /rooms/{roomId}/receipt/{receiptType}/{eventId}", receiptType="m.read")
        self.call("POST /rooms/{roomId}/read_markers", {"m.fully_read": first})
        self.call("GET /rooms/{roomId}/event/{eventId}")
        lazily = f"filter={json.dumps(LAZY)}"
        self.call("GET /rooms/{roomId}/messages", query=f"dir=b&{lazily}")
        self.call("GET /rooms/{roomId}/context/{eventId}", query=lazily)
        for narrowing in ("", "/{relType}", "/{relType}/{eventType}"):
            endpoint = "GET /v1/rooms/{roomId}/relations/{eventId}" + narrowing
            self.call(endpoint, relType="m.thread", eventType="m.room.message")

    def state(self):
        topic = {"eventType": "m.room.topic", "stateKey": ""}
        one_key = "/rooms/{roomId}/state/{eventType}/{stateKey}"
        self.call(f"PUT {one_key}", {"topic": self.unique}, **topic)
        self.call(f"GET {one_key}", **topic)
        self.ids["roomAlias"] = f"#{self.unique}:{self.server.name}"
        self.call("PUT /directory/room/{roomAlias}", {"room_id": self.ids["roomId"]})
        for part in ("state", "members", "joined_members", "aliases"):
            self.call(f"GET /rooms/{{roomId}}/{part}")
        self.call("GET /directory/room/{roomAlias}")
        self.call("DELETE /directory/room/{roomAlias}")

    def membership(self):
        guest, token = self.register("guest")
        target = {"user_id": guest}
        leaving = json.dumps({"room": {"include_leave": True, "state": LAZY}})

        def guest_syncs(variant, since):
            return self.sync(variant, f"since={since}&filter={leaving}", token)

        since = self.sync("initial, no rooms", "", token)
        self.call("POST /rooms/{roomId}/invite", target)
        since = guest_syncs("an invite", since)
        self.call("POST /rooms/{roomId}/join", token=token)
        since = guest_syncs("a join, lazy", since)
        self.sync("initial, one room, all members", "use_state_after=true", token)
        for action in ("kick", "ban", "unban"):
            self.call(f"POST /rooms/{{roomId}}/{action}", target)
        since = guest_syncs("a leave", since)
        self.call("POST /join/{roomIdOrAlias}", token=token)
        self.call("POST /rooms/{roomId}/leave", token=token)
        self.call("POST /rooms/{roomId}/forget", token=token)

        rule = {"type": "m.room.join_rules", "content": {"join_rule": "knock"}}
        private = self.call("POST /createRoom", {"initial_state": [rule]})["room_id"]
        self.call("POST /knock/{roomIdOrAlias}", token=token, roomIdOrAlias=private)
        guest_syncs("a knock", since)
        self.owner.call("POST", f"/rooms/{private}/leave", {})

    def profile(self):
        """On a new account: the owner's change would go on reaching rooms during later calls."""
        user, token = self.register("named")
        for key, value in (("displayname", "Named"), ("avatar_url", "mxc://a.test/b")):
            ids = {"userId": user, "keyName": key}
            self.call("PUT /profile/{userId}/{keyName}", {key: value}, token=token, **ids)
            self.call("GET /profile/{userId}/{keyName}", **ids)
        self.call("GET /profile/{userId}", userId=user)
        self.call("DELETE /profile/{userId}/{keyName}", token=token, **ids)
