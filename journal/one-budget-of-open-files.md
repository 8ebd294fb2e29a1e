# One budget of open files

## The problem

Only clients' connections were bounded, at the limit less 1,500. The disk's cache of files (900), pushes (640) and the door (812) could pass that
reserve together, and nothing bounded connections to other servers, bridges or buckets. Any error of the disk stops a node, so `EMFILE` in a flush did.

## Options

| Option | Verdict |
|---|---|
| A larger reserve | Any reserve is passed by enough servers. At a limit of a million files, the same load takes memory instead |
| A semaphore around each request | It counts neither idle connections nor those that outlive their request. Hung servers take every permit for up to 90 s |
| A layer around `reqwest`'s connector | Its connection type is sealed, so nothing can be tied to a socket's life |
| One `reqwest` client for each connection | Dropping it only asks a task to close. By our reading of `hyper`, a host that does not read keeps the socket until TCP gives up |
| Refuse any socket whose number is above a mark | Exact for `accept`. Thousands of connects pass the check before the first has its socket, and it is not fair |
| **Own each connection, over `hyper`'s HTTP/1.1 client** | Chosen. One task has the turn and the socket, so both end together |

Only the last was built. Our own client first dropped a password in a listed URL, which `reqwest` had turned into a header. Providers, buckets and previews keep `reqwest`, the first two because they may go through the machine's proxy. They take a turn for each request, as
mail and the directory do, and keep at most 4, 32 and no idle connections.

## Who goes first

A bound alone lets hung servers keep a healthy one from being asked. So requests can be cut off, but only while somebody waits.

- Cutting off whatever is older than 2 s never ends when a thousand healthy servers each take 5 s. So a host is expected to take as long as it last did, and a waiting request
  cuts off only what is twice as old as that.
- That was not enough. A model-run test sent to 1,000 new hung servers a second, and each cut off an honest one that took 3 s, for 46 s in all. Hosts that answered the last time
  now count as another asker's. A server that we have never reached still waits among the hung ones, because all transactions are the sender's and no user's.
- What a host is expected to take is kept for each asker. Otherwise one user could make a host count as slow for all.
- Discovery shared one lookup among all askers. One with a long line of his own would have held up the others, and had his wait remembered as the server's failure. The lookup is now shared by asker.
- A connection counts as four files until its name is resolved, and as two while addresses of both kinds race.

A fixed share would have been 300 at a limit of 20,000, which makes a node with 2,000 destinations shake hands for each transaction. So the outside may borrow half of what clients leave free.

## What it costs

- Requests to other servers, gateways and bridges no longer use HTTP/2. A gateway that offered it now gets a connection for each call under way, as any other did.
- Under a limit of 48,000 files, the disk keeps fewer than 900 open: 450 at 20,000. A miss costs an `open`. That was not timed.
- A full node holds 360 connections at its door, and not 812.
- On a node with 18,300 of its 18,500 clients, the outside has 400 files. Sending to 2,000 servers that take a second each then needs several rounds.

| On a build without optimization, with a limit of 20,000 | Most open files | 0.6.0 |
|---|---|---|
| 12,000 devices, and a user who asks 256 hung servers twice a second | 15,623 | Exits |
| 18,300 devices, and a room key for 2,000 servers | 18,767 | Exits |
