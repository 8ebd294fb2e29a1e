//! What is neither an account's nor a room's history, such as aliases, and is written by ordinary commands.
//!
//! Only a last pass writes *entries*, and it notes each beforehand. Every pass begins by taking back
//! those that are noted. So a last pass that failed leaves nothing that Synapse may since have removed.

use std::{fmt, sync::Arc};

use anyhow::Result;
use halyard_model::Error;
use halyard_protocol::{
    Command,
    accounts::{DeleteAlias, DeleteRegistrationToken},
    email::{AddressId, RemoveAddress},
    files::FileKey,
    moving::{SHELF, SetSpelling, Unlink, Unmark},
    purging::SetBlock,
    push::{PusherId, SetPusher},
    sign_on::ExternalId,
};
use itertools::Itertools;
use ruma::{OwnedRoomAliasId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{
    Pass,
    target::{Target, digest, unless_refused},
};

const SHELVES: i64 = 256;
const NOTES_A_STEP: usize = 128;
const AT_ONCE: usize = 512;
/// A longer note would not fit in a key.
const LONGEST_NOTE: usize = 3900;

/// All that it takes to remove one. Its JSON is the name of its note.
#[derive(Serialize, Deserialize)]
pub enum Entry {
    Alias(OwnedRoomAliasId, OwnedRoomId, OwnedUserId),
    Block(OwnedRoomId),
    Link(ExternalId),
    Mark(FileKey),
    Pusher(PusherId),
    /// By its hash.
    RegistrationToken(String),
    Spelling(OwnedUserId),
    Address(OwnedUserId, AddressId),
}

pub async fn write<C: Command>(pass: &Arc<Pass>, entries: Vec<(Entry, C)>) -> Result<()> {
    let (mut notes, mut noted) = (Vec::new(), Vec::new());
    for (entry, command) in entries {
        let name = serde_json::to_string(&entry)?;
        if name.len() > LONGEST_NOTE {
            pass.report.damaged(entry, "its name is too long");
            continue;
        }
        notes.push((format!("{SHELF}{}", digest(&name).rem_euclid(SHELVES)), name));
        noted.push((entry, command));
    }
    let shelves = notes.into_iter().into_group_map();
    pass.for_each(AT_ONCE, shelves, |pass, (shelf, names)| note(pass, shelf, names, Some(1)))
        .await?;
    pass.for_each(AT_ONCE, noted, |pass, (entry, command)| async move {
        unless_refused(&pass, entry, pass.target.write(command).await)
    })
    .await
}

pub async fn take_back_all(pass: &Arc<Pass>) -> Result<()> {
    let at_once = AT_ONCE.isqrt();
    pass.for_each(at_once, pass.target.moved(SHELF).await?, |pass, shelf| async move {
        let names = Vec::from_iter(pass.target.notes_of(&shelf).await?.into_keys());
        let entries: Vec<Entry> = names.iter().map(|it| serde_json::from_str(it)).try_collect()?;
        pass.for_each(at_once, entries, take_back).await?;
        note(pass, shelf, names, None).await
    })
    .await
}

/// Those that the last of the passes wrote. They may have been removed since.
pub async fn noted(target: &Target) -> Result<Vec<Entry>> {
    let notes = target.notes(target.moved(SHELF).await?).await?;
    Ok(notes.iter().flat_map(|it| it.keys()).map(|it| serde_json::from_str(it)).try_collect()?)
}

async fn note(
    pass: Arc<Pass>,
    shelf: String,
    names: Vec<String>,
    value: Option<i64>,
) -> Result<()> {
    let mut steps = pass.target.steps_for(shelf);
    for some in names.chunks(NOTES_A_STEP) {
        steps.take((), some.iter().map(|name| (name.clone(), value)).collect()).await?;
    }
    Ok(())
}

async fn take_back(pass: Arc<Pass>, entry: Entry) -> Result<()> {
    let target = &pass.target;
    let outcome = match entry {
        Entry::Alias(alias, room, user) => {
            target.write(DeleteAlias { alias, user, room, moderates: true }).await
        }
        Entry::Address(user, id) => target.write(RemoveAddress { user, id }).await,
        Entry::Block(room) => target.write(SetBlock { room, block: None }).await,
        Entry::Link(id) => target.steps_for(id.as_ref()).take(Unlink, Vec::new()).await,
        Entry::Mark(file) => target.steps_for(file.as_ref()).take(Unmark, Vec::new()).await,
        Entry::Spelling(user) => target.write(SetSpelling { user, account: None }).await,
        Entry::Pusher(id) => target.write(SetPusher { id, pusher: None }).await,
        Entry::RegistrationToken(token_hash) => {
            target.write(DeleteRegistrationToken { token_hash }).await
        }
    };
    // It was noted, and never written.
    let is_absent = |error: &_| matches!(error, Error::Refused { status: 404, .. });
    outcome.or_else(|it| if it.downcast_ref().is_some_and(is_absent) { Ok(()) } else { Err(it) })
}

impl fmt::Display for Entry {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Alias(alias, ..) => alias.fmt(out),
            Self::Spelling(user) => user.fmt(out),
            Self::Address(user, _) => write!(out, "an email address of {user}"),
            Self::Block(room) => write!(out, "the block on {room}"),
            Self::Link(_) => out.write_str("a single sign-on identity"),
            Self::Mark(file) => write!(out, "the mark on {}", file.as_ref()),
            Self::Pusher(id) => write!(out, "a pusher of {}", id.user),
            Self::RegistrationToken(_) => out.write_str("a registration token"),
        }
    }
}
