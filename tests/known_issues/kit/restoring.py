"""A second cluster of the same server, and a bridge."""

import json
import shutil
from dataclasses import replace

from ops import Site
from promises.client import Device


def twin_of(real: Site, twin: Site, settings: str) -> None:
    """Gives `twin` the real cluster's name, keys and view of the outside, and one node with addresses of its own."""
    twin.name, twin.peers, twin.settings = real.name, real.peers, settings
    (twin.folder / "config").mkdir(parents=True)
    for key in ("cluster.key", "signing.key"):
        shutil.copy(real.folder / "config" / key, twin.folder / "config" / key)
    twin.add("node-1")
    twin.plan()
    twin.hand_out()


async def new_bridge(site: Site, users: str, url: str | None = None) -> Device:
    names = {"id": "relay", "as_token": "relay-as", "hs_token": "relay-hs", "sender_localpart": "relay"}
    file = site.folder / "relay.yaml"
    file.write_text(json.dumps(names | {"url": url, "namespaces": {"users": [{"regex": users, "exclusive": False}]}}))
    await site.must("bridges", "add", file)
    return Device(site.session, site.urls[0], f"@relay:{site.name}", "", "relay-as")


async def logged_in_by(bridge: Device, name: str) -> Device:
    login = {"type": "m.login.application_service", "identifier": {"type": "m.id.user", "user": name}}
    got = await bridge.must("POST", "/login", login)
    return replace(bridge, user=got["user_id"], id=got["device_id"], token=got["access_token"])
