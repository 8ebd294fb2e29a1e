# Locking an account

## The problem

An operator could only reset a password. That deletes the devices and their keys, so it cannot be taken back.

## Options

None was timed.

| Option | Verdict |
|---|---|
| Delete the sessions and refuse logins | Clients take `M_UNKNOWN_TOKEN` as a logout, and throw their keys away |
| Read a flag from the store on each request | A store read on the path of every send and poll |
| A field in the account's row | Changes the encoding of stored data |
| A table of its own, and a change in the account's commits | Chosen |

A worker already follows each account's sessions through the log. The lock rides the same way, so it is one boolean beside the
token's check. The fence makes it hold on every worker once the command has returned, and its commit wakes a parked poll.

Listing needed no index: the scan that builds a roster already steps over users, and now resumes after a given one.
