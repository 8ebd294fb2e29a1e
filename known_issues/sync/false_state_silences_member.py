"""One server's lie about the state does not silence another's user.

Bob's server withholds a parent, and claims a state that lacks Cat. 300 messages follow, and then one of hers.
With `--control` there are 200.
"""

from common import CONTROL, federated, read, run
from forkcheck.graph import Event


async def case(session):
    async with federated(session) as it:
        cat = f"@cat:{it.third.name}"
        joined = await it.third.join(it.room, cat)
        unseen = it.message(await it.adopt(joined.id), "unseen")
        chain = [it.peer.seal(it.peer._draft([unseen], it.bob, None, {"body": "a lie"}, None), it.tip)]
        it.withhold(unseen)
        for number in range(200 if CONTROL else 300):
            chain.append(it.message(chain[-1], str(number)))
        for start in range(0, len(chain), 50):
            await it.deliver(*chain[start : start + 50])
        hello = it.third.build([Event(chain[-1].id, chain[-1].pdu, joined)], cat, None, {"body": "hello"})
        errors = await it.third.send([hello])
        return None if await read(it.ann, it.room, hello.id) else f"Cat's message is refused: {list(errors.values())}"


run(case)
