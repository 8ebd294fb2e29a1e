"""A status message has at most 1,024 bytes.

With `--control` it is short.
"""

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann, bob = site.user("ann"), site.user("bob")
    ann.room(bob)
    ann.call("PUT", f"/user/{ann.id}/account_data/org.halyard.presence", {"status_msg": "x" * (10 if CONTROL else 60000)})
    size = len(bob.must("GET", f"/presence/{ann.id}/status").get("status_msg", ""))
    return [f"bob gets a status message of {size} bytes"] * (size > 1024)


run(main)
