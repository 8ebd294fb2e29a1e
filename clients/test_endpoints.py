"""The endpoints that the docs list are served, and with `--spec`, answer as its schemas say."""

import json
import re
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlparse

import yaml
from jsonschema import Draft202012Validator
from referencing import Registry
from referencing.jsonschema import DRAFT202012

from servers import HERE
from tour import Call, Tour


def documented():
    text = (HERE.parent / "docs/endpoints.md").read_text().split("## Server-server")[0]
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


def violations(spec, calls):
    apis = spec.resolve() / "data/api"
    files = [*apis.glob("client-server/*.yaml"), apis / "server-server/wellknown.yaml"]
    operations = {
        f"{method.upper()} {path.strip()}": f"{uri}#/paths/{path.replace('/', '~1')}/{method}"
        for uri in map(Path.as_uri, files)
        for path, methods in load(uri).contents["paths"].items()
        for method in methods
    }
    for call in calls:
        operation = operations[re.sub(r" /(v1|_matrix|\.well-known)/", " /", call.endpoint)]
        if "Content-Disposition" in call.headers:
            found = Registry(retrieve=load).resolver().lookup(f"{operation}/responses/200/headers")
            missing = [name for name in found.contents if name not in call.headers]
            yield from (f"{call.endpoint}: no {name}" for name in missing)
            continue
        schema = {"$ref": f"{operation}/responses/200/content/application~1json/schema"}
        validator = Draft202012Validator(schema, registry=Registry(retrieve=load))
        for error in validator.iter_errors(json.loads(call.response)):
            yield f"{call.endpoint} {call.variant}: {error.json_path}: {error.message[:200]}"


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
    calls = [*Tour(owner, room).take(), sync_with_a_tombstone(world, owner, room)]
    assert {call.endpoint for call in calls} == documented()

    if spec := pytestconfig.option.spec:
        assert sorted(set(violations(spec, calls))) == []
        broken = Call("GET /sync", "", 0, b'{"next_batch": "", "account_data": {"events": [{}]}}')
        assert list(violations(spec, [broken])), "the schemas' references were not followed"
