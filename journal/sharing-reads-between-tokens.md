# Sharing reads between different tokens

A worker filed each store read under its exact range. After a takeover, or when devices fall behind a hot room, no two
tokens are the same. Each device then cost three reads for each room, and its own rendering of any huge commit.

| Option (all but the last on paper) | Verdict |
|---|---|
| Extend the room's recent commits backwards | A token that is days old would load days of messages |
| Round ranges to a fixed grid | No one size suits both a token of seconds and one of days. This is why we first gave up on rounding |
| Cut each range into aligned powers of two | Everything is shared, but one device makes up to 40 reads |
| **Widen the range to the next power of two, and let each reader cut the reply** | Chosen |

A lone reader reads less than twice the log that it needs, still in one query. Any number of readers need one range for
each doubling. Receipts and key changes had to gain positions for the cut. A commit of 512 deltas or more is a step of its
own, filed by its position, so it is rendered once whichever range brought it.

Ranges must also *end* alike. They end where the room's recent commits begin, which in a hot room moved with every
commit. Commits are now dropped 64 at a time.

## Users who are removed together

A worker dropped a room with its last member, and answers for departed users used no cache. In an encrypted room each of
them read the whole member list, for `device_lists.left`. Filing those reads by the room's newest record would not have
helped, since each token still names another position. A room now outlasts its last follower by 30 s, and departed users
read it like anyone else.

## Senders

A lazy client's senders were filed under the room's last change of state, so each join made every sender be read again.
A member now comes from the recent commit that set it, or else is filed under the position before all of them.

## Counted

`crates/sync/worker/tests/sync/costs.rs` holds these. We have no timing of a takeover from before.

| | Reads of the room |
|---|---|
| 200 different tokens on a cold worker, with a commit of 1,000 joins after them | Under 40, and one rendering |
| 300 local users removed from an encrypted room by one commit | 1 |
| A known sender and a new member speak after a join | 0 |

A huge commit just before a token may be read needlessly, once for each range. A run of many small changes of state is
still rendered once for each place at which a token cuts it.
