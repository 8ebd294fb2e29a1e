//! Makes sure, before each round, that the archive is this cluster's, and finds where to go on.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use halyard_model::{Era, Frontier};
use tokio::time::Instant;

use crate::{
    Moment,
    cuts::{Cut, CutName, Label},
    objects::{Reserve, unless_damaged},
    rounds::Leader,
    standing::{Known, Mandate, Record, Site, Standing},
};

/// A cluster from which the claim was taken adds cuts until its next renewal.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(6);

pub struct Opened {
    pub archive: Known,
    /// The name of the last cut, which may be damaged.
    pub newest: Option<CutName>,
    /// The last that can be read.
    pub tip: Option<Cut>,
    /// A copy that was made while the archive grew may lack any object, so no new cut builds on it.
    /// An archive counts as one if it needs a secret that `cluster.key` has lost, or has a later format
    /// than the cluster, which may be on its way back to a release that cannot read that.
    pub is_copy: bool,
    pub read_again_at: Option<Instant>,
}

impl Leader<'_> {
    /// All is read again after a failure, since a write that seemed to fail may not have, and if
    /// someone has emptied, exchanged or claimed the archive.
    pub async fn open(&mut self, log: &Frontier) -> Result<Opened> {
        let (objects, last, record) = (self.objects, self.last.take(), self.warden.record().await?);
        ensure!(record.standing >= Standing::Heir, "this cluster is not the server");
        let label = unless_damaged(objects.label().await).inspect_err(|_| self.claimant.doubt())?;
        let (label, print) = label.flatten().unzip();
        let found = label.as_ref().zip(print).map(|(label, print)| Known { id: label.id, print });
        let is_due =
            last.as_ref().and_then(|it| it.read_again_at).is_some_and(|at| at <= Instant::now());
        let opens = |cut: &Cut| cut.keys.iter().all(|keys| objects.cipher.has_all(keys));
        if let Some(last) = last.filter(|last| Some(last.archive) == found && !is_due)
            && last.tip.iter().all(opens)
            && record.mandate != Mandate::New
            && self.claimant.holds_at(log)
        {
            return Ok(last);
        }
        let read = self.read_own(log, &record, label.as_ref()).await;
        let (newest, tip) = read.inspect_err(|_| self.claimant.doubt())?;
        // Old data at the server's old addresses does not replace a server that has moved since.
        let has_moved =
            |tip: &Cut| !self.warden.site.replaces(&Site::of(&tip.frontier.map, tip.seat.clone()));
        if (record.standing, record.mandate) == (Standing::Heir, Mandate::Inherited)
            && tip.as_ref().is_some_and(has_moved)
        {
            self.warden.change(&record, |it| it.standing = Standing::Rehearsal).await?;
            bail!("the server last ran at other addresses");
        }
        self.claimant.take(&record).await?;
        let archive = match found {
            Some(found) => found,
            None => {
                let id = record.archives.get(&objects.place()).map_or(rand::random(), |it| it.id);
                let label = Label { owner: self.owner.clone(), id };
                Known { id, print: objects.put_label(&label).await? }
            }
        };
        let twins = || record.archives.values().filter(|known| known.id == archive.id);
        let is_copy = match &tip {
            None => false,
            Some(tip) if !opens(tip) || tip.frontier.map.format() > log.map.format() => true,
            // After an upgrade or a restore, nothing says whether it is the original.
            Some(tip) if found.is_some() && twins().count() == 0 => {
                !Moment::of(objects.clone(), tip.clone()).is_complete().await?
            }
            Some(_) => twins().all(|known| *known != archive),
        };
        // One of another history would bring back what was given up.
        let whole = objects.newest_readable(|it| it.is_whole).await?.filter(opens);
        let whole = whole.filter(|whole| whole.is_of(log.epoch, Some(history_of(log))) && !is_copy);
        self.note(|it| {
            it.whole_at_ms = whole.map(|cut| it.whole_at_ms.unwrap_or(cut.name.time_ms))
        });
        if !is_copy {
            self.remember(archive).await?;
        }
        let read_again_at = (!is_due).then(|| Instant::now() + READ_AGAIN_AFTER);
        Ok(Opened { archive, newest, tip, is_copy, read_again_at })
    }

    pub async fn remember(&self, archive: Known) -> Result<()> {
        let note = |it: &mut Record| _ = it.archives.insert(self.objects.place(), archive);
        self.warden.change(&self.warden.record().await?, note).await
    }

    /// The last cut's name, and the last that can be read. Fails if they are not this cluster's.
    async fn read_own(
        &self,
        log: &Frontier,
        record: &Record,
        label: Option<&Label>,
    ) -> Result<(Option<CutName>, Option<Cut>)> {
        let objects = self.objects;
        let (newest, tip) =
            (objects.newest(|_| true).await?, objects.newest_readable(|_| true).await?);
        let is_kin = |tip: &Cut| tip.lineage().any(|epoch| log.lineage().any(|it| it == epoch));
        ensure!(
            label.is_none_or(|it| it.owner == *self.owner) && tip.as_ref().is_none_or(is_kin),
            "{objects} holds the history of another cluster, or of this one before its disks were \
             emptied. Restore from it, or name an empty archive"
        );
        if let Some(known) = record.archives.get(&objects.place())
            && label.map_or(tip.is_none(), |label| label.id != known.id)
        {
            bail!(
                "{objects} does not hold the archive that this cluster has written there. Mount \
                 its disk on every log and store node. If it is gone for good, run \
                 `halyard admin accept-archive`"
            );
        }
        if newest.is_none() {
            objects.require_room(Reserve::FULL).await?;
        }
        Ok((newest, tip))
    }
}

/// Within an epoch, it changes whenever the log records that history may be lost.
pub fn history_of(log: &Frontier) -> Era {
    log.era_at(log.whole_since)
}
