# A reset mail was lost or repeated

Found by the model-run tests of accounts and of outside programs.

## How it showed

A restart of a sync node lost the resets that waited for the mail server, and the app's repeat then sent none. A mail server that took 16 s to confirm a mail got it seven times.

## Cause

The request was only in that node's memory, though another node had noted it as sent. One limit of 15 s covered the whole conversation, so a mail that had been taken counted as failed.

## Fix

The request is sealed, and stored as a job on the partition of its address before it is answered. That takes the same time whether or not the address has an account. The job has one sync node
send the mail, and turns to another only when that one stops answering. A table with a duty of its own would have needed a sweep, for something that lives five minutes.

The 15 s now cover only connecting and logging in. The mail itself gets the ten minutes of RFC 5321, and a hang at `QUIT` is no failure.

## Cost

Two commits for each request. A node that dies just after the mail server has taken a mail has it sent twice. Until the finalize, a request is kept in memory as before.

## Test

`fixed/accounts/reset_mail_is_lost_or_repeated.py`, also with `--killed`.
