# Mail that stores nothing

A model-run trial with Element Web found that "Forgot password" gave a raw 404, and that a move from Synapse dropped every address.
Email brings three new things: a name that must be unique over all partitions, a credential, and a request with which any stranger
makes the server act.

## An address has two rows

| Option | Why not |
|---|---|
| Only a row on the address's partition | Listing an account's addresses would ask every partition, and a reset could not check its address in the commit that sets the password |
| Claim the address, then list it | Between the two steps a claim looks abandoned. Another account takes it, and both then list it |
| **List it, and let a job claim it** | Chosen |

An address is an account's only while both rows name the same random *listing*. One job looks at both rows and mends one, after an
addition, a removal and a deactivation alike. The listing is there because a removal and a new addition would otherwise let a rival's
swap, which was decided between them, still succeed. It also ends a reset whose address was removed and added again.

## A link is a sealed grant

| Option | Why not |
|---|---|
| A row for each mail, as Synapse has | Strangers would write to the stores, and the time of that write would show who has an account |
| A row for each spent link | Not needed. The grant holds a digest of the password that it replaces, and a new hash has a new salt |
| A link that adds the address by itself, on the account page | Whoever reads a mistyped address would get the account. So the browser that asked must finish, as an app does |

Only a confirmed link is stored, as one of sign-on's decisions. A grant names the log's epoch, since a restore can bring the old
password back. A client whose answer was lost repeats a spent reset. It gets 200 if the stored hash is the very one that it asks for.
That is a guess at the password, and is paced as one. At first any hash of that password would do, so a link claimed a logout that
another change had never made. Now the link holds the salt, and the wish to log out is mixed into that.

## What would show who has an account

| Channel | What closes it |
|---|---|
| `M_THREEPID_NOT_FOUND` and `M_THREEPID_IN_USE` from `requestToken` | Neither is given there. The second comes from `/add`, after the mailbox has been proved |
| The time of the look-up, and of SMTP | A reset is answered first, and sent by a task |
| The limit, if it counted mails | It counts requests |
| A repeated `send_attempt`, if it were noted only once a mail had gone | It is noted at once for a reset. For a confirmation it is noted afterwards, so that a retry after a crash still sends |
| A login by address against an imported bcrypt hash, which takes ten times as long as the dummy | Each refusal waits for 1.5 s |
| The account's allowance of guesses, used up by name and probed by address | An address has its own. That multiplies a guesser's rate by the addresses that they know |

The limit for an address is kept by one worker, so it does not grow with the cluster. A stranger can use it up. With the old API the
mails that they cause would be useless to the owner, since each waits for the stranger's client. So every reset's page also takes a
new password directly.

Timed in turn on a busy machine, a request for a reset took 4.9 ms with and without an account among 100 accounts (100 of each), and
3.8 and 4.0 ms among 30,000 (300 of each). A wrong password took 1,505 ms either way. Only medians and the p90 were compared, and not
what a mail that is being sent does to the time of other requests.

## A move pays for the job

I expected an address to cost a move about what a link does. Single runs of a last pass with 10,000 accounts, on a busy machine whose
first passes took 15, 12 and 9 s for the same work:

| Each account has | Last pass |
|---|---|
| An address and a linked token | 19.7 s |
| Only the token | 4.4 s |
| Neither | 3.2 s |

Each address takes three commits and waits for its job's reads, all while the service is down. That is not mended. The importer knows
that its addresses are unique, so it could bring the account's row in the earlier passes, and write only the holder in the last.

## What it meets

| It meets | What it does |
|---|---|
| Forks, readers | It reads no room |
| Removal | A deactivation deletes the account's rows in its own commit, and the job frees the address. Only the account's row has the text. A confirmed grant lies sealed among the decisions until its shelf is next written |
| Credentials | A new password, a removed address, a lock and a deactivation end a reset in the store, in the commit that would use it. A logout does not. It is in the table |
| Retries | Adding and removing are ordered by the address, and a reset by the password's key |
| Failures | No worker holds a link. Both tables are rights, which a restore copies from the latest history or drops, and a lone row opens nothing. While an address's partition is down, that address fails and its account's name works. An unsent reset dies with its worker |
| Rehearsals | The outlet is asked before the answer, and before each attempt |
| Size | 20 addresses for an account. At most about 4,000 resets wait on a worker, for five minutes |
| Upgrades | Nothing is offered or read before the finalize |
| Moves | A last pass writes addresses as entries, and the next takes them back |

Registration by email and notifications by email were not built.
