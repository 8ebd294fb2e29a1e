# Storing content once

A message with 735 bytes of content took 2,700 in release 0.3.0, and a row for its alert had been added since. The goal was its content
and 500, and 900 for a membership. **Both are missed**: a message takes its content and 780, and a join of a public room 2,080.
[The figures](../docs/storage.md#what-a-write-stores) are counted by a test.

## Which copy stays

| Option | Verdict |
|---|---|
| History reads the content from the graph | On paper. Sync would pay a second read and a parse for each event, and depend on the graph |
| Compress the signed text, with the client's copy as the dictionary | On paper. It fits any shape of event, but leaves hashes as text: about 270 bytes against 115 |
| **The node keeps a binary frame, and reads the rest from history** | Built. It is packed only if the text comes back byte for byte, so an odd event costs space and nothing else |
| The same for state | Not built. A join or a resolution reads state by the thousand, and each would go from one read to six. Clients' copy of state also changes without a redaction. State is packed, with its own content |

A whole node begins with its number, which is never 0, and an old event row with its id, which is never empty. So both new forms live in the
old tables, one lookup finds either, and nothing is migrated. Old rows stay as large as they were.

The trap was reading as of a position. The graph's rows can be taken back and history's cannot, so a reader from before a redaction would have
built the text around the pruned content. The copy that such a reader gets is therefore the node with its own content, and is swept as before.

## Each change by itself

By arithmetic on the rows' layouts, for that message. Only the total was counted.

| | Saves, bytes | Costs |
|---|---|---|
| The node's frame | 1,100 | Building the text once more to compare it. Reading a message's node takes four or five lookups, most of which a leader has cached |
| A transaction by a hash of 16 bytes, and its event in 32 | 90 | One more lookup, for the rows of earlier releases |
| No id in an event's value, and one byte for its commit | 53 | Four allocations |
| A to-device message only in its inbox | Its content, in a row that expires | A lookup when a follower rebuilds the body |

A transaction could name its event by number and save 30 more. It would then depend on a node that a purge may want to delete.

## What is left

A message keeps six rows. Each has the room's id and a stamp, which is 330 of the 780 bytes. Reaching 500 takes a short number for each room
in every key, or one row for the timeline's entry, the alert and the node together. Either changes how owners are told from keys, or how history is scanned.
A join has twenty rows, of which we shrank two. Receipts and markers are as they were. Trimming a receipt's eight versions to those
of the last thousand commits would save 400 bytes a write, and refuse readers who are answered today.

## It did not halve a commit's CPU

With Tern at `--scale 0.014 --steps 2x25`, and three stores on one busy core, the builds took turns. A commit cost 1,584, 1,622 and 1,814 µs
before, and 1,696, 1,645 and 1,675 after: no change that the noise lets us see. So small a share has few commits to an entry.

In a profile of the stores under that load, deciding was 11% of the samples, of which a third was point reads. Flushing and merging were 5%, all
compression 1%, and the disk's thread 18%. Most of the rest was for each entry or packet. So we left the compression and the allocations alone.
