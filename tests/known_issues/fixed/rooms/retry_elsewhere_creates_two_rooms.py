"""A client hangs up on `createRoom`, and tries again at another worker while the first commit is under way. It ends up in one room.

Two of three stores are paused meanwhile, so reads are answered and commits wait.

--cold: the other worker has not served her before.
--control: there is no first try.
"""

# Also: --cold

from ops import run
from overtaking import retry_at

run(lambda: retry_at(1))
