# A new pusher, and a lower badge, waited up to ten minutes

Found by the model-run test of clients.

| How it showed | Cause | Fix |
|---|---|---|
| A pusher was set again with a healthy gateway, which heard nothing for a minute | Nothing ended the pause after the old gateway's failures | It ends once the stored pusher differs |
| A gateway was down for 6 s while its user read, and kept the old count | One failure of counts alone took the longest pause | That pause begins at 1 s and doubles |

## Test
`new_pusher_waits_for_the_old_one.py` and `failed_badge_waits_ten_minutes.py` in `tests/known_issues/fixed`.
