# A folder at a new address

**Problem.** A copy of a stopped node joined the real cluster if its plan kept one of the server's addresses, and a test message reached a real room.
Its folder and its plan were exactly those of a node that has moved.

## What had been tried

| Guess | How it failed |
|---|---|
| A copy whose plan has only new addresses is a rehearsal | A cluster that moved to new machines in turn [stopped](bugs/archive/moving-in-turn-stops-the-server.md) |
| It has moved if most of the old log still answers | [A stopped node's copy joined](bugs/archive/a-stopped-nodes-copy-joins.md) |
| The same, but only if another node has moved before it, or it runs in its old folder | The case above. A move in turn also took two edits of the plan |
| A folder is a snapshot if a node of its name answers at the old address | A snapshot passed for the original whenever the server was down |

No further probe can help, since nothing that the node can see differs between the two cases.

## The rule

Each log and store node notes its address in its folder. At any other it refuses to start until the operator has run `halyard admin new-address move` or `rehearsal`.
The probes that guessed are deleted. Two that prove something stay: a move is refused while the node answers at its old address, and a rehearsal while its plan has one of the server's.

| Choice | Why |
|---|---|
| The node exits, and does not wait | The command can then lock the folder, as `rolled-back` does, and a service manager shows the reason |
| The word is in the folder, and names the address | A key in the node's file would be copied with it, and would then speak for the next copy too |
| A node that has moved counts as its original, even if its files were copied | Otherwise a cluster that was said to have moved would still start as a rehearsal, and need `take-over` as well |
| The copy of a lone node needs no word | It has no cluster to join, its folder shows that it is a copy, and it starts held back. So a trial of `serve` works as before |
| A folder without the note asks the map | Earlier releases wrote none. A store then waits for one log node's answer at its first start, which it needs in any case |
| Such a folder is checked also if the word comes before its first start | At first the word replaced the check, so the copy of a 0.5.0 node joined the server as a "rehearsal". A log node's `standing` has the log's old addresses. A store asks the map, and allows for one that is already a rehearsal's |
| A folder with no replica starts anywhere | It is a new node |

**Cost.** Every move of a node that keeps data takes one more command. A move in turn takes one edit of the plan, and no longer two.

**What stays.** A copy at the very addresses of a server that is down has replaced it, as far as anyone can tell.

## What the note meets

It is the file `address` in the data folder, and holds only nodes' addresses and the operator's word. So forks, readers, removal, credentials and moves from Synapse do not apply.

| It meets | Answer |
|---|---|
| Retries | The word names one address, and lasts until the node has joined. At the address where the folder last ran, the command writes nothing |
| Failures | It is replaced by a rename. A damaged one counts as none, so the map stands in for it. A node that cannot write it warns, and goes on |
| Rehearsals | The word `rehearsal` marks the folder as a copy before the node joins |
| Size | One address for each node of the plan |
| Upgrades | A folder of 0.5.0 has none, and gets one once its node runs at its planned address |
