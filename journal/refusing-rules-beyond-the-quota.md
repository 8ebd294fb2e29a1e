# Refusing push rules beyond the quota

Rooms try each account's keywords on every event, so those have a quota. A rule beyond it was stored and pushed, but not counted: a phone rang, and no room was unread.

| Option | Outcome |
|---|---|
| Refuse any set of rules that is beyond the quota | An account from Synapse with 300 keywords could not even delete one |
| Refuse if some rule is ignored that was not before | Deleting a small rule can let a large one in, which pushes others out. That deletion would be refused |
| Refuse if all the rules together ask for more than the quota, and more than before | Chosen |

The check is in the one command through which users edit rules, so enabling a rule or changing its actions meets it too. An import and a room's upgrade do not pass it, since refusing
them would lose a rule that the user has. The price is that a huge pattern is refused even if its owner wants only pushes from it.
