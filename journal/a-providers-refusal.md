# A provider's refusal, and `offline_access`

## The problem

Only `invalid_grant` ended sessions. A model-run test showed that a removal at Dex ended none. Nor did one at a provider that grants no `offline_access`, where we only logged a warning.

## What providers say

From their sources. None of these was run.

| Provider | For a removed user or a dead token |
|---|---|
| Keycloak, Authentik | 400 `invalid_grant` |
| Dex, until recently | 400 `invalid_request`, "Refresh token is invalid…" or "Refresh token expired." If its own directory lacks the user, 500 `invalid_request`, as for any fault of its own |
| Zitadel, until recently | 400 `invalid_request`, with `Errors.OIDCSession.RefreshTokenInvalid` or the like |
| Ory's library | It also has 401 `token_inactive` |

Dex also says `invalid_request` for a `client_id` that is badly encoded, and Zitadel for any error below 500. So the code alone cannot decide.

## The options

| Option | Verdict |
|---|---|
| Any 4xx that does not blame our client | One wrong setting would sign everyone out |
| Prove our client with a made-up code | Zitadel answers that with `invalid_request` too, and each try would be a failed login in the provider's log |
| A list of each provider's sentences | The next provider is missed in silence |
| **The refusal names the token or the user, or comes again after someone else was renewed** | Chosen. The first is immediate, and works for a lone user. The second needs no wording |

The second needs two refusals with a whole renewal between them, since our client may break or be mended at any moment. What it remembers is in one worker's memory, for at most
10,000 tokens, and losing it costs one more round. If one of Dex's several directories is down while another works, its users are signed out [after 15 minutes](bugs/accounts/two-errors-of-dex-signed-a-user-out.md). That costs them a login, where the other choice would let every removal there fail.

## The setting

Unset, `offline_access` was tried and given up in silence. Making `true` the default would refuse every login at a provider that does not grant it, which has happened twice.
So it must be set: a plan or a node's file without it is refused, before anyone is locked out. The fallback and its second trip to the provider are deleted.

## What the remembered refusals meet

| It meets | Answer |
|---|---|
| Credentials | They can only end sessions. A token is forgotten once it is renewed, or refused for another reason |
| Retries | A repeated refusal alone ends nothing, since a whole renewal must lie between two |
| Failures | They are in one worker's memory. After a restart or a change of worker, an unclear refusal counts later |
| Rehearsals | The rounds of questions run only while the outlet is open |
| Size | 10,000 tokens for each provider. At that number all are forgotten |
| Upgrades | Nothing is stored or sent. A node's file without `offline_access` is refused |

Forks, readers, removal and moves do not apply.

## Tests

The unit tests of `api/sign-on/src/refusals.rs`, `tests/clients/test_providers.py`, and `removal_without_offline_access_ends_nothing.py`.
