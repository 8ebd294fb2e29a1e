"""A partition without a majority holds up only those who need it (Contained).

Ann hangs up on `createRoom`, and the partition that it drew loses its majority. The fault is that the same request then keeps failing,
though another id would do. With `--control` it keeps its majority.
"""

from cases import CONTROL, verdict
from unanswered import unanswered


async def main() -> tuple[bool, str]:
    async with unanswered() as (stage, [ann]):
        await stage.strike(1 if CONTROL else 2)
        status = await ann.insist()
        return status != 200, f"her last try got {status}"


verdict(main)
