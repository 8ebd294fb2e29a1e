# Bugs: media

| Bug | Found by | Today |
|---|---|---|
| [A damaged or half-copied upload was served as whole](a-damaged-upload-is-served.md) | Model-run test of the operator's tools | Fixed |
| [A media folder that hung stopped chat](a-hung-media-folder-stops-chat.md) | Model-run test of clients | Fixed |
| [One large upload of keys made every later backup unrestorable](a-large-upload-spoils-backups.md) | Model-run test of the operator's tools | Fixed. **Replaced** by [one record](../../one-record-of-lost-history.md) |
| [A media folder stopped a node's start](a-media-folder-stopped-the-start.md) | Model-run test of operations | Fixed |
| [A node on a new data directory takes an empty mount point for its media folder](a-restore-forgets-the-media-disk.md) | Model-run test of operations | Fixed |
| [A thumbnail took more memory than the docs allow, and some were sideways](a-thumbnail-took-too-much-memory.md) | Model-run test of clients | Fixed |
| [A missing media folder seemed empty](missing-media-folder-seems-empty.md) | Model-run test of the operator's tools | Fixed |
| [A room's quarantine missed files](a-rooms-quarantine-missed-files.md) | Model-run test of moderation and that of clients | Fixed |
| [An upload outlived a takedown](an-upload-outlived-a-takedown.md) | Model-run test of the admin API | Fixed |
| [One refused thumbnail refused every size](one-refused-thumbnail-refused-all.md) | Model-run test of the admin API | Fixed |
| [A room's quarantine took an earlier profile picture](a-quarantine-took-an-earlier-profile-picture.md) | Model-run test of the fixes to delayed events and removal | Fixed |
| [A mistyped quarantine reported success](a-mistyped-quarantine-reported-success.md) | Model-run reading of the docs | Fixed |
| [After a restore, a user's quarantine left their later files served](a-restore-hides-a-users-files.md) | Model-run test of takedowns | Fixed |
| [A file that is no picture was served as its own huge thumbnail](any-file-was-its-own-huge-thumbnail.md) | Model-run test | Fixed |
| [A denied range in IPv6 form denied nothing](a-denied-range-in-ipv6-form-denied-nothing.md) | Model-run test of inputs | Fixed |
| [Previews of a page of zero bytes took gigabytes](a-page-of-zeros-takes-gigabytes.md) | Model-run test of odd and oversized input | Fixed |
| [A refused upload replaced the file's record](a-refused-upload-replaced-the-record.md) | Model-run test of accounts | Fixed |
| [A request that was under way outlived its right](a-right-ended-during-a-wait.md) | Model-run tests of accounts and of recorded requests | Fixed |
| [Files that were still to come held their server's places](awaited-files-held-a-servers-places.md) | Model-run tests of users' reports and of outside programs | Fixed |
| [One slow link stopped everyone's previews](one-slow-link-stopped-all-previews.md) | Model-run test of accounts | Fixed |
| [Previews garbled pages that browsers read](previews-garbled-pages.md) | Model-run tests of outside software and of users' reports | Fixed |
| [Previews lacked ordinary pictures](previews-lacked-pictures.md) | Model-run tests of outside software | Fixed |
| [Previews missed a quoted or spaced charset](previews-missed-a-quoted-charset.md) | A model-run test of the day's fixes | Fixed |
| [Remembered previews held a gibibyte](remembered-previews-held-a-gibibyte.md) | A model-run test of the day's fixes | Fixed |
