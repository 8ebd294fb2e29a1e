//! The patterns of push rules, in which `?` stands for one character and `*` for any number.
//!
//! Matching keeps a bit for each prefix of the pattern, and steps them all at once. So no pattern
//! takes more than one pass over the text, or more memory than a few times its own length.

use std::collections::BTreeMap;

use crate::effort::Effort;

/// What a plain search passes over in one step of [`Effort`].
const BYTES_A_STEP: usize = 8;
pub const WILDCARDS: [char; 2] = ['?', '*'];

/// A text in lower case, since case never matters.
pub struct Text(String);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Extent {
    Whole,
    /// Any part that neither starts nor ends inside a word.
    Words,
}

#[derive(Clone, Copy)]
enum Token {
    Character(char),
    AnyOne,
    AnyNumber,
}

impl Text {
    pub fn new(text: &str) -> Self {
        Self(lower_case(text))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn matches(&self, pattern: &str, extent: Extent, effort: &Effort) -> bool {
        let pattern = lower_case(pattern);
        let tokens = pattern.chars().map(|character| match character {
            '?' => Token::AnyOne,
            '*' => Token::AnyNumber,
            other => Token::Character(other),
        });
        // Most keywords are in few messages, and a plain search says so much sooner.
        let longest = pattern.split(WILDCARDS).max_by_key(|run| run.len());
        effort.spend(pattern.len())
            && self.contains(longest.unwrap_or_default(), effort)
            && self.search(tokens, extent, effort)
    }

    /// Here `?` and `*` stand for themselves.
    pub fn has_words(&self, words: &str, effort: &Effort) -> bool {
        let words = lower_case(words);
        self.contains(&words, effort)
            && self.search(words.chars().map(Token::Character), Extent::Words, effort)
    }

    fn contains(&self, part: &str, effort: &Effort) -> bool {
        effort.spend(self.0.len() / BYTES_A_STEP) && self.0.contains(part)
    }

    fn search(&self, tokens: impl Iterator<Item = Token>, extent: Extent, effort: &Effort) -> bool {
        let mut tokens = tokens.peekable();
        if tokens.peek().is_none() {
            return self.0.is_empty();
        }
        let mut prefixes = Prefixes::new(tokens);
        if prefixes.length > self.0.len() || !effort.spend(self.0.len() * prefixes.matched.len()) {
            return false;
        }
        let characters = self.0.char_indices().map(|(at, next)| (at, Some(next)));
        for (at, next) in characters.chain([(self.0.len(), None)]) {
            let is_edge = extent == Extent::Words && is_edge(&self.0, at);
            if is_edge || at == 0 {
                prefixes.begin();
            }
            if (is_edge || next.is_none()) && prefixes.has_whole() {
                return true;
            }
            next.into_iter().for_each(|character| prefixes.step(character));
        }
        false
    }
}

/// Whether this offset is not inside a word.
pub fn is_edge(text: &str, at: usize) -> bool {
    let is_word = |at| {
        text.as_bytes().get(at).is_some_and(|it: &u8| it.is_ascii_alphanumeric() || *it == b'_')
    };
    at == 0 || !(is_word(at - 1) && is_word(at))
}

/// Character by character, so that a word is the same wherever it stands.
pub fn lower_case(text: &str) -> String {
    text.chars().map(lower).collect()
}

/// Whether `text` matches a pattern in lower case that has no wildcard.
pub fn is_same(text: &str, pattern: &str) -> bool {
    text.chars().map(lower).eq(pattern.chars())
}

fn lower(character: char) -> char {
    match character.to_lowercase().next() {
        Some('ς') => 'σ',
        lower => lower.unwrap_or(character),
    }
}

/// Bit `n` of each set is about the prefix that holds `n` tokens other than `*`.
struct Prefixes {
    length: usize,
    /// Those that the text so far ends with.
    matched: Vec<u64>,
    before_any_one: Vec<u64>,
    before_any_number: Vec<u64>,
    /// The sets of those before each character, without their empty parts. Sorted.
    before_character: Vec<((char, usize), u64)>,
}

impl Prefixes {
    fn new(tokens: impl Iterator<Item = Token>) -> Self {
        let (mut before_any_one, mut before_any_number) = (vec![0], vec![0]);
        let (mut before_character, mut length) = (BTreeMap::new(), 0);
        for token in tokens {
            let (part, bit) = (length / 64, 1 << (length % 64));
            match token {
                Token::Character(it) => *before_character.entry((it, part)).or_default() |= bit,
                Token::AnyOne => before_any_one[part] |= bit,
                Token::AnyNumber => before_any_number[part] |= bit,
            }
            length += usize::from(!matches!(token, Token::AnyNumber));
            before_any_one.resize(length / 64 + 1, 0);
            before_any_number.resize(length / 64 + 1, 0);
        }
        let (matched, before_character) =
            (vec![0; length / 64 + 1], before_character.into_iter().collect());
        Self { length, matched, before_any_one, before_any_number, before_character }
    }

    fn begin(&mut self) {
        self.matched[0] |= 1;
    }

    fn has_whole(&self) -> bool {
        self.matched[self.length / 64] >> (self.length % 64) & 1 == 1
    }

    fn step(&mut self, character: char) {
        let first = self.before_character.partition_point(|((it, _), _)| *it < character);
        let mut own = self.before_character[first..].iter().peekable();
        let mut carry = 0;
        for (part, matched) in self.matched.iter_mut().enumerate() {
            let own = own.next_if(|(key, _)| *key == (character, part)).map_or(0, |it| it.1);
            let growing = *matched & (own | self.before_any_one[part]);
            *matched = (growing << 1) | carry | (*matched & self.before_any_number[part]);
            carry = growing >> 63;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Extent::*, *};

    #[test]
    fn patterns_match_as_the_spec_says() {
        for (pattern, extent, text, expected) in [
            ("ex*ple", Words, "An example event.", true),
            ("ex*ple", Words, "exple", true),
            ("ex*ple", Words, "An exciting triple-whammy", true),
            ("ex*ple", Words, "examples", false),
            ("lunc?*", Whole, "Lunch plans", true),
            ("lunc?*", Whole, "LUNCH", true),
            ("lunc?*", Whole, " lunch", false),
            ("lunc?*", Whole, "lunc", false),
            ("lunch", Whole, "lunch plans", false),
            ("ha??est", Words, "the harvest is in", true),
            ("h**t", Words, "the harvest is in", true),
            ("@room", Words, "all@room!", true),
            ("cat", Words, "cats, a bobcat and a cat", true),
            ("cat", Words, "cats and a bobcat", false),
            ("?zmir", Whole, "İzmir", true),
            ("ΟΔΟΣ", Words, "η οδος", true),
            ("a*b", Words, "a\nb", true),
            ("*", Whole, "", true),
            ("", Whole, "", true),
            ("", Words, "a b", false),
        ] {
            assert_eq!(
                Text::new(text).matches(pattern, extent, &Effort::unlimited()),
                expected,
                "{pattern} in {text}"
            );
        }
    }

    #[test]
    fn a_name_is_no_pattern() {
        assert!(Text::new("hello a* there").has_words("A*", &Effort::unlimited()));
        assert!(!Text::new("at a loss").has_words("A*", &Effort::unlimited()));
    }

    #[test]
    fn a_pattern_may_have_any_length() {
        let effort = &Effort::unlimited();
        for pairs in [31, 32, 33, 64, 2000] {
            let text = Text::new(&"ab".repeat(pairs));
            assert!(text.matches(&"a?".repeat(pairs), Whole, effort));
            assert!(text.matches(&format!("{}*", "a*?".repeat(pairs)), Words, effort));
            assert!(!text.matches(&"?a".repeat(pairs), Words, effort));
            assert!(!text.matches(&"a?".repeat(pairs - 1), Words, effort));
        }
    }
}
