//! Finds a page's encoding, in [the HTML standard's
//! order](https://html.spec.whatwg.org/multipage/parsing.html#determining-the-character-encoding). No IO
//! happens here.

use std::borrow::Cow;

use chardetng::{EncodingDetector, Iso2022JpDetection, Utf8Detection};
use data_url::mime::Mime;
use encoding_rs::Encoding;
use html5gum::{StartTag, Token};
use quick_xml::{Reader, events::Event};

use crate::markup::{Syntax, attribute, tokens};

/// A byte order mark overrules all the rest.
pub fn decode<'a>(label: Option<&Mime>, syntax: Syntax, page: &'a [u8]) -> Cow<'a, str> {
    // A page that can be read to say so is no UTF-16.
    let own = || named_in(page, syntax).map(Encoding::output_encoding);
    label.and_then(of_label).or_else(own).unwrap_or_else(|| guess(page)).decode(page).0
}

/// Of several `Content-Type` headers the last counts, and keeps the charset of a like one before it.
pub fn label_among(labels: impl Iterator<Item = Mime>) -> Option<Mime> {
    labels.reduce(|earlier, later| {
        let is_alike = later.matches(&earlier.type_, &earlier.subtype);
        if is_alike && later.get_parameter("charset").is_none() { earlier } else { later }
    })
}

fn of_label(label: &Mime) -> Option<&'static Encoding> {
    Encoding::for_label(label.get_parameter("charset")?.as_bytes())
}

fn named_in(page: &[u8], syntax: Syntax) -> Option<&'static Encoding> {
    let by_meta = || {
        tokens(page, syntax).find_map(|token| match token {
            Token::StartTag(tag) if **tag.name == *b"meta" => of_meta(&tag),
            _ => None,
        })
    };
    match syntax {
        Syntax::Html => by_meta().or_else(|| of_declaration(page)),
        Syntax::Xml => of_declaration(page).or_else(by_meta),
    }
}

fn of_meta(tag: &StartTag<()>) -> Option<&'static Encoding> {
    attribute(tag, "charset").and_then(Encoding::for_label).or_else(|| {
        attribute(tag, "http-equiv").filter(|it| it.eq_ignore_ascii_case(b"content-type"))?;
        of_content(&String::from_utf8_lossy(attribute(tag, "content")?).to_ascii_lowercase())
    })
}

/// HTML has [a rule of its own](https://html.spec.whatwg.org/#extracting-character-encodings-from-meta-elements)
/// for this, which takes more than a header's does.
fn of_content(content: &str) -> Option<&'static Encoding> {
    let mut rests = content.match_indices("charset").map(|(at, word)| &content[at + word.len()..]);
    let value = rests.find_map(|it| it.trim_ascii_start().strip_prefix('='))?.trim_ascii_start();
    let name = match value.chars().next()? {
        quote @ ('"' | '\'') => value[1..].split_once(quote)?.0,
        _ => value.split(|it: char| it == ';' || it.is_ascii_whitespace()).next()?,
    };
    Encoding::for_label(name.as_bytes())
}

fn of_declaration(page: &[u8]) -> Option<&'static Encoding> {
    let Ok(Event::Decl(declaration)) = Reader::from_reader(page).read_event() else { return None };
    Encoding::for_label(declaration.encoding()?.ok()?.as_bytes())
}

fn guess(page: &[u8]) -> &'static Encoding {
    let mut detector = EncodingDetector::new(Iso2022JpDetection::Allow);
    // We may have stopped reading within a character.
    detector.feed(page, false);
    detector.guess(None, Utf8Detection::Allow)
}
