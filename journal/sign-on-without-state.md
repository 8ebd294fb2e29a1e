# Sign-on without state

Operators need OAuth, providers and refresh tokens before they can move. The usual design keeps a row for each client, each pending login
and each token. Here that would be a replicated write for any stranger's request, and a change of session for each refresh.

## Refreshing

600,000 devices with tokens of an hour make 167 refreshes a second. The options were compared by what they do; none was timed.

| Option | Each refresh | Why not |
|---|---|---|
| Replace the session's hash | A commit, then a round to every worker as for a logout. Every worker drops the user's passes, so their next message passes the fence and may read a store | It costs what a logout does |
| Keep two hashes for each device | The same dropped passes, and a larger session in every cache and in a released record | The same, with a change of format |
| Store nothing | No IO | A copied refresh token works for as long as the session |
| **Seal the session's own token with a date** | One row, in a commit that tells no worker | Chosen |

Stores and workers see one hash for the session's life, so passes, licences and transaction ids needed no change. A request pays one
decryption, and a repeated poll only a look at the clock. The price is that a refreshed access token works until its own date.

The first idea sealed the hash. Then the cluster's secret and a copy of the disk would together give working tokens. The token itself is stored nowhere.

A counter does not do for rotation: a thief and the owner both get generation n + 1, and can go on side by side. So each refresh token names
its parent, and only one child can follow. Parents alone would log out every device after a restore, so a token that is more than one generation
ahead is taken.

A spent token or code ends its session, as the specs suggest. At first it did not, because a request that a paused worker held past its retry looks
the same. But that request's client has hung up. So the worker looks at the socket after the store's refusal, and revokes only if someone still waits.

## Everything else

Clients, codes and the state of the pages are sealed too. The first write comes after a login: a spent code, or an answer that a device or
a client polls for. Each such write clears expired ones near it, so there is no sweeper.

There are two keys. Whoever can forge a proof of login owns every account, so that key follows the signing key, which can be replaced.
Tokens and client ids must outlast that, and use the founding secret. Forging those opens no session.

Nothing is stored for a device's code until it is answered, so collisions cannot be refused. It has twelve random letters and four of a check,
where RFC 8628 suggests eight. The page cannot name the app either.

A link and its account are on different partitions. The account is made first, and remembers whom it was made for, so a login that dies between
the two can be repeated and nobody else can finish it.

## On by default

Clients that find OAuth stop offering the legacy login, so an upgrade could lock out those written for the draft API. We guessed that they lacked
only an ID token. Running five releases of matrix-js-sdk showed more:

| Release | Also needs |
|---|---|
| 43.0 | Nothing |
| 41.9 | The metadata again, at `.well-known/openid-configuration` below the issuer |
| 41.4 | That, and an ID token |
| 41.3, 37.5 | Those, and a `jwks_uri` |

None checks the token's signature, since it comes straight from the server. So it has none, and the list of keys is empty. Signing it would have invited
other services to use Halyard as their provider. The issuer moved below `/_matrix`, which proxies pass. All five now log in, and refresh.
