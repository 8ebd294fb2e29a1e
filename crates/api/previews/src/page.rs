//! Reads a page's own description of itself, by [Open Graph](https://ogp.me) or else by plain HTML. No IO
//! happens here.

use std::collections::BTreeMap;

use data_url::mime::Mime;
use html5gum::{StartTag, Token};
use url::Url;

use crate::{
    encoding,
    guard::is_web_link,
    markup::{Syntax, attribute, tokens},
};

const TITLE: &str = "<title>";
const BASE: &str = "<base>";

/// Each field, its most characters, and the tags that give it, the best first.
const FIELDS: [(&str, usize, &[&str]); 6] = [
    ("og:title", 300, &["og:title", "twitter:title", TITLE]),
    ("og:description", 1000, &["og:description", "twitter:description", "description"]),
    ("og:site_name", 300, &["og:site_name"]),
    ("og:type", 100, &["og:type"]),
    ("og:image", 4096, &["og:image", "og:image:secure_url", "og:image:url", "twitter:image"]),
    ("og:image:alt", 300, &["og:image:alt", "twitter:image:alt"]),
];

#[derive(Default)]
pub struct Description {
    /// Every value is plain text on one line.
    pub fields: BTreeMap<&'static str, String>,
    pub picture: Option<Url>,
}

/// `None` for what is no page. What has no type may be one.
pub fn syntax_of(label: Option<&Mime>) -> Option<Syntax> {
    match label {
        Some(label) if label.matches("application", "xhtml+xml") => Some(Syntax::Xml),
        _ => label.is_none_or(|label| label.matches("text", "html")).then_some(Syntax::Html),
    }
}

pub fn describe(url: &Url, label: Option<&Mime>, page: &[u8]) -> Description {
    let Some(syntax) = syntax_of(label) else { return Description::default() };
    let tags = tags_in(&encoding::decode(label, syntax, page), syntax);
    let field = |(name, most, sources): &(&'static str, usize, &[&str])| {
        let mut given = sources.iter().filter_map(|source| tags.get(source));
        Some((*name, given.find_map(|text| tidy(text, *most))?))
    };
    let mut fields = BTreeMap::from_iter(FIELDS.iter().filter_map(field));
    let base = tags.get(BASE).and_then(|base| url.join(&tidy(base, 4096)?).ok());
    let picture = fields.remove("og:image");
    let picture = picture.and_then(|it| base.as_ref().unwrap_or(url).join(&it).ok());
    // A copy has none of the spare room that joining may have left.
    Description { fields, picture: picture.as_ref().filter(|it| is_web_link(it)).cloned() }
}

/// The first that is not blank, of the base and of each tag that [`FIELDS`] names.
fn tags_in(page: &str, syntax: Syntax) -> BTreeMap<&'static str, String> {
    let (mut tags, mut is_in_title, mut open_drawings) = (BTreeMap::new(), false, 0_usize);
    let mut note = |name, text: &[u8]| {
        let text = String::from_utf8_lossy(text);
        if tidy(&text, 1).is_some() {
            tags.entry(name).or_insert_with(|| text.into_owned());
        }
    };
    for token in tokens(page.as_bytes(), syntax) {
        let follows_title = std::mem::take(&mut is_in_title);
        match &token {
            Token::StartTag(tag) => match &tag.name[..] {
                b"meta" => meta(tag).for_each(|(name, text)| note(name, text)),
                b"base" => note(BASE, attribute(tag, "href").unwrap_or_default()),
                b"svg" => open_drawings += usize::from(!tag.self_closing),
                // A drawing's title is its tooltip.
                b"title" => is_in_title = open_drawings == 0,
                _ => {}
            },
            Token::EndTag(tag) if **tag.name == *b"svg" => {
                open_drawings = open_drawings.saturating_sub(1);
            }
            Token::String(text) if follows_title => note(TITLE, text),
            _ => {}
        }
    }
    tags
}

/// One tag can give two, by its `property` and its `name`.
fn meta(tag: &StartTag<()>) -> impl Iterator<Item = (&'static str, &[u8])> {
    ["property", "name"].into_iter().filter_map(|key| {
        let (name, mut known) = (attribute(tag, key)?, FIELDS.iter().flat_map(|field| field.2));
        let known = known.find(|known| known.as_bytes().eq_ignore_ascii_case(name.trim_ascii()))?;
        Some((*known, attribute(tag, "content")?))
    })
}

fn tidy(text: &str, most_characters: usize) -> Option<String> {
    let words =
        text.split(|it: char| it.is_whitespace() || it.is_control()).filter(|it| !it.is_empty());
    let characters = words.flat_map(|word| [' '].into_iter().chain(word.chars())).skip(1);
    Some(String::from_iter(characters.take(most_characters))).filter(|line| !line.is_empty())
}

#[cfg(test)]
mod tests;
