# A worker that resumed refused a server that was allowed again

Found by the model-run test of the record of requests.

## How it showed
A worker was paused while `servers undeny` ran. As it resumed, it gave 403 to requests that the server had sent after that.

## Cause
The lists were first consulted before the fence.

## Fix
Such a refusal is checked again behind the fence. So a denied server's request costs a fence, and its key is still not fetched.

## Test
`tests/known_issues/fixed/federation/resumed_worker_refuses_an_allowed_server.py`
