# An unknown heading became an account

Found by a model-run reading of the journal.

## How it showed

By reading, a list that began with `benutzer` made that account, and printed a token for it.

## Cause

A first line in lower case that is no known heading was a name.

## Fix

The first of several lines is refused, with its number, unless it has a whole id or a hash. A list of common headings came first, but any other word
above bare names is the same bytes as a list that begins with a user of that name.

## Cost

A plain list needs the header `name`, or a whole id in its first line.

## Test

`a_first_line_that_may_be_an_unknown_heading_is_refused` in `crates/halyard/src/admin/account_list.rs`.
