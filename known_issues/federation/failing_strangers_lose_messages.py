"""What we owe a server that fails for a moment reaches it.

Ann writes to devices on 140 servers that we have never heard from, and each fails until all have been tried.
With `--control` there are 100.
"""

import asyncio

from fed import CONTROL, main, network
from promises.client import eventually

SERVERS = tuple(f"s{number}.test" for number in range(100 if CONTROL else 140))


async def case():
    async with network("a.test", others=SERVERS) as net:
        ann, got = await net.user("a.test", "ann"), {"first": set(), "second": set()}

        async def mail(text):
            messages = {f"@bob:{server}": {"PHONE": {"text": text}} for server in SERVERS}
            await ann.must("PUT", f"/sendToDevice/m.test/{text}", {"messages": messages})

        async def take(call):
            for text, servers in got.items():
                servers |= {call.target} if text.encode() in call.body else set()
            return 200

        async def all_were_tried():
            return {call.target for call in net.calls} == set(SERVERS)

        async def all_have_second():
            return got["second"] == set(SERVERS)

        await mail("first")
        if not await eventually(all_were_tried, 60):
            raise RuntimeError("not every server was tried")
        await asyncio.sleep(3)
        net.before.append(take)
        await mail("second")
        if not await eventually(all_have_second, 60):
            raise RuntimeError("not every server got the second message")
        lost = len(SERVERS) - len(got["first"])
        return f"{lost} servers got the second message, and never the first" if lost else None


main(case)
