# A request that was under way outlived its right

Found by the model-run tests of accounts and of recorded requests.

## How it showed

A download that waited for a reserved address got the file after its quarantine, or after the reader's lock or logout. An upload, a dehydrated device or a
delayed event landed after a logout of all devices had ended its session.

## Cause

The token and the takedown were checked once, as the request arrived.

## Fix

A download that has taken 100 ms checks both again before it answers. The commands that count an upload, store a dehydrated device and schedule an event
name their session, and check it in their own commit. They ask for the session and not the token, so a refresh stops no upload. That field is sent before
the finalize too, because it is never stored and 0.6.0 passes over it.

A check on the sync node after the write would have needed an undo, which a crash skips. Stamps would not do either: they order only what was given up on.

## Cost

A download that has waited passes the fence once more.

## Test

`fixed/media/right_ends_while_a_file_is_on_its_way.py` in `tests/known_issues`, and `delayed.rs` in the tests of `store/accounts`.
