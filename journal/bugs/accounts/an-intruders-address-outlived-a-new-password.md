# An intruder's email address outlived a new password

Found by the model-run tests of accounts and of the operator's tools.

## How it showed

Someone who knew a password added an email address. The owner or the operator set a new password, and the intruder reset it again by mail.
Only `accounts reset-password` named the account's addresses, and in two cases it missed this one:

- Its addition had got 503, because the address's partition had no majority. It took effect after the outage.
- A restore had copied it into a moment of format 6, where addresses read as none. It worked again after the next finalize.

An account that release 0.5.0 deactivated after such a restore also kept its address for ever.

## Cause

No password removed an address. The list left out each address whose second row did not agree yet, and all of them below format 7.

## Fix

The account's own row decides what is shown and what can be removed, at any format and without another partition. Only adding waits for a format.
A password that signs devices out removes addresses in its own commit, as [the design](../../taking-an-account-back.md) says. Until format 8 the
caller removes them too, since the store may run 0.6.0. A deactivated account lists nothing, and a migration deletes its rows.

`finalize` names each address that its account had when it last got a new password.

## Cost

An owner may have to add an address again. While two accounts contend for one address, both list it until their requests are answered.

## Tests

`fixed/accounts/address_added_in_an_outage_is_hidden.py`, `fixed/accounts/intruders_address_outlives_a_new_password.py` and
`upgraded/address_that_outlived_a_password_is_named.py` in `tests/known_issues`, and `email.rs` in the tests of `store/accounts`.
