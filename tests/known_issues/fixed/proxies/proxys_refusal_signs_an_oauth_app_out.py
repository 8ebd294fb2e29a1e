"""matrix-js-sdk signs out if a refresh by OAuth gets a 4xx or an `errcode`. So a proxy's own answers there must have neither.

Both nodes stop. With `--control` only the other endpoints are judged, whose answers need an `errcode`.
"""
# Also: haproxy-oldest
# Also: nginx
# Also: nginx,haproxy
# Also: nginx,haproxy-oldest

import json

from cases import CONTROL, run
from proxy_kit import CLIENT, chained

OF_OAUTH = [("POST", "/_matrix/sign-on/token"), ("GET", "/_matrix/client/v1/auth_metadata")]


async def case() -> str | None:
    async with chained() as chain:
        for server in chain.servers.values():
            server.close()
        for request in [("POST", f"{CLIENT}/refresh"), *OF_OAUTH * (not CONTROL)]:
            # The nodes drop their idle connections one by one.
            while (outcome := await chain.ask(*request))[0] in (0, 502):
                pass
            if outcome[0] != 503 or ("errcode" in json.loads(outcome[1])) == (request in OF_OAUTH):
                return f"{request} gets {outcome}"
    return None


run(case)
