# Fuzzing by damaging valid input

Almost everything that we parse has a checksum, so random bytes stop at the first check and prove little. On paper,
`cargo fuzz` would need a second optimised build of every dependency, and would still have to guess checksums. We chose
`proptest` inside `cargo test`: make a valid token, frame, journal or backup, splice it at random, and demand more than
"no panic". The damage must be refused, or the contents must be exactly what they were.

Tokens, filters, frames, messages and keys passed 200,000 cases each, and the disk's files 2,000. The backup stream passed
its first 256 cases and failed within 2,000, in two ways:

- With a whole piece cut out, it imported without complaint and without those rows. Each piece had its own checksum, and
  nothing tied it to the one before. Our own test had tried a flipped byte and a short file, which are the faults that
  we had designed for.
- The last piece could claim any greater length, because a short read at the end of the file still matched its checksum.

A real restore was not exposed, because the manifest hashes each whole file first. Each piece's checksum now covers every
length and body up to it, and both inputs are kept as tests.

Without coverage guidance, we may be missing paths that need several coincidences at once.
