# Taking an account back

## The problem

An email address opens its account, and anyone with the password can add one. So a new password did not end a break-in. The server cannot
tell whose an address is, and losing the owner's costs her a way to log in and to reset.

## Options

| Option | Why not |
|---|---|
| Print the addresses, as 0.6.0 did | Three of the four ways to set a password have nowhere to print, and the intruder gets in by default |
| Every new password that signs devices out removes all | The spec's `logout_devices` is true by default, so a routine change would cost everyone their address |
| Keep the address, but send it no link until it is confirmed again | The account would list an address that silently does not work |
| Keep the oldest address | The intruder can remove the owner's first, and many accounts have none |
| Record the device that added each | Imported addresses and those of earlier devices have none, so it would remove most of them anyway |

## What was chosen

The rule follows how the password was set, and is one function, `SetPassword::removes`. An operator's reset removes all. A reset by mail keeps the
address that proved itself. A user who knows the old password loses those of the last 30 days. None of this was measured, and 30 days is a judgement:
an intruder who stays unnoticed for longer keeps an address through that last kind of change, though it is in the user's own list all the while.

A right that is stored must also be shown and be removable at any format, because a restore copies rights into earlier formats.
