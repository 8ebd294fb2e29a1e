# Reading the server as a hostile user and a hostile peer

The simulator and the fault check play well-behaved clients and servers, so they say nothing about bad input. We read
the HTTP, federation, store and sync crates against the spec, together with the `ruma` code that they call. The reading
was done by a model. Each suspicion became a test against a running server, and counted only once that test had failed.
The tests are in `crates/halyard/tests/hostile_input`, apart from the last row's, which is in `tests/accounts`.

Most faults lay where two correct parts met, each assuming that the other had checked.

| Effect | Cause | Fix |
|---|---|---|
| **Any server could forge an invite** from a member, in a version 10 room | A third-party invite needs no signature from its sender's server. With a wrong hash we redacted it, which in version 10 removes `third_party_invite` and leaves an ordinary invite | The redacted form is verified too |
| **Any user could stop a node** by moving a push rule after the last one | `ruma` finds the new place while the rule is in its old one: one too far, and a panic at the end | The rule is taken out first |
| **Any user could stop a node** with the key `$serde_json::private::RawValue` | `serde_json` fails on an object that starts with it. Sent second it parses; we sort keys, store, and parse again under `expect` | Refused from clients, renamed from servers. A second reading found it again as a tag, which comes in the path and is stored as a key |
| One event with that key cost its whole page of history | The page failed to parse | The same renaming |
| **One event 128 levels deep blocked all traffic from its server** | We parsed the transaction to check its signature, and answered 400 to every retry | The bytes are tried as they came first |
| **One redaction blocked a room for good** | `ruma` puts no limit on an event id without a colon. The mark under that id was too long a key, which fails the commit, and each later event fetched the redaction again | No marks for ids over 255 bytes |
| **One malformed parent or auth event blocked a room for good** | The fetcher checks signatures and the room checks format. The room kept asking for an event that the fetcher kept giving it | What the room misses although it was given is dropped, and the gap is bridged |
| **A stranger server could read a room's `shared` history** once the room became world-readable | Entitlement looked at current visibility, and each event's check assumed a member | Only servers in the room are served |
| An outsider could learn who is in, or banned from, a room | Kick and unban checked the target before the sender, with different messages | The sender is checked first |
| A member could make clients redact anyone's event in version 10 | A redaction with its target only in the content had no target for us, so it was shown unchecked, and clients may look there | It is withheld |
| A redaction was acknowledged and not made | The transaction id ignored the event in the path | The target is part of the key |
| A to-device message or an invite could carry JSON too deep for clients | Only PDU content was checked, and redaction keeps some content | Both are dropped |
| A stranger could block all invites to a room | The version that its invite claimed was held against later ones | Only a room that we are in has a known version |
| Receipts and device keys could grow without end | Any thread id or length passed, and signatures were merged without a limit | Threads must exist; both are bounded |
| A login with a very long name got 503 on a cluster | `ruma` does not check the length of an id that it puts together, so the store could not decode it | The id is parsed whole |
| A room could advertise another room's alias | Not checked | `M_BAD_ALIAS` |
| A restricted join failed although another server could have allowed it | We answered 403 where we could not see the allowed room | `M_UNABLE_TO_AUTHORISE_JOIN` |
| Signing a user did not list them in `device_lists.changed` | Only the signer's own keys were announced | See [key changes](key-changes-reach-rooms-through-jobs.md) |

## The reserved key: refuse, drop or rename

Refusing suits a client, who can change the request. A server cannot: it relays its users' events, and repeats a refused
transaction for ever. Dropping only the event would need a parse to find it. Renaming the key in the raw bytes, after
the request's signature is checked, makes that one event fail its content hash, and the spec already says what happens
then: it stays in the graph, redacted. The scan needs no parser, and now also counts nesting, which used to take a parse.

## Wrong guesses

- We expected the reserved key to overflow the stack, since each string under it starts a new parser with a new depth
  count. This `serde_json` refuses such nesting. That refusal was itself the cause of the panic that we then found.
- We expected `event_fields` to panic on paths that overlap, and a reversed range of rows to panic a map. Neither can.

## To-device batches

A transaction with 100 messages for one device was 100 replicated writes in a row. It is now one command for each
recipient. A message to all devices is stored once for each, so only the partition knows a batch's size: it stops after
1 MiB and says how many deliveries it took.

Retries and very large deliveries are in [the accounts' entry](account-retries-and-reads.md).

## A second reading, of every file

The first reading sampled the code. A later one, also by a model, went through the rest. It asked what a caller can make
grow, and what an operator can get wrong without being told. These were found by reading or by following the runbook, and
their tests were written with the fix.

| Effect | Cause | Fix |
|---|---|---|
| **A new member could list a room's earlier members**, where history is for members only | `/members?at=` checked that she may read now, and took any token | A hidden moment is moved forward to her join. Refusing it would break clients, which pass tokens from before a join |
| **A sync node with a mistyped `server_name` served clients under it** | Only a disk's identity held the name, and a sync node has no disk | The name is part of the key between nodes |
| **Draining the last sync node stopped federation**, with the status in order | Slots go only to nodes that are not draining | It is refused |
| The limit on logins by address did not hold over IPv6 | Each address of a /64 had its own allowance | They share one |
| A stranger could make a node hold 500 answers of 16 MiB | A remote profile had the limit of any answer | 256 KiB |
| One `createRoom` could sign 100,000 events into a commit | Only the body's size was limited | 1,000 in each list |
| A plan with `0.0.0.0`, or one node left on loopback, was accepted | Any host and port passed | Both are refused, with the reason |

## Left as it is

- There are no storage quotas for an account.
- Failed logins are paced by account as well as by address, so a stranger can delay a user's login. Pacing by address
  alone would leave an account open to guesses from many addresses.
- Other servers' answers are limited one by one, but not in total. A share of a total for each server would refuse real
  key lists in a large query, and a budget would have to follow an answer until it is parsed, merged and sent on.
