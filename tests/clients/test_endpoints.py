"""The endpoints that the docs list are served, and with `--spec`, answer as its schemas say."""

import email
import json
import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import unquote, urlparse

import pytest
import yaml
from jsonschema import Draft202012Validator
from referencing import Registry
from referencing.jsonschema import DRAFT202012

from servers import HERE, Gateway, eventually
from tour import FEDERATION, Call, Tour

FOR_SERVERS = ("media/download/{mediaId}", "media/thumbnail/{mediaId}", "hierarchy/{roomId}")
FOR_ADMINS = {
    f"{method} /v1/admin/{action}/{{userId}}"
    for method in ("GET", "PUT")
    for action in ("lock", "suspend")
}
JSON_SCHEMA = "content/application~1json/schema"


def documented():
    text = (HERE.parents[1] / "docs/endpoints.md").read_text().split("## Server-server")[0]
    rows = re.findall(r"^\| ([A-Z, ]+) \| (.*?) \|", text, re.MULTILINE)
    return {
        f"{method} {path}"
        for methods, paths in rows
        for method in methods.split(", ")
        for path in re.findall("`(.*?)`", paths)
    }


@cache
def load(uri):
    """A file of the spec, which names itself so that its relative references resolve."""
    contents = yaml.safe_load(Path(unquote(urlparse(uri).path)).read_text())
    return DRAFT202012.create_resource({**contents, "$id": uri})


def unversioned(path: str) -> str:
    return re.sub("^/v[13]/", "/", path.strip())


def operations(spec: Path, *patterns: str) -> dict[str, str]:
    """Where the spec describes each endpoint of these files."""
    files = (file for each in patterns for file in (spec.resolve() / "data/api").glob(each))
    return {
        f"{method.upper()} {unversioned(path)}": f"{uri}#/paths/{path.replace('/', '~1')}/{method}"
        for uri in map(Path.as_uri, files)
        for path, methods in load(uri).contents["paths"].items()
        for method in methods
    }


def misfits(schema: str, value: object) -> Iterator[str]:
    validator = Draft202012Validator({"$ref": schema}, registry=Registry(retrieve=load))
    return (f"{it.json_path}: {it.message[:200]}" for it in validator.iter_errors(value))


def check_parts(call: Call) -> None:
    """The spec gives the form of a file between servers in words, and not as a schema."""
    head = f"Content-Type: {call.headers['Content-Type']}\r\n\r\n"
    whole = email.message_from_bytes(head.encode() + call.response)
    assert (whole.get_content_type(), whole.defects) == ("multipart/mixed", [])
    about, file = whole.get_payload()
    assert (about["Content-Type"], json.loads(about.get_payload())) == ("application/json", {})
    assert file["Content-Type"] and file["Content-Disposition"] and file.get_payload()


def violations(spec, calls):
    usual = operations(spec, "client-server/*.yaml", "server-server/wellknown.yaml")
    for_servers = operations(spec, "server-server/*.yaml")
    for call in calls:
        if FEDERATION in call.endpoint:
            operation = for_servers[call.endpoint.replace(FEDERATION, "")]
        else:
            operation = usual[re.sub(r" /(v1|_matrix|\.well-known)/", " /", call.endpoint)]
        if "Content-Disposition" in call.headers:
            found = Registry(retrieve=load).resolver().lookup(f"{operation}/responses/200/headers")
            missing = [name for name in found.contents if name not in call.headers]
            yield from (f"{call.endpoint}: no {name}" for name in missing)
            continue
        for misfit in misfits(
            f"{operation}/responses/200/{JSON_SCHEMA}", json.loads(call.response)
        ):
            yield f"{call.endpoint} {call.variant}: {misfit}"


def sync_with_a_tombstone(world, owner, room):
    """The tour forks nothing, and a tombstone is an event that we make up."""
    since = owner.call("GET", "/sync")["next_batch"]
    world.remote.ask("join", room=room, user="@mod:remote.test")
    fork = owner.set_power(room, "@mod:remote.test", 100)
    world.home.register("dave").call("POST", f"/join/{room}", {})
    since = owner.call("GET", f"/sync?since={since}")["next_batch"]
    rule = {"type": "m.room.join_rules", "state_key": "", "content": {"join_rule": "invite"}}
    world.remote.ask("send", room=room, sender="@mod:remote.test", parents=[fork], **rule)
    response = world.home.request("GET", f"/v3/sync?since={since}", token=owner.token)
    assert b"org.halyard.deleted" in response
    return Call("GET /sync", "a tombstone", 0, response)


def test_each_documented_endpoint_answers(world, pytestconfig):
    owner = world.home.register("owner")
    room = owner.create_room(encrypted=True)
    calls = [*Tour(owner, room, world.remote).take(), sync_with_a_tombstone(world, owner, room)]
    for_servers = {f"GET {FEDERATION}/{path}" for path in FOR_SERVERS}
    assert {call.endpoint for call in calls} == documented() | for_servers | FOR_ADMINS
    for call in calls:
        if f"{FEDERATION}/media/" in call.endpoint:
            check_parts(call)

    if spec := pytestconfig.option.spec:
        assert sorted(set(violations(spec, calls))) == []
        broken = Call("GET /sync", "", 0, b'{"next_batch": "", "account_data": {"events": [{}]}}')
        assert list(violations(spec, [broken])), "the schemas' references were not followed"


def test_a_gateways_endpoint_is_called(world: SimpleNamespace, pytestconfig: pytest.Config) -> None:
    ann, bob = world.home.register("ann"), world.home.register("bob")
    names = {"app_id": "app", "app_display_name": "App", "device_display_name": "Phone"}
    for key, more in (("full", {}), ("brief", {"format": "event_id_only"})):
        pusher = {
            "kind": "http",
            "pushkey": key,
            "lang": "en",
            "data": {"url": Gateway.URL, **more},
        }
        bob.call("POST", "/pushers/set", names | pusher)
    room, taken = ann.create_room(False, name="Ours", invite=[bob.id]), world.gateway.taken
    eventually("both pushers have sent the invite", lambda: len(taken) == 2)
    assert [each["notification"]["room_id"] for each in taken] == [room, room]

    if spec := pytestconfig.option.spec:
        operation = operations(spec, "push-gateway/*.yaml")["POST /notify"]
        for request in taken:
            assert list(misfits(f"{operation}/requestBody/{JSON_SCHEMA}", request)) == []
