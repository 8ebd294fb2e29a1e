# CI side by side

Replaced by [one pool for all tests](one-pool-for-all-tests.md).

`.ci/run` took 43 minutes: four builds and over 60 test binaries in turn, and nine fault schedules in one test. Yet the 1,509 Rust tests
need only 57 minutes of CPU between them, and the longest mostly wait.

These runs were on 32 cores that did other work too.

| Tried | Result |
|---|---|
| nextest, one test for each schedule and case, 32 at once | All pass in 395 s. For the last two minutes only two tests ran, one of them 10,000 writes in a row |
| The longest first, with two cores each | **Failed twice.** All schedules of the fault check then start together. It offers load whatever the answers, starved nodes hold elections, and 8 or 9 clusters of 9 did not recover. The load average passed 200, and 500 while the host took up to 45% of the cores |
| **Three schedules at once, with four cores each, and two cores for any test with a server** | Chosen |
| The drivers' build behind the server's | It waited for cargo's lock, and ended 160 s after the server's. It now comes first |

The first failure also showed a real livelock: each repeat of another server's device list update queued one more job.

On an otherwise quiet machine, a run took 603 s with its dependencies built, and 696 s from a clean checkout. In the latter one test failed, because a
store of its new cluster never listened. Only the log's end was printed, and 154 repeats passed, so the cause is unknown. It may be a rare
fault at the start, or a signal that another test sent to a reused process id. That rig now prints the log's start too. [A later hunt](bugs/recovery/a-store-never-listened.md) did not reproduce it.

Merging the end-to-end binaries was not tried. The whole workspace with its tests compiles in 13 minutes of CPU, against 31 for its dependencies.
