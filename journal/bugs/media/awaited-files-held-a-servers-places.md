# Files that were still to come held their server's places

Found by the model-run tests of users' reports and of outside programs.

**How it showed.** Another server's file that was not yet uploaded got 502 and not 504. While one user waited for four, another's download of a finished file took 19 s.

**Cause.** We passed the wait on to that server, and kept one of its four places and the file's shared fetch meanwhile. Every 504 counted as an outage.

**Fix.** We ask with `timeout_ms=0` and look again, in the loop that already served our own files. All who wait for one file share its last answer for half a second. A server's places go to askers by turns, and an asker waits among its own fetches before it joins a shared one.

**Cost.** A server is asked up to twice a second for each awaited file, and may have 16 fetches under way in place of 4. A file is served up to a second after its upload.

**Tests.** `fixed/containment/far_file_that_is_to_come_gets_502.py`. `another_server_is_told_neither_to_wait_nor_to_animate` used to demand that the wait is passed on.
