//! What a leader remembers about an owner between commands. It can always be rebuilt from rows.

use std::any::Any;

#[derive(Default)]
pub(crate) struct Memo {
    pub value: Option<Box<dyn Any + Send>>,
    pub bytes: usize,
}
