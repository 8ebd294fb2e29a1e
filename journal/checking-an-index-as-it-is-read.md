# Checking an index as it is read

## The problem

A search index is read through `mmap`, so a page that the disk gives back wrong is believed. [Searches then missed messages](bugs/history/a-damaged-index-gave-short-answers.md) and said nothing.
The engine asks for a whole column of each segment in every search, and uses a few of its values.

## Options

They were weighed on paper, and only the chosen one was built.

| Option | Verdict |
|---|---|
| Check all files every few minutes | Answers are wrong in between, and a merge may give the damage a good checksum first |
| Check each block that the engine asks for | Exact, but each search would read all columns: about 30 bytes for every message in the partition |
| Keep checked columns in memory | 3 GB for 100 million messages. A bounded cache reads whole columns at each miss |
| **Check blocks, except in columns, where each event has a checksum of its own** | Chosen. A search checks what it uses, and no more |

## How it works

Each file ends with a CRC for every KiB, `meta.json` included. A read gives a checked copy, so the dictionaries that the engine keeps stay sound whatever the disk does later.
Merges read everything that way, columns too, and so cannot bless damage.

For a search, only the first and last KiB of a column are checked, since they say how to decode it. A seventh column holds a checksum of an event's other six values.
Rooms' marks got values in all columns, because a sparse column has a table of rows whose damage would give one event another's values, with a good checksum.
Marks are deleted by a field of their own, or every commit would copy the dictionary of all addresses.

The lengths by which messages are ranked have no place for a checksum. They take one byte each, and are read once for a segment.
