//! Moves a Synapse's data into a running cluster of the same name. It only reads what is Synapse's.
//!
//! A move takes any number of [passes](halyard_protocol::moving) while Synapse runs, and a last one
//! once it has stopped. Each sends what differs from the notes that earlier ones left:
//!
//! | Of | The note is |
//! |---|---|
//! | A room's events and receipts, which only accumulate | How far in Synapse's streams the room has come |
//! | Each part of an account, which is overwritten | A digest of it |
//! | A file | That it was copied |
//! | An [entry](entries), which only a last pass writes | That the next pass is to take it back |
//!
//! So no pass needs a snapshot or holds a lock, and one that is cut short is simply run again.
//! Any series of passes ends as one pass into an empty cluster would.
//! Only a last one makes rooms writable and starts pushes. What cannot be taken back, such as
//! purging or sending to other servers, waits until it has found no damage.

mod accounts;
mod database;
mod entries;
mod files;
mod mas;
mod names;
mod pushers;
mod report;
mod rooms;
mod schema;
mod servers;
mod settings;
mod target;

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use halyard_cluster::Cluster;
use halyard_media::Media;
use halyard_model::now_ms;
use halyard_protocol::moving::FORMAT;
use ruma::UserId;
use tokio::task::JoinSet;

use crate::{database::Database, target::Target};
pub use crate::{
    mas::settings::{Provider, Settings as MasSettings},
    names::moved_registration_tokens,
    report::Report,
    settings::Settings,
};

/// The owner of the notes on the move as a whole.
const MOVE: &str = "the move";
const PASS: &str = "pass";
/// Absent if the importer of format 5 began the move, whose notes lack what must be taken back.
const BEGUN_IN: &str = "begun in format";
const HAS_ENDED: &str = "has ended";
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// Synapse may be running.
    Ahead,
    /// The move ends with this pass, unless it finds damage that is not accepted.
    Last { accepts_damage: bool },
}

struct Pass {
    settings: Settings,
    database: Database,
    mas: Option<mas::Service>,
    target: Target,
    report: Arc<Report>,
    is_last: bool,
    ending: rooms::Ending,
    /// Gathered from the accounts in a last pass, which links each to its user.
    nameless_tokens: parking_lot::Mutex<Vec<(ruma::OwnedUserId, String)>>,
    /// Also gathered from the accounts.
    unfinished: parking_lot::Mutex<accounts::Unfinished>,
}

/// Reads all that a move would, and writes nothing.
pub async fn dry_run(settings: Settings) -> Result<Arc<Report>> {
    let pass = Pass::open(settings, Target::default(), true).await?;
    pass.copy_all().await?;
    servers::copy_debts(&pass).await?;
    Ok(pass.report.clone())
}

pub async fn import(
    settings: Settings,
    cluster: Cluster,
    media: &'static Media,
    stage: Stage,
) -> Result<Arc<Report>> {
    let mut target = Target { cluster: Some(cluster), media: Some(media), ..Target::default() };
    let notes = target.notes_of(MOVE).await?;
    ensure!(
        !notes.contains_key(HAS_ENDED),
        "the move into this cluster has ended. Another pass could bring back sessions and keys that \
         have been used up since. To move again, start with an empty cluster"
    );
    ensure!(
        notes.is_empty() || notes.contains_key(BEGUN_IN),
        "an earlier release of Halyard began the move into this cluster, and may have left what \
         Synapse has since removed. Start again with an empty cluster"
    );
    let whole_since =
        target.call(|cluster| async move { Ok(cluster.frontier().await?.whole_since) });
    target.whole_since = whole_since.await?;
    target.pass = now_ms().max(notes.get(PASS).map_or(0, |last| *last as u64 + 1));
    let pass = Pass::open(settings, target, stage != Stage::Ahead).await?;
    let before = if pass.is_last { Some(schema::require_rest(&pass).await?) } else { None };
    let mut whole = pass.target.steps_for(MOVE);
    let begun = [(PASS, pass.target.pass as i64), (BEGUN_IN, FORMAT.0.into())];
    whole.take((), begun.map(|(name, value)| (name.into(), Some(value))).into()).await?;
    entries::take_back_all(&pass).await?;
    pass.copy_all().await?;
    if let Stage::Last { accepts_damage } = stage {
        ensure!(
            before == Some(schema::require_rest(&pass).await?),
            "Synapse's database changed during the last pass. Stop Synapse, and run this again"
        );
        let may_end = || accepts_damage || !pass.report.has_damage();
        if may_end() {
            servers::copy_debts(&pass).await?;
        }
        if may_end() {
            rooms::end(&pass).await?;
        }
        if may_end() {
            accounts::close_unfinished(&pass).await?;
            accounts::sign_on::note_bridges(&pass).await?;
            servers::ask_again(&pass).await?;
            whole.note(HAS_ENDED, Some(1)).await?;
        }
    }
    Ok(pass.report.clone())
}

impl Pass {
    async fn open(settings: Settings, target: Target, is_last: bool) -> Result<Arc<Self>> {
        let report = Arc::new(Report::new(settings.features.clone()));
        let database = Database::new("Synapse", settings.database.clone(), report.clone());
        schema::require_known(&database).await?;
        let mut mas = None;
        if let Some(service) = settings.mas.clone() {
            mas = Some(mas::Service::open(service, &settings.server_name, report.clone()).await?);
        }
        Ok(Arc::new(Self {
            settings,
            database,
            mas,
            target,
            report,
            is_last,
            ending: Default::default(),
            nameless_tokens: Default::default(),
            unfinished: Default::default(),
        }))
    }

    async fn copy_all(self: &Arc<Self>) -> Result<()> {
        let copying = async {
            schema::list_left_behind(self).await?;
            servers::copy_keys(self).await?;
            // A room that is settled asks its members' accounts for their keywords.
            accounts::copy(self).await?;
            tokio::try_join!(rooms::copy(self), files::copy(self))?;
            if self.is_last {
                names::copy_aliases(self).await?;
                names::copy_spellings(self).await?;
                names::copy_registration_tokens(self).await?;
                // After the rooms, whose history would otherwise be pushed.
                pushers::copy(self).await?;
                servers::find_events_owed(self).await?;
            }
            Ok(())
        };
        let showing = async {
            loop {
                tokio::time::sleep(PROGRESS_EVERY).await;
                eprintln!("{}", self.report.progress());
            }
        };
        tokio::select! { done = copying => done, never = showing => never }
    }

    fn is_local(&self, user: &UserId) -> bool {
        user.server_name() == self.settings.server_name
    }

    /// Works on so many items at once, on all cores, until one fails.
    async fn for_each<T, Work: Future<Output = Result<()>> + Send + 'static>(
        self: &Arc<Self>,
        at_once: usize,
        items: impl IntoIterator<Item = T>,
        work: impl Fn(Arc<Self>, T) -> Work,
    ) -> Result<()> {
        let mut running = JoinSet::new();
        for item in items {
            if running.len() == at_once {
                running.join_next().await.expect("some are running")??;
            }
            running.spawn(work(self.clone(), item));
        }
        while let Some(ended) = running.join_next().await {
            ended??;
        }
        Ok(())
    }
}
