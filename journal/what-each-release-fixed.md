# What each release fixed

The changelog keeps only upgrade steps and visible changes. These are the faults that each release fixed, and what the fixes cost, as they were written at the time.

## 0.5.0

### Fixed

[The journal](README.md#bugs) has each fault, and Known issues what is left of some.

- **Clocks.** A wrong clock no longer makes a policy purge messages, or the archive expire, early, and the status says when either waits. A room's upgrade keeps its retention.
- **Old disks.** A restarted log lets no old store outvote an acknowledged write. Rival histories are told apart by their entries. Stores from before a grant can be forced. A log of three outlasts more pairs of failures, if some stores lack the log role.
- **Splits and forcing.** Neither a drain nor forcing loses half a split. After a split, rooms' aliases no longer stop `rooms list`, retention or migrations. Forcing plans everything before it seals the log, ends behind a relay, and goes on without a partition that is stuck for two minutes. The status says when it would be refused.
- **The archive.** Only one cluster acts as the server. The archive survives a move, a full or unmounted folder, a slow link and damaged objects, and shows a return to a snapshot. It is encrypted.
- **Restores.** One keeps the later logouts, passwords and accounts that the archive knows of, unless it is given `--exactly`. The command says what it could not keep. After a forcing, rooms that went back hear again of deactivations, erasures and keywords.
- **Access.** A new password on the account page ends other sessions. A confirmation allows only its own request. Codes work once. A provider makes no accounts unasked while registration is closed. Neither a bridge's token, a replaced secret nor the signing key opens more than it should. A refresh, a removal at a provider, `accounts unlink` and `bridges remove` end what rested on them.
- **Sign-on.** A sign-in that cannot be checked gets 503 or 429, not 200. Two first logins at once no longer call the newcomer's name taken.
- **Quotas.** They count what a request stores, and other servers have one, as does what is fetched for an account. A denied server's messages come through others only without content. Guesses delay no login from where the account is in use. One client behind a proxy cannot take every connection.
- **Late writes.** An abandoned request to the account page, OAuth or the admin API, or a delayed event, never lands over a later write. Delayed events go out in order, and a logout of all devices cancels them. A retried `createRoom` or registration gets what its unanswered try made.
- **Sync.** Sliding ranges start where they say, and invites follow `m.direct` and tags. After the finalize, no number of state keys refuses one. Bundles neither refuse a sync nor swell a page. Typing, receipts, sticky events and sliding lists reach devices that missed them. Sync is `limited` when history comes for a place that a client has paged past. No one-time key slips out just after a loss.
- **The move from Synapse.** Each pass takes back what Synapse has removed, and sessions keep their expiry. The last pass sees a running Synapse. A bridge's name is never left free. Its page tokens skip nothing.
- **Bridges.** One reads only what a member could, hears of every new device and late message, and is not stopped by a large transaction. A forcing repeats no event under a new id. While one is down, its queue keeps only the newest receipts and key counts.
- **Federation.** A payload on which another server fails no longer holds up all others. Servers agree more often after crossed joins, late keys and rejected events. A message gets 403 while every other server denies that we are in the room. Our last user no longer stays joined elsewhere. Clients learn of devices that a Synapse user added during a join that seemed to fail. Content that Synapse cannot store, such as repeated `org.matrix.labels`, gets 400. A message that comes after a reply to it is pushed, and makes sync `limited`. A node whose clock is far from most others' dates events by theirs.
- **A partition without a majority.** It no longer closes healthy partitions or workers, or holds up bridges, reports and changes of keys. Another server's transaction for it is stored, and gets 202. Downloads, new pushers, the lists of servers and of bridges, and users who have since left its rooms do without it.
- **Starved machines.** A replica starts even if each answer of its peers takes over half a second.
- **Removal.** Takedowns, purges and erasure reach copies that they missed, `rooms purge` empties the room's state, and a waiting push is judged again.

### What the fixes cost

At the peak of 100,000 devices on 20 cores, the median latency and CPU are as they were. The p99 [has risen](what-the-fixes-to-0.4.0-cost.md#with-all-but-the-last-fixes), from about 59 to 99 ms.

| Cost | For |
|---|---|
| After the log restarts whole, as in a power cut, a dead store's partitions wait for it or for `force-recovery` | Not losing a write to snapshots |
| If two of three log nodes crash together, writes wait for every partition, and 10 s for one without a leader | The same |
| After the log restarts whole while a partition has no copy up, a worker that starts serves no sync, unless another has that roster | No sync lacking a room, if the log is on snapshots |
| After a start on copied disks with a partition down, nobody syncs until it is back | The same |
| Messages and the archive expire later, by the time that the cluster was down | Not trusting a clock |
| With an archive, a cluster that is restored in place reaches nothing outside for 20 s | Only one server |
| A refresh of a token can wait 2 s for a silent worker, and a request that is under way with the old token gets a soft logout | The old token ending at once |
| If a provider's answer to a refresh is lost, that user must log in again | A removal there ending sessions |
| A server that is over its quota is put off, and its users are not heard meanwhile | No server filling the disks |
| Each leave takes a job, and a user's last on a partition two more commits | Doing without that partition |
| A pusher with a new key takes one more commit, and a change of bridges up to 16 | Doing without a partition that is down |
| `bridges add` of a known bridge goes through all accounts | Ending its logins for users that it loses |
| A user's delayed events for one room go out one at a time | Their order |
| After lost history, earlier delayed events fail unless they are restarted | Not sending a cancelled one |
| A write to a key gets 503 if its worker cannot reach the log within 2 s | No earlier write landing over it |
| An event can reach a bridge one write later, and a second later after a takeover | Each event coming under one id, in order |
| A sliding list may have only 8 ranges that lie apart | Obeying their starts |
| A write of the ignore list sends all receipts and sticky events again | Showing an unignored user's |
| Each request of another server takes one more fence | A denial holding at once |
| Federation stops up to 256 MiB before a disk is full, and a join of a room that is too large for it gets 403 | Room for your own users' writes |
| A move copies a shared room in which a user's whole stay is purged only in its last pass | That user's history |
| Other servers are asked every ten minutes about a new join or invite, and some eight times after our last user has left a room | Agreeing on members |
| A transaction for another server that is retried, or has waited a second, takes a fence and a read | Not sending redacted text |
| `createRoom` and registration call another worker. While the first room's partition has no majority, a retry waits 2 s and makes another, or gets 503 if it names an alias | Not making two rooms |
| A page that passes a hole in history takes one more fence, and the first a commit | Telling devices when it is filled |
| A restore reads the archive at least twice | Keeping later logouts |
| A restore of a moment that the cluster had gone back behind can unmake admins, end devices and close passwords | Letting nobody in where histories disagree |
| A restore of a moment from before a forcing can make each store read every later partition | Stores that amend it alike |
| The edits of a purged message are emptied for good, also those of earlier purges | Its text being gone |

## 0.4.0

### Changed

- A message no longer waits for a round trip to the log, and a busy cluster keeps one schedule. See Performance.
  Logouts wait instead, as do new passwords, locks and deactivations.
- A message's content is stored once. Existing rows stay as they are.
- With one machine dead, the others can restart in turn. A partition that waits holds up only the users who need it. A leader with slow links or a hung disk hands over.
- A pusher sends for up to 16 rooms together.
- Restores and rebuilds resume, and a rebuild gives way to live writes.
- While many devices return, messages wait in order for up to 20 s instead of getting 429.
- A worker that is only slow keeps its polls, and HAProxy does not drop it. After a restart, shards stay at their workers until nine in ten are ready.
- A download asks one partition whether the file is quarantined. To delete files, a bucket's key must be able to delete objects.
- `accounts list` also shows who is suspended, erased or an admin.
- An account may write an eighth of the free space, and then gets 403.
- Of a user's stays in a room, only the first and the last 127 are kept.
- A login with `refresh_token: true` gets a token that expires. A former homeserver's token gets a soft logout, so its client keeps its keys.
- A word that the spec does not list, such as a misspelt `preset`, gets 400. So do a second identical reaction, and a thread that starts at a reply in another.
- The package and the image hold a profile-guided build, which needs `rustup component add llvm-tools` to make.
- The simulator's messages no longer compress, so figures for disks and links are not comparable with earlier ones.
- `tests/run` starts the tests that need more than cargo. `bench/run` draws its plot only with `--plot`. In `fleet`, remote servers' ports start 500 above `--first-port`.

### Fixed

- **A typing notice over 30 s old made answers read the stores, which collapsed a busy server after a minute or two.**
- History is listed in order however it was fetched, with the state of its time. What was missed is fetched in the background, so its redactions act.
- A leave whose history was refused no longer hides part of a user's stay, nor opens earlier messages. Events that 0.3.0 placed so keep their readers.
- When a missing key comes, every event that followed is judged again, as if nothing had waited. A very large batch no longer escapes soft failure.
- What another server sends during a join is kept through crashes and wrong clocks. Nothing owed to one is dropped after seven days, and it hears of every change of keys.
- Unread counts follow each user's push rules, and are exact however much is unread. Pushes carry counts, and all that an invite's should.
- A write that lay unread for 2 s at a worker that hung gets 503. It could land over its user's later write.
- Recovery tells histories apart by a hash of their commits, not by counts or clocks.
- After a restore, rooms ask other servers for their lost events, and devices replace their one-time and fallback keys. After a return to disk snapshots, run `halyard admin rolled-back` first.
- A store whose disk long lacked room for merges could not open its rows.
- Every parameter that an endpoint accepts is obeyed, among them `erase`, `recurse` and sliding sync's `tags`. A `limited` timeline has its bundled relations.
- Tags, direct chats and push rules follow a room's upgrade. The people search finds the members of public rooms.
- An import of accounts takes a `status`, and refuses a line that may be a heading or a total.
- Logins with the right password no longer count against their address's limit.

[The journal](README.md) has the smaller faults.

## 0.3.0

A stored join rule, push rule, device id or to-device message that did harm does none after the upgrade, and state that arrived without its content is fetched again.
These are not repaired:

- A room that was joined without a third server's members needs a leave and a new join.
- Gaps in history that 0.1.0 did not record stay, and what an earlier sender skipped is not sent.
- Threads that a rejoin lost, unread counts of hidden messages, and the missed side of a split stay as they are.
- History behind overlapping joins or a hidden event stays missing, and a side branch that is fetched now can be listed before the room's creation.
- A missed redaction must be repeated. Misordered history, lost invites, a room that a stranger founded again and a level gained by an upgrade stay as they are.

### Security

These faults of 0.2.0 are fixed. Most were not tried on 0.1.0, so assume that it has them too. Known issues
lists what is still open.

A stranger could:

- Stop a sync node with an empty login, in 0.1.0 too.
- Block every login with 30 guesses, behind nginx and HAProxy, where all clients had one address.
- Rename the creator of a version 12 room and evict its members, knowing only its id. A server with a member keeps
  some such powers.
- Hold every connection, or keep a user from logging in by guessing at their password.
- Take over an account, after one flipped bit on a store's disk had dropped its row.
- Register the name of a locked user after a move from Synapse, or one such as `-_-` that the import had skipped, and so get that user's rooms.
  The same went for an account that a forced recovery had lost. A name that has joined a room here can now only be given out by the operator.

A member of a room, also on another server, could:

- Set a join rule that stopped every store of that room, again after each restart.
- Exhaust the stores' memory with a branch of bans or invites, or that of a sync node with pushers with one message.
- End another member's sync for good, with a ban of what is no user id.
- Backdate a join to a time when the room was public, and read its history. Read state that began and ended while history was hidden from its server.
- Make a sync node take 900 MiB with one body, or silence a member with a false state.
- Have a false state taken for ours once an honest server cited its event, or show a user who had rejoined what was said while they were away.
- Gain level 100 by upgrading the room, have an upgrade drop encryption, or displace the creator of a room upgraded to version 12.

A user could:

- Stop every sync node in turn with one push rule, or with a long display name.
- Take a sync node or a store past 2 GiB with to-device messages, or end a Python client's sync for good with one.
- Make key queries fail for their rooms with one device id, or stall others with one upload of signatures.
- Hold the whole budget for bodies, so that others' large requests got 429, or hold up everyone's pushes with slow rules in sixteen accounts.
- Give a new room another room's alias as canonical.

And with no attacker:

- A rejoined room came to a sliding client without its state, so that **matrix-sdk sent plaintext to an encrypted room**.
- An upgrade dropped encryption that a merge had deleted, so that matrix-sdk sent plaintext there too. It also dropped a ban that raced it.
- A joining server could get a room's encryption setting or ACL without content, or lack its encryption and bans for want of a key.
- A user's own decline or ban, and `prev_content`, showed state that history visibility hides. Reply counts told of hidden replies.
- Redacted text went out in a retried push, and to a server that had been down. A push told a banned user the room's later name.
  Locked accounts got pushes.
- One-time keys of a replaced identity, or claimed ones, were given out, also after a restore or a forced recovery onto old disks.
- History that was fetched under a visibility setting whose key was missing was taken for `shared`. Messages that followed such a setting kept an earlier, looser one after the key had come.
- A message that was placed despite a claimed state could be read by members who had joined after it.
- A moderator's redaction that reached us after their demotion erased nothing, although it came before that.
- While a change of state waited for its server's key, the change before it could undo later ones, and reopen a closed room.
- Other servers kept a device that had logged out or that a restore had taken away, and encrypted for it. They missed one that an invitee added while the invite was on its way.
- After a store's clock went back, one message from another server could undo a change of state, and reopen a closed room.
- A notary's old copy extended a signing key past the expiry that its server had published.

### Fixed

The [journal](README.md#bugs) has each fault's cause.

- **Lost history.** Nothing is written on disks that went back, and the newer disks can return one at a time. A node that holds another
  history waits, and the status names it. With five log nodes, a rolled-back node's forgotten acknowledgement no longer counts.
  A worker that follows a log which has been moved or replaced is refused, where it answered without the newer changes.
  One that started under the log's old disks exits when the newer are back, where it refused until it was restarted.
  No read misses the last commits of a log that went back. Store disks that a restore or a forcing gave up are noticed, however many commits they hold.
- **Forcing** checks every group before it seals the log, and sets aside a disk that it gave up if that returns, also one that was restored by a fast clock. Events, to-device
  messages and pushes go out afterwards. It works while a node has a new address, goes on if nodes crash, and can be run again.
  A partition that it left out holds up only its own users.
  It goes on with empty stores although one had joined the lost history.
- **Damaged files** are found by their checksums, and end in a rebuild. So does a deleted journal. A damaged upload is not served, unless
  0.2.0 stored it, and a media folder that hangs or is away no longer stops chat. An empty mount point in its place takes no uploads, and it or a missing bucket gives 503.
- **Repairs finish:** a rebuild that takes long, a drain beside a full disk, a restart on full disks, and a move of log nodes. A node
  whose disk hangs, even in one read, or that cannot open connections, does not lead. With full disks, nodes can be added and drained, and a backup taken.
  A cluster outlives all its relays.
- **Elections** on slow disks take one round, and a node with a slow disk is not handed the lead over and over.
- **The operator's tools.** `status --wait` waits until sync nodes serve. A restore follows an edited plan, and drops the flags that 0.1.0
  saved in it. An import takes or names the lines above a header, and takes a user named `sep=`. Drained sync nodes send and push while no other is up.
  A refused entry of `POST /rooms` keeps no alias. A restore outranks the cluster that was backed up, even by a slow clock.
  A restored node can grow to four log nodes. Imported rooms that differ only in version or `creation_content` get different ids.
- **Signing keys.** A replaced key is always published as expired, and one notary is asked about another. A fraction in a to-device message no longer blocks all that is sent to Synapse.
- **A 200 to another server drops nothing for a passing fault.** Events and state whose keys cannot be had yet, `createRoom`'s remote
  invites and declined invites are stored and tried again. A join or a redaction that waited for its key counts once the key comes,
  and so does a member whom our own join could not check.
  Events whose server could not yet give their history are kept for seven days, and tried again.
- **What we owe another server is never dropped.** What it refuses, fails to take as one of over 128 strangers, or has not taken in seven
  days is set aside and offered again. `payloads_dropped_total` now counts that.
- **Memberships across servers.** Bans, kicks, invites and knocks that race end as on the other servers. A server that joined during
  a split is sent the other side and the keys that changed, and one whose user a merge removes is told.
  A withdrawn knock reaches its room, an invite that came to nothing is withdrawn, and a join whose answer was lost is finished.
  A user who joins during a split gets the other side's state from the host.
  An invite or a knock in a room that we are not in follows that room. A last leave counts although its server then gives no history.
  A server that soft-failed our change of state, or rejoins through us, catches up without a further message.
  A deactivated account leaves rooms that come back later. A user's redaction of their own message takes effect although they were kicked meanwhile.
- **History.** `/messages` reaches behind hidden events, side branches and overlapping joins. A message that crosses a join no longer
  replays the room as new. No honest message is hidden in a branch of over 5,000 tips, or overtaken by a second user's join.
  An event that was passed on without its content gets it back when a whole copy arrives, or when someone pages to it.
  An invite or a leave just before a join that a message crossed is listed.
  A late event is listed after its parents. A member who came back can page to a message that crossed their leave. Backfill asks up to
  100 servers, not eight, and goes on behind the events of a server that is gone. A message that arrives after its sender's leave is shown.
  A redaction that crosses a rejoin is synced.
- **Timelines.** A first one reaches back across hidden events, and `state` is right inside a long commit. A rejoin loses no thread or edit.
- **Unread counts** leave out what the user may not see, follow a late redaction, count every mention, and are cleared by the user's own state events.
  Counts, typing and the ignore list are those of an answer's token.
- **Push** judges an event by its room's size and levels at the time. A notification that always fails is passed over after a day, and a
  quiet room on a dead partition stops no other room's.
- **Receipts and typing.** Receipts for two threads at one event both come, and a sliding client gets all of a new room's. Nobody who has left
  is shown typing, and typing always ends. A receipt that overtakes its sender's join, or ours, waits for it, and one that comes with their leave is shown.
- **Device lists** tell of a member who left and returned in one commit, go on after a merge deletes `m.room.encryption`, and cover remote invitees.
  Synapse learns of a device that was added between one shared room and the next.
- **An oversized to-device message** from another server no longer drops those that came with it.
- **matrix-nio** can list and delete devices.
- **Sliding sync** tells of every leave, kick and ban, whatever the range and the filters, and also after lost history. An invite to a subscribed room has `initial`.
- **Ignored users'** invites take no place in a list and hide no real one, and un-ignoring delivers an open invite.
- **Late writes** no longer land over later ones through a fast clock, a pipelined request, a signature, a stalled change of profile or a gateway's rejection. A new device
  with a deleted one's id no longer has its messages taken for repeats. A to-device retry is recognised however late it comes.
- **A room's upgrade** happens once, closes the old room in the tombstone's commit, and never puts back older power levels.
  One that fails halfway is finished or undone, also if its worker dies. `predecessor` has an `event_id`, which matrix-nio needs.
- **Stalls.** A mass change of members is rendered once for its readers, in any number of commits and under any filter, and they let
  other rooms pass, also those of a worker that has died. A departure, or a remote user's new keys, needs no partition that it does not concern. A dead partition,
  a silent server, a hung gateway, a cut-off relay or one busy account holds up fewer others. A very large redaction commits.
  Key uploads and logouts that wait for a dead partition no longer hold up other users' writes.
  Rooms take turns in transactions to another server, whatever their backlog.
- **A panic** while decoding a request, answering a query, deciding a write or judging a push fails only that, and is counted in
  `halyard_panics_contained_total`.
- **Broken links** no longer hide a new pusher, or let redacted text go to another server. The status names a replica that its leader does not reach.
- **Beside a dead partition**, new rooms avoid it, and our signing key stays published.
- **Lost history** no longer gives a key backup's version out twice.
- Receipts for a thread that began before our join, `DELETE` of a name or an avatar, counts past 100 unread threads, adjacent wildcards in push rules, deleted aliases in the directory and after an import, a malformed ignore
  list, the last use of a registration token, sideways WebP thumbnails, and the list of a large space on another server.

### Changed

What the fixes cost:

- **Speed.** A delivery takes up to 7% more CPU, and up to 2 ms longer at the median. [Performance](figures-before-0.4.0.md#since-020) has the figures.
- **After a whole restart**, writes wait until every partition has agreed with the log, or about 10 s for one that lacks a majority. While a
  partition has no running copy that is up to date, they go on waiting. Reads wait too, for 10 s at most, and `/health` is 503 meanwhile.
- **A single node whose file lists more log nodes** serves only once they have answered. Its disk may be from before they joined, and it took writes on that.
- **A worker or relay exits with 75** if it started under the log's old disks and the newer are back. Have a service manager restart it, as the package's does.
- **Restore on every log and store node before you start any.** Otherwise history may count as lost until you force recovery or restore again.
- **A restore drops all one-time keys.** Devices upload new ones at their next sync, and their fallback keys serve until then.
  So does a forced recovery that finds any disks gone back, which may also push a partition's last messages twice.
- **Other servers get more from us.** If our change of state crosses one that bears on it, and nothing cites it for 10 s, or a room
  with forked state is silent for 30 to 60 s, they get an `org.matrix.dummy_event` in a member's name. An open invite or knock, and a join
  from outside a room, cost about 25 requests in the first seven days.
  A change of keys has them fetch the list, and a restore has them fetch every user's.
- **Waits.** `/messages` may wait 5 s for the authors of hidden or empty events, and 20 s for a slow server's whole page. A rejoin waits up to 10 s
  for the user's leave to be delivered, and a backlog after it 20 s for its history. A transaction with a gap in its middle is several commits.
- **Commits.** A name for one room takes one more commit, and needs the account's partition. Each fetch of a device list by another server is a commit.
- **A sync node creates its media folder only once,** and not if files have been uploaded before. After emptying it on purpose, or restoring without the files, create `files/` in it.
  Files get 503 until then. A node that lacks the folder starts up to 2 s later while a partition is down.
- **Memory.** A worker keeps 8 bytes for each member of each encrypted room that it follows.
- **Disk.** A small row stays for each to-device request and recipient, and to-device messages for a server that is gone stay too.
- **A partition that has lost all its disks** waits for `force-recovery`, where it started empty. A node that is down during forcing may be rebuilt.
- **After a disk failure or a panic**, the next start reads every file. `serve` refuses to start if one is damaged.
- **A sync of the disk that takes over a second** costs a change of leader. So does restarting one of five log nodes while another is down.
- **While all of a group's disks take over 150 ms a sync**, the lead does not return to its preferred node.
- **An account holds at most 256 MiB of account data**, and gets 413 beyond. What it has stays. A deletion of backed-up keys that gets 503 may
  be partly done.
- **History under a visibility setting that cannot be checked** is not fetched until its server's key can be had, as from a notary.
- **A knock** that would undo others' state is held back until a member's event cites it.
- **New versions of key backups** are large numbers, not 1, 2, 3. Use the one that `POST /room_keys/version` returns.
- **A sliding `pos` from lost history** gets a reset, not `M_UNKNOWN_POS`.
- **In state**, events from a time of `joined` or `invited` visibility have no `prev_content`. A new name or avatar lists its user in
  `device_lists.changed`. A page of only hidden events is an empty `chunk` with an `end`.
- **A join through another server** gets 503 for up to 2 minutes while a key for the room's essential state cannot be had. A peer's 5xx to
  a fetch gets its transaction a 503. Our key is published for 7 days, not 2. Bans, encryption and history visibility that a join cannot
  check are in force meanwhile, so its host can make them up.
- **Either of two racing writes** to one key may get 503, if both have waited for over 2 s. So may one with 16 KiB or more pipelined behind it.
- **Refused now:** a canonical alias in `createRoom` other than the room's own, a repeated upgrade to another version or of a room that
  another server has replaced, a one-word title above an import's header or a row that begins with `//`, a thumbnail that needs over 400 MB, an imported room's `created_ts` over an hour ahead, and a
  `/hierarchy` `from` of an earlier release.

## 0.2.0

The upgrade does not repair the past:

- State that a dishonest server changed stays changed, and events that 0.1.0 rejected stay rejected.
- Earlier redactions are not sent again to devices that missed them.
- Earlier thread replies and redactions count as plain messages until read. An earlier thread is listed from its next reply on.
- A server that left a room before the upgrade can read none of it.

### Security

These faults of 0.1.0 are fixed. Wary lists what a dishonest server can still do.

Another server could:

- Replace a room's current state by lying about the state at a gap. That is now only a claim.
- Use such a claim, or our rejoin, to hide messages from our users, or to show them to later joiners or an accomplice.
- Read everything said since its ban, or get back into the room through a gap or by hosting our rejoin.
- Replay old events to have a room's events rejected, to put our users out of it, or to show a banned user its present name.
- Erase an event's content, such as a room's encryption setting or ACL, by passing it on first without it. Its author is now
  asked, so this works only while that server is out of reach.
- Keep an event out of every sync by citing it first.
- Give a local user's message an old history visibility, with 20 backdated branches.
- Redact as a demoted moderator by backdating, or in room version 10 show clients a false target in `content.redacts`.

A user could:

- Kill other members' sync tokens on a cluster, by rewriting a large state event many times.
- Freeze a node with a long filter, or abort it with many large syncs, pages or key queries at once.

And with no attacker:

- `/members` left out a member whom state resolution deleted, so clients went on encrypting to them. It now lists a tombstone.
- A device that slept while its user left and rejoined an encrypted room was not told of devices added meanwhile.
- A redacted state event kept its content, on a device that missed the redaction or after it had entered state across a gap.
- An account that was deactivated while it joined a room could stay joined.
- An import's error could repeat a password hash, and a configuration error a misplaced key.

### Fixed

- **Lost history.** Stores whose disks were all rolled back acknowledged writes that no sync showed, and log nodes with empty
  or old disks logged clients out. The cluster now refuses and says so. A token from after
  a rolled-back disk gets a reset, where it skipped messages.
- **Power loss** just after a flush could lose a file of large rows.
- **Late writes.** A write that its client gave up on, or a repeated rename, no longer lands over that user's later one,
  also across a restore or a forced recovery. Nothing is shown before it is committed, to a client, another server or the
  status page.
- **Half-done requests.** A failed `createRoom` frees its alias, and a lost registration its token's use. `/sendToDevice` and
  `/read_markers` get 503, not 429, if a part may have taken effect. `/keys/claim` returns the keys that it got.
- **Odd events** are judged as Synapse judges them. Rejecting them parted a room's state from
  other servers'. Unstable event types keep their names.
- **Federation.** An invite is not lost when it overtakes a kick, or has an old or no `invite_room_state`. A join announces the
  user's devices. A tip ends once the gap after it is filled. A replayed message is not synced as new. A peer's
  typing and receipts do not wait for its events.
- **Sync** delivers second invites, tags set before a join, signatures on other users, `device_lists.left` after a change of
  keys, and the end of typing across a worker's restart, in any number of rooms. Without `use_state_after`, `state` is that at the timeline's start.
- **Unread counts** follow the spec, through threads, redactions, edits, mutes and ignored users.
- **Stock clients.** Direct chats stay direct in matrix-js-sdk. Hydrogen, Element Web and Quaternion get answers that they expect.
- **Large state, account data and key backups** no longer get 413 on a cluster.
- **Busy neighbours.** Mass bans, returning devices, joins to rooms with hidden history and an account that creates large rooms
  no longer hold up others. A worker that starts while a partition is down serves those who do not need it.
- **Operations.** A cluster whose nodes all got new addresses finds a leader. `admin --dir DIR restore` works on a new
  machine. A retried `admin remove` succeeds. Edits and comments in `plan.toml` are kept.
  Synapse's hashes match passwords that change under NFKC.

### Changed

- **Bodies are pushed to workers** with the feed, in one exchange on each link. A worker fetches
  only one that is over 32 KiB or has not come. No body passes through the log.
- **120 one-core machines carry half of the target's peak, and 240 all of it.** Behind relays each link carries one
  packet each way for each round of the log.
- **A write reads no store first**, also if its user does not sync. A worker reads its shards' sessions and joined rooms ahead,
  and a store lists their keys in up to 64 MiB for each partition. A room's first answer on a worker takes fewer round trips.
- **Up to twelve relays sit at the top**, where there were four, and a fifth of the relays serve the stores. Up to four of those also sit at the top.
- **The log has five members** if there are five log nodes, and otherwise three. The rest are spares. An existing log changes
  by itself. A new cluster waits for all its first stores.
- **Overload gets 429 at once**, by queueing delay and not at 4,096 writes. Typing, receipts, markers,
  reads and imports give way to messages. The 429's delay grows with the excess, to 30 s at most. A large request counts as several against its user's rate.
- **Less CPU** for an idle cluster, for a write in a worker, and for the rows of a large partition. Reads that reach a store's disk
  cost about a fifth more.
- **A busy store of one core needs about 40% less CPU for a commit**, and its writes take about 5 ms longer. A flush no longer pauses it.
  The package and the image are built with link-time optimisation.
- **Sizes.** A timeline or a page of history stops at 4 MiB, and one answer may read 512 MiB, in `serve` too. Our own events may have
  65,408 bytes, down from 65,536. A sync token may have 397 characters.
- `createRoom` with `"visibility": "public"` lists the room in the directory, which anyone may read without a login. Earlier
  rooms stay unlisted.
- A poll with a `timeout` of 10 s or more, and nothing to say, ends at a random time in its last quarter.
- A client that closes its half of the connection before the answer has given up, and its write may be refused.
- `admin status --wait` also waits until each group has three copies, if the configuration lists that many nodes.
- A flag of `serve` or `cluster up` lasts for that run.
- `admin accounts create` and `reset-password` need 8 characters. A path in the configuration may not be empty, or start with `~` or `$`.
