# A proxy's refusal signed an OAuth app out

Found by the model-run test of outside programs.

## How it showed

While no sync node answered, HAProxy's 503 for a refresh made matrix-js-sdk sign its user out.

## Cause

That library takes any answer with an `errcode` at the token endpoint for the end of the session, and the spec has every app take a 4xx so. Halyard's own answers
there have neither, but the proxies' pages had an `errcode`, and nginx's limit on connections gave 429.

## Fix

For the token endpoint and its metadata, both proxies' own answers are a 503 without an `errcode`.

## Test

`proxys_refusal_signs_an_oauth_app_out.py`, behind each chain of proxies.
