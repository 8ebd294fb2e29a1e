# An unknown heading became an account

Found by a model-run reading of the journal. It is fixed in part.

## How it showed

By reading, a list that began with `benutzer` made that account, and printed a token for it.

## Cause

A first line in lower case that is no known heading was a name.

## Fix

It is refused, with its number, if it is a common word for names in one of several languages, or the only bare word above two or more lines that all
have a whole id or a hash.

## What is left

Any other word above bare names is the same bytes as a list that begins with a user of that name. Only refusing plain lists would end that, and the
docs promise to read them.

## Test

`a_first_line_that_may_be_an_unknown_heading_is_refused` in `crates/halyard/src/admin/account_list.rs`.
