# One hung connection stopped an address's resets

Found by the model-run test of the operator's tools.

## How it showed

A connection to the mail server hung at `MAIL FROM`. Neither that reset nor the user's next was mailed. Release 0.6.0 tried again after 15 s.

## Cause

The ten minutes for the mail's confirmation covered the commands before it too, and an address's requests are handled in turn.

## Fix

Each command before the mail's text gets 25 s, since repeating those does no harm. A confirmation still gets ten minutes, but after 25 s it holds up neither the address's next request nor the node's other mails.

## Cost

We send the three commands ourselves, where the library did. A mail whose confirmation is overdue and then fails is tried again only by the node that has it.

## Test

`reset_mail_is_lost_or_repeated.py --hung`.
