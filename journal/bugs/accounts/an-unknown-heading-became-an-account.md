# An unknown heading became an account

Found by a model-run reading of the journal. It is fixed in part.

## How it showed

By reading, a list that began with `benutzer` made that account, and printed a token for it.

## Cause

A first line in lower case that is no known heading was a name.

## Fix

It is refused, with its number, if it is a common word for names in one of several languages, or the only bare word above two or more lines that all
have a whole id or a hash. Of 82 rewritten sample files, one still made an account of a heading: `devices`, in a table without its column of names. That is now refused too.

## What is left

Any other word above bare names is the same bytes as a list that begins with a user of that name, so no reading can be right for both. We tried refusing every such
first line. The model-run test of that change found that a plain list, which the docs promise to read, then lost its first user, and we undid it.

## Test

`a_first_line_that_may_be_an_unknown_heading_is_refused` in `crates/halyard/src/admin/account_list.rs`.
