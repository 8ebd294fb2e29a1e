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
    assert ann.call("PUT", f"/presence/{ann.id}/status", {"presence": "unavailable"}, url=site.urls[0 if CONTROL else 1])[0] == 200
    bob.presence(6)
    shown = bob.must("GET", f"/presence/{ann.id}/status")["presence"]
    return [f"6 s after ann set unavailable, with no sync since, she is {shown}"] * (shown != "unavailable")


run(main, nodes=3)
