# A file that is no picture was served as its own huge thumbnail

Found by a model-run test.

## How it showed

A thumbnail of 2000×2000 of an SVG file got 200 and the file. Smaller ones got 400, as documented.

## Cause

Beyond the largest size the file itself is sent, and nothing looked at what it was.

## Fix

Only a file that begins as a JPEG, PNG, GIF or WebP stands for its thumbnail. Any other is treated as a request for the largest size, which gets 400,
or for a remote file its server's answer. A picture that is cut short is still sent as it is, since only decoding would tell.

## Test

`a_file_that_is_no_picture_has_no_huge_thumbnail_either` in `crates/halyard/tests/accounts/media.rs`.
