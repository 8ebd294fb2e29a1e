# A sign-in that could not be checked answered 200

Found by the fault check's side load, in CI on a busy machine.

## How it showed

As a breach of Durable: one browser saved 15 display names on the account page, and every read gave the account's first name.
Its sign-in had ended within 50 ms of both workers' reports that they were out of touch with the log. The archive and the data folders
held other browsers' names, and none of the five of this one's that we looked for. The record keeps no pages, so the page itself was not seen.
A sign-in while the store is down gives the same symptom every time.

## Cause

No write was lost: none was made. There were two faults.

- If the password could not be checked, the server showed the form again, with "The server cannot answer just now", and with status 200.
  A person reads that. A program cannot tell it from a success.
- The check took that form for the account page. Each name that it sent with it got the sign-in form again, with 200, and the check
  counted that as an acknowledgement.

## Fix

The form comes back with 503, or with 429 after too many attempts. So do those for signing up and for choosing a name. The answer to a provider's
callback keeps its 200, because its code is spent and it must not be repeated. It costs nothing.

The check repeats a 503, as everywhere. It now fails the run if a form comes back with a complaint and 200, or if a rename's page does not
say that the name is saved. The judge is unchanged.

## Test

`fixed/accounts/sign_in_that_could_not_be_checked_answers_200.py`.
