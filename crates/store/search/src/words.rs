//! Cuts a text, or a term that somebody has typed, into the tokens that are compared.
//!
//! A word matches in any case, with or without accents, and with any English ending. Chinese, Japanese and
//! some other scripts put no spaces between words. Each of their characters is a token, and a run of
//! them is sought as a phrase, so any part of a sentence is found without a dictionary.

use std::{borrow::Cow, collections::BTreeSet};

use frostem::{Algorithm, Stemmer};
use tantivy::tokenizer::{
    AsciiFoldingFilter, RawTokenizer, Token, TokenFilter, TokenStream, Tokenizer,
};
use unicode_normalization::{
    UnicodeNormalization,
    char::{canonical_combining_class, is_combining_mark},
};

use crate::characters::{KEYCAP, ZERO_WIDTH_SPACE, is_half_a_flag, normalized, stands_alone};

/// Longer words are compared by this many of their first characters.
const LONGEST_WORD: usize = 64;
const MOST_HIGHLIGHTS: usize = 8;

/// Their offsets are in the [`normalized`] text.
pub fn tokens(text: &str) -> Vec<Token> {
    let (text, stemmer) = (normalized(text), Stemmer::new(Algorithm::English));
    let (mut tokens, mut position, mut end_of_lone) = (Vec::new(), 0, None);
    let mut characters = text.char_indices().peekable();
    while let Some((from, first)) = characters.next() {
        let mut to = from + first.len_utf8();
        let keycap = characters.next_if(|it| matches!(first, '#' | '*') && it.1 == KEYCAP);
        to += keycap.map_or(0, |it| it.1.len_utf8());
        let compared = if keycap.is_some() || stands_alone(first) {
            if is_half_a_flag(first) {
                to += characters.next_if(|it| is_half_a_flag(it.1)).map_or(0, |it| it.1.len_utf8());
            }
            // No phrase runs over the end of a sentence.
            let is_gap = |end| text[end..from].chars().any(|it| it != ZERO_WIDTH_SPACE);
            position += usize::from(end_of_lone.replace(to).is_some_and(is_gap));
            text[from..to].to_owned()
        } else if first.is_alphanumeric() {
            let goes_on = |(_, next): &(usize, char)| {
                (next.is_alphanumeric() || !next.is_ascii() && is_combining_mark(*next))
                    && !stands_alone(*next)
            };
            while let Some((at, next)) = characters.next_if(goes_on) {
                to = at + next.len_utf8();
            }
            end_of_lone = None;
            stem(&stemmer, &text[from..to])
        } else {
            continue;
        };
        if compared.is_empty() {
            continue;
        }
        let (offset_from, offset_to) = (from, to);
        tokens.push(Token { offset_from, offset_to, position, text: compared, position_length: 1 });
        position += 1;
    }
    tokens
}

/// Whether people write the same word with and without it. By Unicode's combining classes, that is true of accents,
/// and of the vowel marks of Hebrew, Arabic and Syriac, but not of those of India's scripts.
fn is_optional(character: char) -> bool {
    const TATWEEL: char = '\u{0640}';
    character == TATWEEL || matches!(canonical_combining_class(character), 1 | 10..=36 | 200..)
}

/// In lower case and without accents, also those that Unicode does not take apart, as in `ł` and `ø`.
fn folded(word: &str) -> String {
    let bare = word.nfd().filter(|it| !is_optional(*it));
    // By way of the capitals, in which `ß` and `ss`, `ı` and `i`, and `ς` and `σ` are alike.
    let lower = String::from_iter(bare.flat_map(char::to_uppercase).flat_map(char::to_lowercase));
    let mut latin = AsciiFoldingFilter.transform(RawTokenizer::default());
    let mut whole = latin.token_stream(&lower);
    whole.next().map(|it| it.text.to_ascii_lowercase()).unwrap_or_default()
}

fn stem(stemmer: &Stemmer, word: &str) -> String {
    let plain = match word.is_ascii() {
        true => word[..word.len().min(LONGEST_WORD)].to_ascii_lowercase(),
        false => folded(word).chars().take(LONGEST_WORD).collect(),
    };
    match stemmer.stem(&plain) {
        Cow::Borrowed(same) if same.len() == plain.len() => plain,
        stem => stem.into_owned(),
    }
}

/// What somebody seeks: phrases that must all be there, in any order.
pub struct Sought(Vec<Phrase>);

pub struct Phrase {
    typed: String,
    /// Never empty.
    pub tokens: Vec<Token>,
}

impl Sought {
    /// A phrase is whatever is in double quotes or has no space in it. `None` if there is no word.
    pub fn parse(term: &str) -> Option<Self> {
        let mut typed = BTreeSet::new();
        let parts = Vec::from_iter(term.split(['"', '“', '”', '„']));
        for (nth, part) in parts.iter().enumerate() {
            // A mark that is never closed, as in `12" pizza`, quotes nothing.
            match nth % 2 == 1 && nth + 1 < parts.len() {
                true => typed.extend([part.trim()]),
                false => typed.extend(part.split_whitespace()),
            }
        }
        let phrase = |typed: &str| Phrase { typed: typed.into(), tokens: tokens(typed) };
        let phrases =
            Vec::from_iter(typed.into_iter().map(phrase).filter(|it| !it.tokens.is_empty()));
        (!phrases.is_empty()).then_some(Self(phrases))
    }

    pub fn phrases(&self) -> &[Phrase] {
        &self.0
    }

    /// Whether `text` has every token, though perhaps not in the right order.
    pub fn may_match(&self, text: &str) -> bool {
        let held = tokens(text);
        let mut sought = self.0.iter().flat_map(|phrase| &phrase.tokens);
        sought.all(|token| held.iter().any(|it| it.text == token.text))
    }

    /// What a client should mark in a text that matches: each phrase, and the forms of single words.
    pub fn highlights(&self, text: &str) -> BTreeSet<String> {
        let is_sought = |token: &Token| {
            self.0.iter().any(|it| matches!(&it.tokens[..], [only] if only.text == token.text))
        };
        let (written, found) = (normalized(text), tokens(text).into_iter().filter(is_sought));
        let forms =
            found.map(|it| format!("{:.LONGEST_WORD$}", &written[it.offset_from..it.offset_to]));
        let forms = BTreeSet::from_iter(forms.map(|form| form.to_lowercase()));
        let phrases = self.0.iter().filter(|it| it.tokens.len() > 1);
        let phrases = phrases.map(|it| it.typed.to_lowercase());
        forms.into_iter().take(MOST_HIGHLIGHTS).chain(phrases).collect()
    }
}

/// Gives [`tokens`] to the index.
#[derive(Clone)]
pub struct Words;

pub struct Stream(std::vec::IntoIter<Token>, Token);

impl Tokenizer for Words {
    type TokenStream<'a> = Stream;

    fn token_stream(&mut self, text: &str) -> Stream {
        Stream(tokens(text).into_iter(), Token::default())
    }
}

impl TokenStream for Stream {
    fn advance(&mut self) -> bool {
        self.0.next().map(|next| self.1 = next).is_some()
    }

    fn token(&self) -> &Token {
        &self.1
    }

    fn token_mut(&mut self) -> &mut Token {
        &mut self.1
    }
}
