"""PUT /presence overrules a user's devices until one of them next syncs.

With `--control` it goes to the node of the last sync.
"""

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann, bob = site.user("ann"), site.user("bob")
    ann.room(bob)
    bob.see_online(ann)
    bob.presence(3)
    ann.presence(0)
    path, url = f"/presence/{ann.id}/status", site.urls[0 if CONTROL else 1]
    while (status := ann.call("PUT", path, {"presence": "unavailable"}, url=url)[0]) == 503:
        ann.presence(0)
    assert status == 200, status
    # Her own node may be slow to hear of it. The one at which it was set must never take it back.
    for _ in range(6):
        bob.presence(1)
        if bob.call("GET", path, url=url)[1].get("presence") == "online":
            return ["ann set unavailable and has not synced since, but is online"]
    for _ in range(60):
        if bob.must("GET", path)["presence"] != "online":
            return []
        bob.presence(1)
    return ["the node at which ann syncs never hears that she set unavailable"]


run(main, nodes=3)
