//! Reads a page's own description of itself, by [Open Graph](https://ogp.me) or else by plain HTML. No IO
//! happens here.

use std::collections::BTreeMap;

use encoding_rs::{Encoding, UTF_8};
use html5gum::{DefaultEmitter, Emitter, ForwardingEmitter, StartTag, Token, Tokenizer};

/// A page names its encoding within so many bytes.
const HEAD_BYTES: usize = 1024;
const TITLE: &str = "<title>";

/// Each field, its most characters, and the tags that give it, the best first.
const FIELDS: [(&str, usize, &[&str]); 6] = [
    ("og:title", 300, &["og:title", "twitter:title", TITLE]),
    ("og:description", 1000, &["og:description", "twitter:description", "description"]),
    ("og:site_name", 300, &["og:site_name"]),
    ("og:type", 100, &["og:type"]),
    ("og:image", 4096, &["og:image", "og:image:url", "twitter:image"]),
    ("og:image:alt", 300, &["og:image:alt", "twitter:image:alt"]),
];

/// Every value is plain text on one line.
pub fn describe(content_type: &str, page: &[u8]) -> BTreeMap<&'static str, String> {
    let head = String::from_utf8_lossy(&page[..page.len().min(HEAD_BYTES)]).to_ascii_lowercase();
    // A page that can be read to say so is no UTF-16.
    let own = || encoding_in(&head).map(Encoding::output_encoding);
    let (text, ..) = encoding_in(content_type).or_else(own).unwrap_or(UTF_8).decode(page);
    let tags = tags_in(&text);
    let field = |(name, most, sources): &(&'static str, usize, &[&str])| {
        let mut given = sources.iter().filter_map(|source| tags.get(source));
        Some((*name, given.find_map(|text| tidy(text, *most))?))
    };
    FIELDS.iter().filter_map(field).collect()
}

fn encoding_in(text: &str) -> Option<&'static Encoding> {
    let label = text.split_once("charset=")?.1.trim_start_matches(['"', '\'', ' ']);
    Encoding::for_label(label.split(['"', '\'', ' ', ';', '>', '/']).next()?.as_bytes())
}

/// Keeps no parse errors. A run of text may have one for each byte, and all would be held until it ends.
struct Uncritical(DefaultEmitter);

impl ForwardingEmitter for Uncritical {
    type Token = Token;

    fn inner(&mut self) -> &mut impl Emitter<Token = Token> {
        &mut self.0
    }

    fn emit_error(&mut self, _: html5gum::Error) {}
}

fn tokens(page: &str) -> impl Iterator<Item = Token> {
    let mut emitter = DefaultEmitter::default();
    // Otherwise what scripts and titles hold would be read as tags.
    emitter.naively_switch_states(true);
    Tokenizer::new_with_emitter(page, Uncritical(emitter)).flatten()
}

/// The first of each tag that [`FIELDS`] names.
fn tags_in(page: &str) -> BTreeMap<&'static str, String> {
    let (mut tags, mut is_in_title) = (BTreeMap::new(), false);
    for token in tokens(page) {
        let found = match &token {
            Token::Error(_) => continue,
            Token::StartTag(tag) if **tag.name == *b"meta" => meta(tag),
            Token::String(text) if is_in_title => Some((TITLE, &text[..])),
            _ => None,
        };
        if let Some((name, text)) = found {
            tags.entry(name).or_insert_with(|| String::from_utf8_lossy(text).into_owned());
        }
        is_in_title = matches!(token, Token::StartTag(tag) if **tag.name == *b"title");
    }
    tags
}

fn meta(tag: &StartTag<()>) -> Option<(&'static str, &[u8])> {
    let attribute = |name: &str| Some(&tag.attributes.get(name.as_bytes())?[..]);
    let name = attribute("property").or_else(|| attribute("name"))?;
    let mut known = FIELDS.iter().flat_map(|field| field.2);
    Some((known.find(|known| known.as_bytes().eq_ignore_ascii_case(name))?, attribute("content")?))
}

fn tidy(text: &str, most_characters: usize) -> Option<String> {
    let words =
        text.split(|it: char| it.is_whitespace() || it.is_control()).filter(|it| !it.is_empty());
    let characters = words.flat_map(|word| [' '].into_iter().chain(word.chars())).skip(1);
    Some(String::from_iter(characters.take(most_characters))).filter(|line| !line.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn title(content_type: &str, page: &[u8]) -> Option<String> {
        describe(content_type, page).remove("og:title")
    }

    #[test]
    fn open_graph_comes_before_plain_html_and_text_stays_text() {
        let page =
            br#"<script>"<meta property=og:title content=script>"</script><title>Plain</title>
            <!-- <meta property="og:title" content="comment"> -->
            <META Property="OG:Title" content="Knots &amp; &lt;b&gt;sails">
            <meta property="og:title" content="second"><meta property="og:description" content=" ">
            <meta name=description content="Two
              lines"><meta property="og:video" content="left out">"#;
        let described = Vec::from_iter(describe("text/html", page));
        let expected = [("og:description", "Two lines"), ("og:title", "Knots & <b>sails")];
        assert_eq!(described, expected.map(|(name, text)| (name, text.to_owned())));
        assert_eq!(title("", b"<title> a <i> &#1; b</title><svg><title>c").unwrap(), "a <i> b");
        assert_eq!(title("", b"<p>Nothing"), None);
    }

    #[test]
    fn the_encoding_is_the_headers_or_else_the_pages() {
        assert_eq!(title("text/html; charset=iso-8859-1", b"<title>caf\xe9").unwrap(), "café");
        assert_eq!(title("text/html", b"<meta charset='Shift_JIS'><title>\x93\xfa").unwrap(), "日");
        assert_eq!(title("text/html", "<meta charset=utf-16><title>日".as_bytes()).unwrap(), "日");
        assert_eq!(title("text/html; charset=none", b"<title>a\xff").unwrap(), "a\u{fffd}");
    }

    #[test]
    fn a_run_of_faulty_bytes_is_one_token() {
        for faulty in ["\0", "\u{1}", "&#0;"] {
            assert_eq!(tokens(&faulty.repeat(1000)).count(), 1, "{faulty:?}");
        }
    }

    #[test]
    fn a_long_title_is_cut_between_characters() {
        let page = format!("<title>{}", "é".repeat(100_000));
        assert_eq!(title("", page.as_bytes()).unwrap(), "é".repeat(300));
    }
}
