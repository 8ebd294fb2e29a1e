# Imports that do not guess

## The problem

Files as people write them made accounts that nobody meant. The heading `login`, the header of a second export in the same file and a
spreadsheet's `Total` each became an account with a live token, and the device `Work laptop` became two. `Ann` became `@ann`, who is in none
of Ann's rooms, and `___` was skipped. The exit was 0 each time. The Synapse guide's query turned suspended and shadow-banned users into
active ones, and `reset-password` revived an erased account. A repeated import gave live tokens to whoever had the admin password.

## Reading the file

| Option | Result |
|---|---|
| Require a header, or whole ids | The only rule under which no heading can become an account. But it refuses the commonest file, a plain list of names, which the docs promise to read |
| Give a bare name no device | A wrong account would have no token, but programs that follow the docs would get none either |
| **Refuse each line that has two readings** | Chosen. The message gives the line's number and the way to say it plainly, which is the whole id |

A line has two readings if it repeats a one-word header, has several headings, is named like a total, or is a rule that does not frame
the header. A name with a capital is refused, which also catches most headings in other languages. The earlier entry thought that this
would "refuse ordinary lists". It does refuse `Ann`, but the file cannot say whether she is new or an old Synapse's `@Ann`, and only one of those mistakes is silent.

What is left: a first line in lower case that is no heading we know, such as `benutzer`, is the same bytes as a user of that name.

## Sanctions

A column `status` takes the words that `accounts list` prints. Halyard has no suspension or shadow ban, so the guide maps both to a lock, which
is stricter and can be taken back. The hash now comes along, so unlocking is enough.

## Tokens

| Option | Result |
|---|---|
| Require a secret of the caller's | Every existing program that lists a device would get 400 |
| **Take one if it is sent, and draw one if not** | Chosen. A first import works as before. Only a repeat needs the secret |

`halyard admin` holds the cluster's secret, with which it could make any session, so that stays its own. The simulator's slices get each
other's tokens by repeating the import, so their secret follows from the admin password.

A token that does not begin as ours do gets a soft logout. A revoked one of ours still gets a hard one, since its device's keys are gone.
