//! Sends an account's parts, and notes what it has got under each name.

use anyhow::Result;
use halyard_protocol::moving::AccountPart;

use super::{Account, DEVICE, IDENTITY};
use crate::{
    Pass,
    target::{NewNotes, STEP_BYTES, digest},
};

/// Stands for a digest until the last part of its name has been taken, so that a later pass sends
/// all again or removes it. A restore leaves it in each note of an account that it brings back in part.
const INCOMPLETE: i64 = 0;

pub struct Unsent {
    name: String,
    part: Option<AccountPart>,
    /// What the name's note is afterwards.
    note: Option<i64>,
}

impl Account<'_> {
    /// Has `parts` sent, unless they are what was last sent under this name. Says whether they are new.
    pub fn set(&mut self, name: impl Into<String>, parts: Vec<AccountPart>) -> bool {
        self.set_as(name.into(), digest(&parts), parts)
    }

    pub fn set_as(&mut self, name: String, digest: i64, parts: Vec<AccountPart>) -> bool {
        let is_new = !parts.is_empty() && self.notes.get(&name) != Some(&digest);
        if is_new {
            parts.into_iter().for_each(|part| self.push(&name, part));
            self.note(name, Some(digest));
        }
        is_new
    }

    pub fn push(&mut self, name: &str, part: AccountPart) {
        self.unsent.push(Unsent { name: name.into(), part: Some(part), note: Some(INCOMPLETE) });
    }

    /// It is left only if all parts of that name are taken.
    pub fn note(&mut self, name: String, note: Option<i64>) {
        match self.unsent.last_mut().filter(|last| last.name == name) {
            Some(last) => last.note = note,
            None => self.unsent.push(Unsent { name, part: None, note }),
        }
    }

    /// Goes before a part that deletes what has these names. That is sent again, should it come back.
    pub fn spoil(&mut self, is_meant: impl Fn(&String) -> bool) {
        let whole = self.notes.iter().filter(|(name, note)| **note != INCOMPLETE && is_meant(name));
        for name in Vec::from_iter(whole.map(|(name, _)| name.clone())) {
            self.note(name, Some(INCOMPLETE));
        }
    }

    /// Sends many parts in each step. If one is refused, the rest go one by one.
    pub async fn flush(&mut self, pass: &Pass) -> Result<()> {
        let mut most_bytes = STEP_BYTES;
        loop {
            let mut unsent = std::mem::take(&mut self.unsent);
            for later in unsent.iter_mut().filter(|it| self.refused.contains(&it.name)) {
                later.note = Some(INCOMPLETE);
            }
            let steps = steps(&unsent, most_bytes)?;
            let Some((nth, refusal)) = self.steps.send(&steps).await? else { return Ok(()) };
            self.unsent = unsent.split_off(steps[..nth].iter().map(|(_, notes)| notes.len()).sum());
            if std::mem::take(&mut most_bytes) > 0 {
                continue;
            }
            let name = self.unsent.remove(0).name;
            if name == IDENTITY {
                return Err(refusal.into());
            }
            // It must not keep the session that an earlier pass gave it.
            if let Some(device) = name.strip_prefix(DEVICE) {
                self.unsent.retain(|it| it.name != name);
                let part = vec![AccountPart::NoDevice(device.into())];
                self.steps.take(part, super::names_of(device).map(|it| (it, None)).into()).await?;
            }
            pass.report.damaged(format!("{}, {name}", self.user), refusal);
            self.refused.insert(name);
        }
    }
}

/// Each has one note for each of `unsent`.
fn steps(unsent: &[Unsent], most_bytes: usize) -> Result<Vec<(Vec<AccountPart>, NewNotes)>> {
    let (mut steps, mut bytes) = (Vec::<(Vec<_>, NewNotes)>::new(), most_bytes);
    for Unsent { name, part, note } in unsent {
        if bytes >= most_bytes || matches!(part, Some(AccountPart::LaterOneTimeKeys(..))) {
            steps.push(Default::default());
            bytes = 0;
        }
        bytes += name.len() + postcard::experimental::serialized_size(part)?;
        let (parts, notes) = steps.last_mut().expect("one has been begun");
        parts.extend(part.clone());
        notes.push((name.clone(), *note));
    }
    Ok(steps)
}
