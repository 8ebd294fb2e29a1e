# A missing profile field was called no JSON

Found by the model-run test of outside programs.

## How it showed

Setting a field with a body that lacked it got `M_NOT_JSON` or `M_BAD_JSON`, where the spec has `M_MISSING_PARAM`. So did a body with a second key.

## Cause

`ruma` decodes the body as exactly one field.

## Fix

The handler takes the field from the body itself, at no cost.

## Test

`fixed/accounts/missing_profile_field_is_called_no_json.py`.
