# A declined scope signed a user's other devices out

Found by the model-run test of clients and connectors.

## How it showed

She declined `offline_access` on a laptop. When her session at the provider ended there, her phone got 401.

## Cause

We went by the scope that we had asked for, and the laptop's token replaced the lasting one.

## Fix

A token whose answer leaves that scope out replaces none that had it. It is still used if there is no better, and still satisfies `offline_access = true`, since
Microsoft's provider grants the scope and never names it. The finder's script also wanted that login refused.

## Test

`fixed/accounts/declined_scope_signs_other_devices_out.py`.
