# The archive stopped if only the log's leader could not reach it

Found by the model-run test of the operator's tools.

**How it showed.** The leader's requests to the bucket hung. A restore lacked all of the next minute, and the status named neither the node nor the
bucket.

**Cause.** Only the log's leader runs the rounds, and their failure never moved the lead.

**Fix.** A leader whose archive is 3 s behind reads the label. If that fails or takes 2 s, while another log node reads it within 1 s, it stands aside
as one with a full disk does, until it can read again. The status names the nodes that the archive does not answer. A leader that can read but not
write still keeps the lead.

**Cost.** One more get every 2.5 s while the archive lags.

**Test.** `fixed/archive/leader_without_the_bucket_stops_the_archive.py`.
