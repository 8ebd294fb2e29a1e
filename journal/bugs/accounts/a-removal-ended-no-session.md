# A removal at the provider ended no session

Found by a model-run reading of the docs.

## How it showed

A token went on working after its user had been deleted from the LDAP directory. The same held for an OpenID Connect provider.

## Cause

Neither was asked again after the login.

## Fix

Each login notes the account's *backing*, and one worker keeps asking whether that holds: it searches the directory, and uses the provider's offline refresh token. Only a
missing entry or `invalid_grant` ends it. The sessions then expire and their devices stay, so a wrong filter costs a login and no keys. Codes and pages from before are void too.

`accounts unlink` ends it in the same way, and so does moving a link to another account. There was no way to remove a link.

The model-run test of this change found that a provider which lists that scope, but does not allow it to our client, then refused every login. The browser is now sent
there again without it (`unallowed_offline_scope_refuses_every_login.py`). That, and the rule of `invalid_grant` alone, were later [replaced](../../a-providers-refusal.md).

## What else was weighed

Back-channel logout needs setting up at the provider, and tells of a browser's logout, which need not come with a removal. A refresh token without `offline_access` may end with the
browser's session, which would log people out daily. Neither was built.

A fix was written, and never run, that ends after a week every login about which nobody can be asked. It was dropped: all users of such a provider would be signed out weekly, and one
wrong clock would cancel their delayed events.

## Cost

Format 6. A login makes one more commit, and each question to a provider two. If a provider replaces its token and that answer is lost, or a restore brings back
an older token, that user has to log in again.

## What is left

A provider that grants no `offline_access` cannot be asked. Nor can one about a login from before the finalize. Earlier sessions from the directory are taken up if the entry
is still there: only a hash of the link was stored, which does not say whose it is.

## Test

`removal_from_the_directory_ends_no_session.py`, and `test_only_a_removal_at_the_provider_ends_sessions` and `test_what_ends_a_login_token` in `tests/clients/test_providers.py`.
