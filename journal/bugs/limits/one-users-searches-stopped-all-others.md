# One user's searches stopped all others

Found by the model-run tests of search and of large inputs.

## How it showed

Sixteen searches for a repetitive phrase, or with highlights in long messages, gave others 503 for 20 to 47 s. Indexing 250 messages that repeat U+FDFA held up others' first searches as long.

## Cause

All users shared one queue for a store's threads. U+FDFA was expanded to 18 characters. A step of the indexer timed only its reading of rows, and not the cutting of words that its commit waits for.

## Fix

One user gets a thread for each core, out of two for each core and 32 that are kept for users who have none, and a quarter of the places to wait in. A search that has waited for 10 s gets 429. A character that stands for more than
seven is a token as it is. One step takes 2 MiB of a room's text, and less once it has 8 MiB in all.

Searches for people had the same fault at the stores' threads for long reads. A sync node now runs one of a user's at a time, and drops the words of a term that rule nobody out.

## Cost

Searches of different users now share the cores, where they took turns. A search that has begun still runs to its end, at low priority, and some thirty accounts can take all threads.

## Test

`a_user_whose_searches_never_end_holds_up_only_her_own` and `one_rooms_long_messages_take_several_updates` in `crates/store/search`, and
`a_term_keeps_only_the_words_that_rule_somebody_out`.
