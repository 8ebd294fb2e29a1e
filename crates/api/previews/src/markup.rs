//! A page's tokens, by the HTML standard's tokenizer. No tree is built, since a page would choose its depth.

use html5gum::{DefaultEmitter, Emitter, ForwardingEmitter, StartTag, Token, Tokenizer};

#[derive(Clone, Copy, PartialEq)]
pub enum Syntax {
    Html,
    /// Of XHTML, in which `<script/>` is whole, and CDATA is text.
    Xml,
}

pub fn tokens(page: &[u8], syntax: Syntax) -> impl Iterator<Item = Token> {
    let mut emitter = DefaultEmitter::default();
    // Otherwise what scripts and titles hold would be read as tags.
    emitter.naively_switch_states(syntax == Syntax::Html);
    Tokenizer::new_with_emitter(page, Uncritical(emitter, syntax)).flatten()
}

pub fn attribute<'a>(tag: &'a StartTag<()>, name: &str) -> Option<&'a [u8]> {
    Some(tag.attributes.get(name.as_bytes())?)
}

/// Keeps no parse errors. A run of text may have one for each byte, and all would be held until it ends.
struct Uncritical(DefaultEmitter, Syntax);

impl ForwardingEmitter for Uncritical {
    type Token = Token;

    fn inner(&mut self) -> &mut impl Emitter<Token = Token> {
        &mut self.0
    }

    fn emit_error(&mut self, _: html5gum::Error) {}

    fn adjusted_current_node_present_but_not_in_html_namespace(&mut self) -> bool {
        self.1 == Syntax::Xml
    }
}

#[test]
fn a_run_of_faulty_bytes_is_one_token() {
    for faulty in ["\0", "\u{1}", "&#0;"] {
        assert_eq!(tokens(faulty.repeat(1000).as_bytes(), Syntax::Html).count(), 1, "{faulty:?}");
    }
}
