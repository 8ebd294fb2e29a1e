# Turning OAuth off stranded its sessions

Found by the model-run test of a day with real clients.

## How it showed

After `oauth = false`, the refresh of an existing session got 404. Element Web took that for an outage, and offered no login.

## Cause

The setting took all of the API's endpoints away.

## Fix

It now takes away only those that offer or begin a login. The issuer's metadata, the token endpoint and revocation stay.

## Test

`turning_oauth_off_strands_its_sessions.py`.
