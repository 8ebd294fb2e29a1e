# Devices that shared reads deadlocked on the memory budget

Found by the model-run test of standbys.

## How it showed
Five devices of one user came back together, and waited for 60 s. So did other members of their rooms. One user who left large answers unread held up others too.

## Cause
A request took the right to read a fact for everybody, and then waited for memory. Those who had the memory waited for that fact. Rounds of members' reads and each partition's
places for catching up were held in the same way, and a round passed its reader's 429 or 413 on to all.

## Fix
`holding` drops such a right as soon as the work under it must wait for memory. `SharedRead` is built on it: the next request then reads too, and the first value serves all who wait.

| Option | Verdict |
|---|---|
| Reserve before taking the right | A read's size is known only after its first attempt |
| Read outside the budget for everybody | Unbounded, and one user could still begin any number of reads |
| Let others take over after a second | It doubles the heaviest reads when the stores are slowest, and each fact costs a second |
| Give the right up, and read on alone | A crowd that needs one huge fact would queue for memory and each read it |
| **Give it up, and take whichever value comes first** | Chosen |

While memory is short, several requests may begin the same read. Each miss takes one more lock. On four cores, 24 users with 700 rooms each now return within 8 s.

The first version passed the read's future by value through each layer. Every layer doubled it, to 900 KB, and a node without optimization overflowed its stack. They now borrow it.

## Test
`fixed/limits/unread_answers_hold_up_a_shared_read.py`, and the tests in `crates/base/budget/src/sharing.rs`.
