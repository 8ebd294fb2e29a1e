//! What Unicode's tables say of a character, as far as it decides where a token ends.

use std::borrow::Cow;

use icu_properties::props::{
    BinaryProperty, DefaultIgnorableCodePoint, Emoji, EnumeratedProperty, ExtendedPictographic,
    GeneralCategory, HangulSyllableType, LineBreak, RegionalIndicator, Script,
};
use unicode_normalization::{
    UnicodeNormalization,
    char::{decompose_compatible, is_combining_mark},
};

/// After a sign, it asks for its picture.
const AS_EMOJI: char = '\u{FE0F}';
pub const ZERO_WIDTH_SPACE: char = '\u{200B}';
/// After `#`, `*` or a digit, it makes an emoji of that.
pub const KEYCAP: char = '\u{20E3}';
/// A raised digit after no more letters than this is a power, as in `km²`, and otherwise marks a note.
const LONGEST_UNIT: usize = 2;
/// A character that stands for more, such as a whole blessing, is a token as it is.
const LONGEST_EXPANSION: usize = 7;

fn is_emoji(character: char) -> bool {
    !character.is_ascii()
        && (Emoji::for_char(character) || ExtendedPictographic::for_char(character))
}

/// Two of them make a flag.
pub fn is_half_a_flag(character: char) -> bool {
    RegionalIndicator::for_char(character)
}

/// Whether it is a token by itself.
pub fn stands_alone(character: char) -> bool {
    let is_written_without_spaces = || {
        use LineBreak as Break;
        matches!(Break::for_char(character), Break::ComplexContext | Break::Ideographic | Break::ConditionalJapaneseStarter)
            // Korean has spaces, but its particles join their words.
            || matches!(Script::for_char(character), Script::Han | Script::Hiragana | Script::Katakana | Script::Hangul)
    };
    !character.is_ascii()
        && (is_emoji(character)
            || GeneralCategory::for_char(character) == GeneralCategory::OtherSymbol
            || (character.is_alphanumeric() || is_combining_mark(character))
                && is_written_without_spaces())
}

/// How many characters it stands for, and whether they would join a Latin word.
fn expansion_of(character: char) -> (usize, bool) {
    let (mut length, mut is_latin) = (0, false);
    decompose_compatible(character, |part| {
        length += 1;
        is_latin |= part.is_ascii_alphanumeric();
    });
    (length, is_latin)
}

/// Whether it is a fraction or a note's mark, and so no part of the word that `before` ends with.
fn is_number_apart(character: char, before: &str) -> bool {
    let letters = || before.chars().rev().take_while(|it| it.is_alphabetic());
    match character {
        '¹' | '²' | '³' | '⁰' | '⁴'..='⁹' => letters().nth(LONGEST_UNIT).is_some(),
        _ => character.is_numeric() && expansion_of(character).0 > 1 && !character.is_alphabetic(),
    }
}

/// With full-width letters, half-width kana and ligatures in their usual forms, and without what is not seen, such as
/// soft hyphens. No sign becomes part of the word beside it.
pub fn normalized(text: &str) -> Cow<'_, str> {
    if text.is_ascii() {
        return text.into();
    }
    let (mut whole, mut pending) = (String::new(), String::new());
    let mut characters = text.chars().peekable();
    while let Some(character) = characters.next() {
        if character.is_ascii() {
            pending.push(character);
            continue;
        }
        let (length, is_latin) = expansion_of(character);
        // Normalizing would make syllables of the letters in `ㅋㅋㅠㅠ`.
        let is_korean_letter = Script::for_char(character) == Script::Hangul
            && HangulSyllableType::for_char(character) == HangulSyllableType::NotApplicable
            && character.is_alphabetic();
        if matches!(character, '©' | '®' | '™') && characters.peek() != Some(&AS_EMOJI) {
            pending.push(' ');
        } else if is_emoji(character) || is_korean_letter || length > LONGEST_EXPANSION {
            whole.extend(pending.drain(..).nfkc().chain([character]));
        } else if is_latin && !character.is_alphanumeric() {
            pending.extend([' ', character, ' ']);
        } else if is_number_apart(character, &pending) {
            pending.extend([' ', character]);
        } else if character == ZERO_WIDTH_SPACE || !DefaultIgnorableCodePoint::for_char(character) {
            pending.push(character);
        }
    }
    whole.extend(pending.nfkc());
    whole.into()
}
