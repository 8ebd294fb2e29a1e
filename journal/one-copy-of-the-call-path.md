# One copy of the code that carries a call

A release build took almost eight minutes on 32 cores, and its binary had 226 MB of code. Sorting its symbols by name showed why: about a thousand copies of the search for a node,
3,000 kinds of task, 1,400 of `spawn_blocking` and 400 of `block_in_place`. Each was generic over the type of a message or an endpoint, and was compiled again in each crate that used it.

Those few places now take a boxed closure, and carry the reply as a `Box<dyn Any>`. No caller changed. Only the encoding and decoding are still compiled for each type.

| | Before | After |
|---|---|---|
| A release build from nothing, on a quiet 32-core machine, once each | 462 s, for 0.5.0 | 303 s, with search and its 40 further crates |
| Code in an unoptimized binary | 298 MB, without search | 245 MB, with it |

A call costs three more small allocations. Its effect on the CPU was not measured by itself.

The other way was to encode each message once, and search with bytes. That would have made `serve` encode its own calls, which it now passes as values.
What is left is flat: B-trees and sorts for many types of key, and each endpoint's extractor.
