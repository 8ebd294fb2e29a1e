//! A page's tokens, by the HTML standard's tokenizer. No tree is built, since a page would choose its depth.

use html5gum::{DefaultEmitter, Emitter, ForwardingEmitter, StartTag, State, Token, Tokenizer};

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
    Tokenizer::new_with_emitter(page, Uncritical { emitter, syntax, is_self_closing: false })
        .flatten()
}

pub fn attribute<'a>(tag: &'a StartTag<()>, name: &str) -> Option<&'a [u8]> {
    Some(tag.attributes.get(name.as_bytes())?)
}

/// Keeps no parse errors. A run of text may have one for each byte, and all would be held until it ends.
struct Uncritical {
    emitter: DefaultEmitter,
    syntax: Syntax,
    is_self_closing: bool,
}

impl ForwardingEmitter for Uncritical {
    type Token = Token;

    fn inner(&mut self) -> &mut impl Emitter<Token = Token> {
        &mut self.emitter
    }

    fn emit_error(&mut self, _: html5gum::Error) {}

    fn set_self_closing(&mut self) {
        self.is_self_closing = true;
        Emitter::set_self_closing(&mut self.emitter);
    }

    /// A drawing's `<title/>` is whole, and must not make text of all that follows.
    fn emit_current_tag(&mut self) -> Option<State> {
        let is_whole = std::mem::take(&mut self.is_self_closing);
        let next = Emitter::emit_current_tag(&mut self.emitter);
        next.filter(|next| !(is_whole && matches!(next, State::RcData)))
    }

    fn adjusted_current_node_present_but_not_in_html_namespace(&mut self) -> bool {
        self.syntax == Syntax::Xml
    }
}

#[test]
fn a_run_of_faulty_bytes_is_one_token() {
    for faulty in ["\0", "\u{1}", "&#0;"] {
        assert_eq!(tokens(faulty.repeat(1000).as_bytes(), Syntax::Html).count(), 1, "{faulty:?}");
    }
}
