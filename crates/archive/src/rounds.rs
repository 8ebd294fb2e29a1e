//! The log leader's side: the rounds.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use halyard_cluster::{Cluster, outlet::Acting};
use halyard_model::ReignKind;
use halyard_replica::Generation;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Condition, DAY_MS, Objects, Owner, PROMISED_LAG, ReadCondition, ReadExpiryLag,
    claim::Claimant,
    cuts::{Cut, CutName, Round, Step},
    expiry,
    gathering::{Draft, SILENCE, Stores},
    now_ms,
    objects::Reserve,
    opening::{Opened, history_of},
    orders::Keep,
    reach, report,
    standing::Warden,
};

const INTERVAL: Duration = Duration::from_secs(2);
/// While the archive is catching up.
const SHORT_INTERVAL: Duration = Duration::from_millis(100);
const LEAD_CHECK_INTERVAL: Duration = Duration::from_millis(250);
const COMPLAIN_EVERY: Duration = Duration::from_secs(60);
/// After a start, the archive gets so long to show that this cluster is not the server.
const FIRST_LOOK: Duration = Duration::from_secs(5);
pub const UNPROVEN: &str = "the log has yet to agree with every partition";

pub struct Leader<'a> {
    cluster: &'a Cluster,
    pub warden: &'a Warden,
    pub objects: &'a Objects,
    pub owner: &'a Owner,
    pub claimant: &'a Claimant<'a>,
    condition: &'a Mutex<Option<Condition>>,
    /// As the last round left it, unless it has to be read again.
    pub last: Option<Opened>,
    stores: Stores,
}

/// Runs the rounds whenever this node leads the log.
pub async fn lead(
    cluster: Cluster,
    warden: Arc<Warden>,
    objects: Objects,
    owner: Owner,
    keep_days: u16,
) {
    let condition = Arc::new(Mutex::new(None));
    let now = {
        let condition = condition.clone();
        move || Some(Condition { asked_at_ms: now_ms(), ..condition.lock().clone()? })
    };
    let answering = now.clone();
    cluster.network().on(move |ReadCondition| std::future::ready(answering()));
    let answering = now.clone();
    let lag = move || answering().unwrap_or_default().expiry_lag;
    cluster.network().on(move |ReadExpiryLag| std::future::ready(lag()));
    cluster.network().spawn(reach::watch(
        cluster.clone(),
        warden.clone(),
        objects.clone(),
        now.clone(),
    ));
    let until = async |leads: bool| {
        while warden.log_term().is_some() != leads {
            report(now());
            sleep(LEAD_CHECK_INTERVAL).await;
        }
    };
    loop {
        until(true).await;
        *condition.lock() = Some(Condition { since_ms: now_ms(), ..Condition::default() });
        let (cluster, warden, objects, owner, condition) =
            (&cluster, &*warden, &objects, &owner, &*condition);
        let (stores, claimant) = (Stores::default(), &Claimant::new(objects, cluster, warden));
        let leader =
            Leader { cluster, warden, objects, owner, claimant, condition, last: None, stores };
        let is_ours = || claimant.is_entitled();
        let note = |trouble, lag| {
            if let Some(it) = &mut *condition.lock() {
                (it.expiry_trouble, it.expiry_lag) = (trouble, lag);
            }
        };
        tokio::select! {
            () = until(false) => {}
            never = leader.run() => match never {},
            never = claimant.renew() => match never {},
            () = async {
                sleep(FIRST_LOOK).await;
                warden.note_silent_archive();
                std::future::pending().await
            } => {}
            never = expiry::run(objects, keep_days, is_ours, note) => match never {},
        }
        *condition.lock() = None;
        warden.note_by_archive(Acting::Undecided);
    }
}

impl Leader<'_> {
    async fn run(mut self) -> Infallible {
        let mut complained: Option<Instant> = None;
        loop {
            let began = Instant::now();
            let (is_catching_up, trouble) =
                self.round().await.unwrap_or_else(|error| (false, Some(format!("{error:#}"))));
            if let Some(trouble) = &trouble
                && complained.is_none_or(|at| at.elapsed() >= COMPLAIN_EVERY)
            {
                tracing::warn!(trouble, "the archive is falling behind");
                complained = Some(began);
            }
            self.note(|condition| condition.trouble = trouble);
            sleep_until(began + if is_catching_up { SHORT_INTERVAL } else { INTERVAL }).await;
        }
    }

    pub fn note(&self, edit: impl FnOnce(&mut Condition)) {
        self.condition.lock().as_mut().map(edit);
    }

    /// Returns whether the next round should follow at once, and why some partition made no progress.
    async fn round(&mut self) -> Result<(bool, Option<String>)> {
        let (frontier, time_ms) = (self.cluster.frontier().await?, now_ms());
        let opened = self.open(&frontier).await;
        self.warden.note_silent_archive();
        let Opened { archive, newest, mut tip, is_copy, read_again_at } = opened?;
        let written = tip.iter().flat_map(|tip| tip.tracks.values()).flat_map(|it| &it.written);
        let oldest_ms = written.map(|it| it.base.time_ms).min();
        self.note(|it| it.has_old_base = oldest_ms.is_some_and(|it| it + 2 * DAY_MS < time_ms));
        // Otherwise it may lack commits on which others build.
        ensure!(
            frontier.reign_kind == ReignKind::Ordinary && frontier.unproven.is_empty(),
            UNPROVEN
        );
        let after = tip.as_ref().map(|tip| tip.name);
        let terms = frontier.least_terms.iter().copied().chain(self.warden.log_term());
        let generations = terms.map(Generation::of).chain(tip.as_ref().map(|tip| tip.generation));
        let generation = generations.max().unwrap_or_default();
        let history = Some(history_of(&frontier));
        let turn = tip.as_ref().map_or(0, |tip| {
            tip.turn.unwrap_or_default() + u64::from(!tip.is_of(frontier.epoch, history))
        });
        tip.take_if(|_| is_copy);
        let mut keys = tip.as_ref().and_then(|tip| tip.keys.clone()).unwrap_or_default();
        keys.extend(self.objects.cipher.key_id());
        let kept = self.warden.record().await?.kept;
        let mut draft = Draft {
            objects: self.objects.clone(),
            archive: archive.id,
            round: Round::after(newest, time_ms),
            time_ms,
            generation,
            tracks: tip.as_ref().map(|tip| tip.tracks.clone()).unwrap_or_default(),
            step: Step { after, slices: Vec::new() },
            proven: BTreeSet::new(),
            troubles: BTreeMap::new(),
            frontier,
        };
        self.stores.gather(self.cluster.network(), &mut draft, tip.as_ref()).await;

        let Draft { round, frontier, generation, tracks, step, proven, troubles, .. } = draft;
        let is_whole =
            frontier.map.partition_ids().zip(&frontier.partitions).all(|(id, target)| {
                proven.contains(&id) && tracks.get(&id).is_some_and(|it| it.restores(target))
            });
        let is_behind = frontier
            .map
            .partition_ids()
            .zip(&frontier.partitions)
            .any(|(id, target)| tracks.get(&id).is_none_or(|it| !it.has_reached(target)));
        let cut = Cut {
            name: CutName { round, time_ms, is_whole, random: rand::random() },
            replaced: frontier.replaced.to_vec(),
            owner: Some(self.owner.clone()),
            history,
            turn: Some(turn),
            seat: self.warden.site.seat.clone(),
            keys: Some(keys),
            kept,
            frontier: Arc::unwrap_or_clone(frontier),
            generation,
            tracks,
        };
        let is_repeat = |tip: &Cut| {
            Some(tip.name) == newest
                && (&tip.tracks, tip.history) == (&cut.tracks, cut.history)
                && tip.frontier.partitions.len() == cut.frontier.partitions.len()
                && (!is_whole
                    || (tip.name.is_whole && tip.frontier.position == cut.frontier.position))
        };
        let tip = match tip.filter(is_repeat) {
            Some(tip) if !must_show_lag(&tip, &cut) => tip,
            repeated => {
                let reserve = if repeated.is_some() { Reserve::FULL } else { Reserve::FOR_RENEWAL };
                // The archive's own disk may have gone back.
                if let Some(after) = after {
                    self.objects.require(&after.to_string()).await?;
                }
                self.objects.put_cut(&step, &cut, reserve).await.map(|()| cut)?
            }
        };
        if is_copy {
            self.remember(archive).await?;
        }
        if is_whole {
            self.note(|condition| condition.whole_at_ms = Some(time_ms));
        }
        let trouble = troubles.first_key_value().map(|(id, why)| format!("partition-{id}: {why}"));
        self.release_entries(&tip);
        self.last = Some(Opened {
            archive,
            newest: Some(tip.name),
            tip: Some(tip),
            is_copy: false,
            read_again_at,
        });
        Ok((is_behind && !step.slices.is_empty(), trouble))
    }

    /// A store that misses this only keeps its entries for longer.
    fn release_entries(&self, cut: &Cut) {
        let (map, network) = (&cut.frontier.map, self.cluster.network());
        let held = cut.tracks.iter().flat_map(|(id, track)| {
            let holders = map.partitions[usize::from(id.0)].holders();
            holders.map(|node| (node, (*id, track.cursor.bookmark)))
        });
        for (node, bookmarks) in held.into_group_map() {
            if let Some(node) = map.nodes.get(node).filter(|node| node.live) {
                let call = network.call_unless_silent(&node.address, Keep(bookmarks), SILENCE);
                network.spawn(async { drop(call.await) });
            }
        }
    }
}

/// While no store makes progress, a cut must still name the commits that the archive lacks. Otherwise
/// a restore or a takeover would take it for complete. The second such cut comes within the promised
/// lag, so that a restore sees whether the commits had stopped by then.
fn must_show_lag(tip: &Cut, next: &Cut) -> bool {
    let age = Duration::from_millis(next.name.time_ms.abs_diff(tip.name.time_ms));
    tip.commits() != next.commits() && (tip.name.is_whole || age > PROMISED_LAG / 2)
}
