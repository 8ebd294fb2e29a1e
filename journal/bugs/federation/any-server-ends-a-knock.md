# Any server that knew a knock's id could end it

Found by a model's review of what peers are trusted with.

## How it showed

A kick that cited our user's knock ended it here, whoever sent it, while its host still had it.

## Cause

From outside a room we cannot tell who may decline a knock.

## Fix

If the sender is not the knock's host, the host is asked first, for up to 5 s. While it stands by the knock, that stays, and the host is asked again 10 s later.
So an honest refusal that overtakes its way to the host shows later, and without its reason.

## Test

`a_third_server_ends_a_knock_only_if_its_host_does_not_stand_by_it`.
