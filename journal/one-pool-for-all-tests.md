# One pool for all tests

`.ci/run` took 24 minutes on 32 cores, and refused good work. This replaces [CI side by side](ci-side-by-side.md).

## The problem

Up to eight stages ran together, and nextest and the scripts' runner each took the whole machine for its own. Raft's lease is 350 ms, so
starved nodes held elections. No times were kept, so the first step was to measure each script, on four cores, against release 0.5.0.

| The 444 plays of `tests/known_issues` | |
|---|---|
| Their lengths add up to | About 8,500 s |
| Their CPU time adds up to | 2,072 s, a quarter of a core for each |
| What each was booked | Three cores, so ten ran at once, for 14 minutes or more |
| The longest | 194 s |

So the machine was overbooked while the Rust tests ran, and nearly idle afterwards.

## Options

| Option | Result |
|---|---|
| Separate cores for each stage | Not built. A stage that ends early leaves its cores idle, and the split is wrong on any other machine |
| nextest as one job that books many cores | Not built. It has one fixed number of threads, which cannot grow when the scripts end |
| Admit tests by the machine's measured load | Not built. Builds fill the idle cores on purpose, so the load says nothing |
| Replace the scripts' 1,870 s of sleeps | **A wrong guess at the cause.** A sleeping script now books a quarter of a core, so all of them cost 18 s of the pool. The long ones outlast a timer of the server, or show that nothing happens, and no condition can stand for that |
| **One pool, in which each test books what it used before** | Chosen. All 444 plays ended in 1,027 s on four cores, with 3.6 booked, and none failed for it |

nextest only lists the Rust tests. The pool starts each itself, and requires that the binary reports one test as passed.

## The rules

- A test books 1.25 times its recorded CPU time over its length, at least a quarter of a core, and a whole one for its first 2 s.
- Of n cores the root of n stay unbooked, so two cores run one starting test at a time and 32 book 26.
- The fault check books at least three cores. It offers load whatever the answers, and nine of its clusters at once had not recovered.
- Builds book nothing. After the server's binary they run at the lowest priorities, so they use what sleeping tests leave.
  Linux shares the CPU out by session before it looks at priorities, so a test gets a process group and not a session.
- Each test has its own network and process namespaces. In one failure that was never explained a process had vanished, and a signal
  to a reused id could do that. Ports come from the kernel, so a user without namespaces needs no ranges of ports either.
- Data is in memory, since a sync on a disk that a linker is filling can outlast a lease.

## The first whole run

It shared 32 cores with other builds, at a load average near 100, had no recorded times for most tests, and took 1,570 s. Its CPU time is what counts.

| Part | CPU seconds |
|---|---|
| The server with its dependencies | 6,050 |
| The last release, optimized | 4,486 |
| The test binaries | 3,573 |
| Clippy, the next release and the clients' drivers | 2,733 |
| 2,472 Rust tests | 4,898 |
| 528 other tests | 3,987 |

So two thirds went to compilers, and the last release alone was still compiling when all else had ended. Its own crates are now unoptimized, as the next
release's were. That took 630 s of CPU for 0.4.0. The rest would fill 32 cores for under 12 minutes. Replayed through the pool with that run's lengths,
the Python tests take 243 s and the Rust tests 320 s. If more must go, the compile time of our own crates is the place to look.

## Also found

- The last release was compiled with all its dependencies. With links to this build's, only its own 40 crates are compiled.
- `--all-targets --test upgrade` ignores the `--test`. So two test binaries were compiled only when their stages began, and never linted.
- A script of an open bug was played again after any failure. It now looks again only if it ran to its end and missed its race.
- One of the five launchers did not wait for every node to join. The one that is left does.

## Before a release

`tests/run before_release` plays all 26 ordeals with their time bounds, at eight cores each, and then the timed upgrade, the ignored searches
and sweeps, and the long fuzzing. Only two of its ordeals have been played through it so far, and passed.
