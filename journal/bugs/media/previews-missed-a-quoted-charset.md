# Previews missed a quoted or spaced charset

Found by a model-run test of the day's fixes.

## How it showed

A page with `content="text/html; charset='koi8-r'"`, or with spaces around the `=`, got a garbled title. So did one whose second `Content-Type` header had no charset. A page with `<svg><title/></svg>` before its title got none.

## Cause

The attribute was parsed like a header, but HTML has a looser rule for it. Only the last header was read. The tokenizer took all that follows `<title/>` for text.

## Fix

The attribute is read by HTML's rule, a header keeps the charset of a like one before it, and `<title/>` is whole.

## Cost

Outside a drawing, a browser takes the rest of a page after `<title/>` for its title. We take only the text up to the next tag.

## Test

`only_the_pages_own_declaration_names_its_encoding`, `a_second_header_of_the_same_type_keeps_the_charset` and `a_drawings_title_is_not_the_pages`.
