//! Answers that list a room's state, however many keys it has.

use futures::{Stream, StreamExt, TryStreamExt, stream};
use halyard_http::{Listed, MaybeStreamed, unless_large};
use halyard_model::{Position, Result};
use halyard_protocol::history::State;

use crate::reader::{Reader, Select};

/// How an answer `R` is made of items `T`.
pub struct Listing<T, R> {
    pub non_members: bool,
    pub whole: fn(Vec<T>) -> R,
    /// What stands before and after the items of one that is paged.
    pub frame: [&'static str; 2],
    pub write: fn(&T) -> String,
}

impl<T: Send + 'static, R> Listing<T, R> {
    pub async fn answer(
        self,
        reader: Reader,
        at: Option<Position>,
        items: impl Fn(&Reader, State) -> Vec<T> + Send + Sync + 'static,
    ) -> Result<Listed<R>> {
        let Self { non_members, whole, frame, write } = self;
        let select = if non_members { Select::All } else { Select::Members };
        if let Some(state) = unless_large(reader.state_and_deleted(at, select)).await? {
            let response = whole(items(&reader, state));
            return Ok(Listed::Whole(MaybeStreamed(reader.ctx, None, response)));
        }
        let pages = reader.state_in_pages(at, [non_members, true], items).await?;
        Ok(paged(frame.map(String::from), pages, write))
    }
}

/// The items of `pages`, between the two parts of `frame`.
pub fn paged<T: 'static, R>(
    frame: [String; 2],
    pages: impl Stream<Item = Result<Vec<T>>> + Send + 'static,
    write: fn(&T) -> String,
) -> Listed<R> {
    let mut comma = "";
    let pages = pages.map_ok(move |page| {
        let mut text = String::new();
        for item in &page {
            text.extend([std::mem::replace(&mut comma, ","), &write(item)]);
        }
        text
    });
    let [before, after] = frame.map(|text| stream::iter([Ok(text)]));
    Listed::Paged(before.chain(pages).chain(after).boxed())
}
