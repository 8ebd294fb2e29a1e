"""A reset that is to sign out all devices either does so or is refused.

With `--control` the password is not changed before the link is used. With `--by-link` the link itself
changes it, and keeps the devices.
"""

# Also: --by-link

import sys

from day import CONTROL, Site, run


def main(site: Site) -> list[str]:
    ann, new = site.user("ann"), "new password 22"
    assert ann.add_address("ann@mail.example")[0] == 200
    _, link = site.ask("password", "ann@mail.example")
    if "--by-link" in sys.argv:
        assert [site.press(link, "password", password=new, keep="on") for _ in range(2)] == [200, 200]
    elif not CONTROL:
        ann.must("POST", "/account/password", {"new_password": new, "logout_devices": False} | ann.auth())
    status = site.press(link, "password", password=new)
    is_in = ann.call("GET", "/account/whoami")[0] == 200
    return ["a spent link says that the password is changed, and signs out nobody"] * (status == 200 and is_in)


run(main)
