"""A partition without a majority holds up only those who need it.

All stores of Bob's account are killed. Ann asks for his keys and Cy's in one query, as clients do. She must get Cy's, and be told that the
answer lacks something. With `--control` Bob's account is on another partition.
"""

from cases import CONTROL, run
from outage import staged


async def case() -> str | None:
    async with staged(log=1, sync=1) as stage:
        ann, bob, cy = await stage.user(), await stage.user(doomed=not CONTROL), await stage.user()
        for it in bob, cy:
            await it.must("POST", "/keys/upload", it.identity())
        await stage.strike(3)
        await ann.insist("POST", "/keys/query", {"device_keys": {cy.user: []}})
        for _ in range(3):
            reply = await ann.call("POST", "/keys/query", {"device_keys": {bob.user: [], cy.user: []}})
            if reply.status == 200:
                found = {user: list(devices) for user, devices in reply.body["device_keys"].items()}, list(reply.body["failures"])
                if found == (({bob.user: [bob.id], cy.user: [cy.id]}, []) if CONTROL else ({cy.user: [cy.id]}, [stage.cluster.name])):
                    return None
        return f"the query got {reply}"


run(case)
