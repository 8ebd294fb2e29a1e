# Redacted text stays in the data folder

Found by the model-run reading of the journal and the docs.

## How it showed

After a redaction and a restart, the text is still in a store's files. It is never served.

## Cause

Both engines only append. The text is in the Raft log until that is trimmed and its files are merged, and in the older version of the event's row until a merge reaches it.

## Why it stays

No fix was built. Erasing at once means flushing the group's rows, trimming its Raft log past the redaction, and rewriting every file that holds either
copy. Any member could then make each replica rewrite its largest files, and send a lagging one a whole snapshot, with one redaction. Sealing each
event with a key of its own only moves the problem to the key's row. What could work is a daily merge of the groups that had a redaction, which bounds the
time and does not end it. Backups would keep the text either way.

## Test

`known_issues/operator/redacted_text_stays_on_disk.py` still shows it.
