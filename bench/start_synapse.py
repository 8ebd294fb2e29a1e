"""Starts Synapse with two limits lifted that its settings do not reach.

In production a proxy stands in front of it. Without one, thousands of devices overflow its queue
of 50 waiting connections, and it closes theirs while they wait for the run to begin.
"""

import socket

from synapse.app import _base, homeserver
from twisted.web.http import HTTPChannel

if __name__ == "__main__":
    reactor, _ = _base.listen_tcp.__defaults__
    _base.listen_tcp.__defaults__ = (reactor, socket.SOMAXCONN)
    HTTPChannel.setTimeout = lambda _channel, _seconds: None
    homeserver.main()
