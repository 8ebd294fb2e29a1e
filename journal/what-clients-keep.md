# Answering clients that never forget

Stock clients merge full state into what they hold, cannot delete a key, and in the old dialect let the timeline
override `state`. A worker knows only the token. These choices were made on paper, and the property tests hold each to a
client that behaves that way.

- **The fold keeps a key's last value even if it equals the first.** Dropping changes that cancel out is exact for a
  client that only syncs. But a lazy client may have fetched `/members` in between, and would keep the middle value.
- **A returning room is corrected back to the user's first join**, not to the end of their last stay, which was our first
  plan. A device that sees join, then invite, is never sent the end of that stay: listing the room under `leave` too
  could leave clients with the wrong membership. The same lost stretch is why a returning room is `limited`. The cost is
  one read of the room's deltas since then, at each return.
- **A departed user "still shares" only rooms that the reader was joined to at both tokens.** With the new token alone,
  someone who left one room, and then another before the reader joined it, was never listed in `left`. We saw this
  while writing the property's oracle. A newly joined room lists its members in `changed`, which covers the rest.
- **A user always sees the event that took them out of a room.** By the visibility rules alone, someone who declines an
  invite would not, and some clients move a room only on seeing that event.
- **Unread counts are in every joined room of a response**, changed or not, since a client may take absence for zero.
- **A token names its device.** Clients pass tokens around for paging, and to-device numbers are per user, so another
  device's cursor would otherwise acknowledge messages that were never sent.
