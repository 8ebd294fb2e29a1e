"""A new password that signs devices out also ends an address that an intruder has added.

Ann resets it by mail, and keeps the address that she used. With `--known` she changes the password that she knows.
With `--control` she keeps her devices, and must keep both addresses.
"""

# Also: --known
# Also: --control

import sys

from day import CONTROL, Site, run

OWN, INTRUDERS, NEW = "ann@mail.example", "intruder@mail.example", "her new password"


def main(site: Site) -> list[str]:
    ann = site.user("ann")
    assert [ann.add_address(it)[0] for it in (OWN, INTRUDERS)] == [200, 200]
    if "--known" in sys.argv:
        ann.must("POST", "/account/password", {"new_password": NEW} | ann.auth())
    else:
        assert site.press(site.ask("password", OWN)[1], "password", password=NEW, **{"keep": "on"} if CONTROL else {}) == 200
    status, session = site.call("POST", "/login", {"type": "m.login.password", "user": "ann", "password": NEW})
    assert status == 200, session
    ann.token = session["access_token"]
    kept = [it["address"] for it in ann.must("GET", "/account/3pid")["threepids"]]
    expected = [OWN, INTRUDERS] if CONTROL else [] if "--known" in sys.argv else [OWN]
    return [f"her addresses are {kept}"] * (kept != expected)


run(main)
