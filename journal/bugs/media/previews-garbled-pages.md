# Previews garbled pages that browsers read

Found by the model-run tests of outside software and of users' reports.

## How it showed

Titles were garbled by a `charset=` in a script's tag or a comment, by a late `meta`, and in XHTML. Pages got 502 for a folded header, 120 headers, or a TLS connection that closed without an alert.

## Cause

The encoding was the first `charset=` in the raw text of the first KiB. The HTTP client had its strict defaults, and any error in a body lost all of it.

## Fix

The encoding comes from the byte order mark, the header, the first `meta` token or the XML declaration, and else from Firefox's detector, `chardetng`. Types are parsed by `data-url`, which follows
the MIME sniffing standard, and the declaration by `quick-xml`. XHTML is tokenized without HTML's raw text, and with CDATA. A blank tag no longer hides a later one, and a drawing's title is skipped.
The client takes what browsers take, and a page that stalls or breaks off is read up to its last whole tag.

| Not chosen | Why, by its source or documentation |
|---|---|
| `html5ever`'s tree builder, which reports the encoding itself | It searches the stack of open elements for most tags, and a page chooses that stack's depth |
| `lol_html` | It switches the encoding only for what follows the `meta`, and reads no XML declaration |
| `parsec-html-encoding`, which has the standard's whole algorithm in one call | The registry that we build from does not have it |

## Cost

Two small crates. A page that names no encoding is tokenized twice, and passes the detector.

## Tests

`preview_garbles_a_page_that_browsers_read.py`, and the tests of `page` and `fetch` in `api/previews`.
