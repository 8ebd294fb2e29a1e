# Longer chains of restores and forcings undid logouts

Found by a model-run test of the fixes to restores. The command gave only its general warning. The tests are in `tests/known_issues/fixed`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore and then an exact one, a nearer restore undid a logout that the exact moment had | The chain of histories ended at the exact restore, so the latest was not known as a heir | The chain goes on through the history that was given up, which stays silent | `exact_restore_silences_what_it_had.py` |
| A forcing lost the logout of an account that a restore had kept. A nearer restore let it in | A doubtful history's change to a row from after the parting counted as a conflict | One that began with the same restore as a heir is newer than such rows, and ends their rights | `forcing_between_restores_undoes_a_logout.py` |
| A forcing lost a bridge's removal and a server's denial. Once others had been removed and denied, a restore kept neither | Each list is one row, and a row was amended once | A doubtful history's list is compared with the moment's own, and the difference is merged | `restore_drops_a_lost_change_of_a_list.py` |

**Cost.** More passwords can be closed, and the command names them.

**Left.** Any other row is still amended once. By reading, a password or a registration token's terms that both a believed and a doubtful history changed stay as the believed one has them.
`tests/known_issues/keeping/restore_forgets_a_tokens_lost_limit.py` shows it for a token, and is expected to fail.
