# The operator's word after a power cut

Among hundreds of machines one is always dead. After a power cut that store's partitions waited, since only the dead store could show that the other disks had
not returned to snapshots. The one way out was a forced recovery, which resets every client and drops all one-time keys, although nothing was lost.

| Option | Verdict |
|---|---|
| The log grants by itself after a wait | Tried before, and it lost an acknowledged write. A restarted disk looks like its snapshot |
| A setting that says "my disks never go back" | The same loss, on the one day when they do |
| A command that sets a flag in the log's state | It would outlive the restart, and return with a snapshot of the log |
| **A command that the log's leader keeps in memory** | Chosen. It ends with the process, and whenever that node is in doubt again |

The first plan was to change the check of grants and the lending of rosters. That is not enough: if every partition has a copy on the dead store, none has a
leader, and no node's doubt ever ends. All of those wait for the same thing, the audit that the log's leader puts to the stores. So the word acts there, once:
a copy that holds all that the log has ordered counts as a leader that agrees. Doubts, proofs, grants and rosters follow as they do after any restart. Nothing new is stored or replicated.

The command is refused if what can be seen contradicts it. My first check accepted original folders on either side, the log's or the stores', as the judgement of a start does.
A test with the log alone on old copies then passed the command. The word is about the log, so now only the log's own folders vouch for it.

| It meets | Answer |
|---|---|
| Retries | The command sends the word once, and then only watches. If the leader changes first, it says to run it again |
| Failures | One old store of the two does no harm. Two old stores, or a log on copies, are refused. Snapshots of all disks cannot be seen, and then the word is wrong and loses what only the dead store had |
| Upgrades | A leader of 0.5.0 does not know the call, and the command fails. Other nodes see only an ordinary audit |
