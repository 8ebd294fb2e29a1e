# Tokens that name nobody

Element's chart runs Synapse with Matrix Authentication Service, and `import-synapse` refused such a server. Neither Debian nor
conda-forge has the service, so this was built from the schema and the source of its release 1.31. The test makes the tables that are
read. It also passed once on a database made by the service's own migrations. No real service and no real app has been tried.

## Finding a token's user

Every token so far names its user, and every short way of a worker parses it without waiting. The service's tokens are random.

| Option | Why not |
|---|---|
| Sign everyone out softly | Apps keep their keys, but everybody must log in again on one morning |
| Bring only refresh tokens | Sessions that began at `/login` mostly have none |
| Make parsing asynchronous | It is on the path of every poll |
| A new table from token to user | The links to providers are that table already, with their rule for restores and a way for a pass to take them back |
| **Link each token, and learn it in the router** | Chosen |

A token that cannot be parsed already goes to the router, since it may be a bridge's. A layer there reads the link and remembers it,
and the token's later requests take the short ways. The memory is never evicted, since a miss between the layer and the handler would
be a false 401. It holds no more than the move brought. A link opens nothing: the session's hash decides.

An OAuth app refreshes under the client id that the service gave it. Any id of that form is taken for the refresh grant alone. Public
clients have no secret, so the id proved nothing before either. Refresh tokens of confidential clients stay behind for that reason.

## What is not believed

Synapse's tables still have the passwords, tokens, addresses, links and admins from before it was given the service. A password
changed or a session ended since then would come back, so none is read. The right to ask for an admin's scope does not make an admin,
since here each of the account's sessions would have that power.

Providers are matched by issuer. Links to one that Halyard lacks are damage, and not a remark, since those users could not log in and
a move cannot be repeated once it has ended.

A pepper can be any bytes, and a checked hash must be one line. So it follows the hash in base64.

## What it meets

| It meets | What it does |
|---|---|
| Forks, readers, rehearsals | Nothing |
| Removal | A token's link stays after its session has ended. It holds a hash and a user's id |
| Credentials | These are sessions like Synapse's, and end in the same ways |
| Retries | A repeated refresh gives the same session, as for Synapse's tokens |
| Failures | While a link's partition is down, a worker that has not learnt the token answers 503. A restore copies links |
| Size | A link for each live token at the move, and none later. An unknown token costs a read, and is paced by address |
| Upgrades | The move is refused before the finalize, since an old worker could check neither these hashes nor these tokens |
| Moves | Each pass reads the service anew. The last refuses to run beside it |
