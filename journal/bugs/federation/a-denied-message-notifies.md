# A denied server's emptied message still notifies

Known since [such messages are emptied](a-denial-rested-on-clocks.md#through-other-servers), and then shown by a script.

## How it showed

A message that came through a third server had no content, and counted as unread.

## Cause

It kept its type, which is all that the default rule asks for.

## Fix

Such a message is now [stored whole and hidden](../../hiding-shut-out-messages.md).

## Test

`tests/known_issues/fixed/federation/denied_message_notifies.py`.
