# What a restore kept of later times was wrong in eight ways

Found by a model-run test of [that fix](../../amending-a-restore.md), before any release had it. Each script is in `tests/known_issues`.

| How it showed | Cause | Fix | Script |
|---|---|---|---|
| A leaked password came back | A history that had lost its change rewrote the row, for a new profile | A row that both histories changed stays as restored | `restore_brings_back_a_replaced_password.py` |
| A second restore brought back what `--exactly` had undone | The end of every later history was a witness | Only the latest is, unless it has lost some of the moment | `second_restore_lets_the_intruder_back.py` |
| Innocent messages were redacted | An order's limit counted from the newest event, and the spam was gone | It is cut to the events that the later rows have redacted | `restore_redacts_innocent_messages.py` |
| A deactivated user's messages came back | Inferred: their leave overtook their redactions | A member event of theirs waits for a repeated order | `restore_unredacts_a_deactivated_user.py` |
| A second takedown of a room was undone | Its row had the same value as after the first | Its commit counts | `restore_undoes_a_second_takedown.py` |
| An expired session's phone was pushed messages | Only its hash was copied | Its pushers go too | `restore_pushes_to_an_ended_session.py` |
| A spent refresh token worked after the way back | Rows of format 6 were passed over | They are written in the old form | `way_back_revives_spent_tokens.py` |
| An import could not be run again | Its account came back without devices | They come too | `import_fails_after_a_restore.py` |
