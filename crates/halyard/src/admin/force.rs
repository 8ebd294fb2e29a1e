//! The operator's way past the recovery wait, and past lost history.
//!
//! Nothing changes until there is a [plan](super::reshaping) for every partition. Then the log is
//! sealed, the waiting groups go on with the nodes that answer, and the log is renewed in a new epoch
//! from what the partitions then hold. Each step follows from the disks alone.
//!
//! The seal is durable, so if this is cut short the cluster refuses requests until it has been run again.
//!
//! No partition keeps the log sealed. One that has lost its majority meanwhile, or whose step fails for
//! any other reason, is left out of the renewal as it is, and can be forced later.

mod finding;

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    time::Duration,
};

use anyhow::{Context, Error, Result, bail, ensure};
use futures::{
    StreamExt, TryStreamExt,
    future::{join_all, try_join_all},
    stream,
};
use halyard_cluster::admin::SeedHalf;
use halyard_log::recovery::{Renew, Reshape, Suspend, SuspendAgain};
use halyard_model::{ClusterMap, Epoch, Ordered, PartitionId, Role};
use halyard_partition::{GiveUpChild, OpenChild, SaveUnshed, SplitAgain};
use halyard_replica::{Generation, GroupId, Phase};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::finding::{Finder, GROUPS_AT_ONCE};
use super::{
    calls::{BeginGeneration, Force, Inspected, TakeStock},
    lost,
    remote::{Remote, Survey},
    reshaping::{Fate, Plan, Unshed},
};

const PATIENCE: Duration = Duration::from_secs(120);
/// A leader that has just lost its majority has noticed by then.
const STEP_DOWN_TIME: Duration = Duration::from_secs(2);
/// Long enough for a node to restart.
const WAIT_FOR_MAJORITY: Duration = Duration::from_secs(15);
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

pub async fn run(remote: &Remote, is_accepted: bool) -> Result<()> {
    let mut survey = remote.survey().await?;
    let mut lost = lost::history(remote, &survey).await;
    // Only a partition's leader can tell of a loss, and it may just be changing.
    let seems_well = lost.is_empty() && stuck_groups(&survey).is_empty() && !survey.is_sealed;
    let is_in_doubt =
        |group| awaited(&survey, group).next().is_some() && survey.leader(group).is_some();
    if seems_well || survey.groups().any(|(group, ..)| is_in_doubt(group)) {
        sleep(STEP_DOWN_TIME).await;
        survey = remote.survey().await?;
        lost = lost::history(remote, &survey).await;
    }
    let mut left_out = BTreeSet::new();
    if survey.is_sealed {
        (survey, left_out) = await_majorities(remote).await?;
    }
    let stuck = stuck_groups(&survey);
    ensure!(
        !stuck.is_empty() || !lost.is_empty() || survey.is_sealed,
        "no group is waiting; there is nothing to force"
    );
    let plan = ensure_feasible(Finder::new(remote, &survey, &survey.map), &left_out).await?;
    ensure!(
        is_accepted || lost.is_empty(),
        "history is lost: {}.\n\
         If the newer disks still exist, start the nodes with those instead: it loses nothing.\n\
         A forced recovery keeps what the stores hold now, and gives up the rest. Every client \
         gets a full resync, and one-time keys are dropped.\n\
         To go ahead, add --accept-lost-writes.",
        lost.join("; ")
    );
    if !is_accepted && !stuck.is_empty() {
        let awaited = stuck.iter().flat_map(|group| awaited(&survey, *group)).sorted().dedup();
        bail!(
            "these groups wait for {}: {}.\n\
             If you can start the missing nodes with their data, do so instead: it loses \
             nothing.\n\
             A forced recovery trusts the disks that remain. If one of them is an old copy, \
             writes that were acknowledged are lost. Either way every client gets a full resync, \
             and one-time keys are dropped.\n\
             To go ahead, add --accept-lost-writes.",
            awaited.format(" and "),
            stuck.iter().format(", ")
        );
    }
    ensure!(is_accepted, "a forced recovery was cut short. To finish it, add --accept-lost-writes");
    if !survey.is_sealed {
        save_outlived_rows(remote, &survey, &plan).await?;
    }

    let may_have_lost = !lost.is_empty() || survey.is_sealed;
    let (earlier, generations) = (&survey.map, Mutex::default());
    let forcing = Forcing { remote, earlier, left_out: &left_out, may_have_lost, generations };
    let sealing = persist(PATIENCE, async || forcing.seal(None).await);
    let ended = sealing.await.context("cannot pause the log for the recovery")?;
    if let Err(obstacle) =
        persist(patience_with_steps(), async || forcing.finish(ended).await).await
    {
        forcing.cut_short(ended).await.with_context(|| {
            format!(
                "{obstacle:#}. The log stays paused, so the cluster refuses all requests, until \
                 you run this again or restore a backup"
            )
        })?;
        bail!(
            "the cluster is in a new epoch, but not every partition was recovered: {obstacle:#}. \
             Start every node with its data, and force again if the status then asks for it"
        );
    }
    ensure!(
        left_out.is_empty(),
        "the cluster is in a new epoch, but most copies of {} are down, empty or of different \
         histories. Start them with their data, and force again if the status then asks for it",
        left_out.iter().format(", ")
    );
    println!(
        "The cluster is recovered. It is in a new epoch, so every client gets a full resync. \
         Replace the lost nodes before restarting any other."
    );
    Ok(())
}

fn patience_with_steps() -> Duration {
    fail::fail_point!("force.stuck", |_| STEP_DOWN_TIME);
    PATIENCE
}

/// Repeats `attempt` while elections and catching up take their time. Each new obstacle is progress.
async fn persist<T>(patience: Duration, attempt: impl AsyncFn() -> Result<T>) -> Result<T> {
    let (mut obstacles, mut deadline) = (BTreeSet::new(), Instant::now());
    loop {
        match attempt().await {
            Err(it) if obstacles.insert(it.to_string()) => deadline = Instant::now() + patience,
            Err(_) if Instant::now() < deadline => {}
            outcome => return outcome,
        }
        sleep(RETRY_INTERVAL).await;
    }
}

fn awaited(survey: &Survey, group: GroupId) -> impl Iterator<Item = &String> {
    survey.replicas(group).flat_map(|(_, replica)| match &replica.phase {
        Phase::Waiting(nodes) => &nodes[..],
        _ => &[],
    })
}

/// A run that was cut short took only a minority into the new generation. The others wait to be
/// called by a leader, whom that cannot elect. Or the log was sealed before all had heard of a grant.
fn is_stranded(survey: &Survey, group: GroupId) -> bool {
    let left_behind =
        survey.replicas(group).filter(|(_, it)| it.phase == Phase::Waiting(Vec::new()));
    let is_divided = !survey.replicas(group).map(|(_, it)| Generation::of(it.term)).all_equal();
    survey.is_sealed
        && (is_divided || 2 * left_behind.count() >= survey.replicas(group).count().max(1))
}

fn stuck_groups(survey: &Survey) -> Vec<GroupId> {
    let is_stuck = |group: &GroupId| {
        survey.leader(*group).is_none()
            && (awaited(survey, *group).next().is_some() || is_stranded(survey, *group))
    };
    survey.groups().map(|(group, ..)| group).filter(is_stuck).collect()
}

/// A majority has voted in it, so only other disks can take the group back to an earlier one.
fn generation_led(survey: &Survey, group: GroupId) -> Option<Generation> {
    let leading = survey.replicas(group).filter(|(_, replica)| replica.leads);
    leading.map(|(_, replica)| Generation::of(replica.term)).max()
}

fn group_of(id: PartitionId) -> GroupId {
    GroupId(id.0.into())
}

fn address_of_leader(survey: &Survey, group: GroupId) -> Result<&str> {
    Ok(survey.address(survey.leader(group).with_context(|| format!("{group} has no leader"))?))
}

/// Nodes take only a newer map than their own.
fn newest_map(survey: &Survey) -> u64 {
    survey.answering().map(|(_, node)| node.map_version).fold(0, u64::max)
}

fn reshaping_stores(survey: &Survey) -> impl Iterator<Item = (&str, &Inspected)> {
    survey.answering().filter(|(name, node)| {
        let is_store = survey.map.nodes[*name].roles.contains(&Role::Store);
        is_store && node.is_started
    })
}

fn blocked(plan: &Plan) -> impl Iterator<Item = (GroupId, &String)> {
    plan.fates().filter_map(|(id, fate)| match fate {
        Fate::Blocked(why) => Some((group_of(id), why)),
        _ => None,
    })
}

fn ensure_unblocked(plan: &Plan, left_out: &BTreeSet<GroupId>) -> Result<()> {
    blocked(plan).find(|it| !left_out.contains(&it.0)).map_or(Ok(()), |(_, why)| bail!("{why}"))
}

/// The partitions that still have none after a while, and the survey that shows it.
async fn await_majorities(remote: &Remote) -> Result<(Survey, BTreeSet<GroupId>)> {
    let deadline = Instant::now() + WAIT_FOR_MAJORITY;
    loop {
        let survey = remote.survey().await?;
        let plan = Finder::new(remote, &survey, &survey.map).plan().await?;
        let short = BTreeSet::from_iter(blocked(&plan).map(|(group, _)| group));
        // The seal does not show while the log changes its leader.
        if (short.is_empty() && survey.is_sealed) || Instant::now() >= deadline {
            return Ok((survey, short));
        }
        sleep(RETRY_INTERVAL).await;
    }
}

/// Why a first run would refuse, as the disks are now.
pub async fn refusal(remote: &Remote, survey: &Survey) -> Option<Error> {
    ensure_feasible(Finder::new(remote, survey, &survey.map), &BTreeSet::new()).await.err()
}

/// A group without a majority would keep the log sealed, and so stop all the others too. A node that
/// one group leaves behind gives up its copies of all, so no other may depend on it.
async fn ensure_feasible(finder: Finder<'_>, left_out: &BTreeSet<GroupId>) -> Result<Plan> {
    finder.majority(GroupId::LOG).await?;
    let plan = finder.plan().await?;
    ensure_unblocked(&plan, left_out)?;
    let rivals = rivals_of_majorities(&finder, &plan).await?;
    if !rivals.is_empty() {
        rivals_of_majorities(&finder.without(&rivals), &plan).await.with_context(|| {
            format!(
                "{} would set their databases aside. Start all nodes on disks of one history",
                rivals.iter().format(", ")
            )
        })?;
    }
    Ok(plan)
}

/// A child sheds them as soon as its parent agrees with the log again, and no other disk has them.
async fn save_outlived_rows(remote: &Remote, survey: &Survey, plan: &Plan) -> Result<()> {
    for (child, copies) in plan.outlived().into_group_map() {
        let saved = stream::iter(&copies).filter_map(async |Unshed { node, .. }| {
            // It takes as long as the partition is large.
            let path = remote.network.call(survey.address(node), SaveUnshed(child)).await;
            Some((node, path.ok()?.ok()?))
        });
        let parent = copies[0].taker;
        let (node, path) = pin!(saved).next().await.with_context(|| {
            format!(
                "only partition-{child} has the newer rows of partition-{parent}, and they cannot be \
                 saved. Free room on one of {}, and force again",
                copies.iter().map(|it| &it.node).unique().format(", ")
            )
        })?;
        println!(
            "partition-{parent} goes on from before partition-{child} left it. Its rows as of \
             then are saved in {path} on {node}. To serve them, restore a later backup or restore \
             point."
        );
    }
    Ok(())
}

async fn rivals_of_majorities(finder: &Finder<'_>, plan: &Plan) -> Result<BTreeSet<String>> {
    let going_on = plan.fates().filter(|(_, it)| matches!(it, Fate::Kept | Fate::FoundedEmpty));
    let groups = [GroupId::LOG].into_iter().chain(going_on.map(|(id, _)| group_of(id)));
    let majorities = stream::iter(groups).map(|group| finder.majority(group));
    let majorities: Vec<_> = majorities.buffered(GROUPS_AT_ONCE).try_collect().await?;
    Ok(majorities.into_iter().flat_map(|majority| majority.rivals).collect())
}

/// One run of the command.
struct Forcing<'a> {
    remote: &'a Remote,
    /// The map when it began.
    earlier: &'a ClusterMap,
    /// The log keeps what it has of these. If they differ, they say so when they are back.
    left_out: &'a BTreeSet<GroupId>,
    /// Disks that have lost history may also have forgotten a restore, or an earlier forcing.
    may_have_lost: bool,
    /// Each is chosen once, so that repeated attempts do not leave each other behind.
    generations: Mutex<BTreeMap<GroupId, Generation>>,
}

impl Forcing<'_> {
    fn finder<'a>(&'a self, survey: &'a Survey) -> Finder<'a> {
        Finder::new(self.remote, survey, self.earlier)
    }

    /// It is founded with no rows only if that is `planned`.
    async fn force(&self, survey: &Survey, group: GroupId, planned: &Fate) -> Result<Generation> {
        let found = self.finder(survey).majority(group).await?;
        ensure!(!found.is_empty || *planned == Fate::FoundedEmpty, "no copy of {group} answers");
        let generation = self.choose(survey, group, found.next_generation);
        // Any other would found it empty, if it missed their answers.
        let is_seeded = found.is_unfounded && !found.seeded.is_empty();
        let nodes = if is_seeded { found.seeded } else { found.nodes };
        let addresses = nodes.iter().map(|node| survey.address(node));
        try_join_all(addresses.map(|it| self.remote.call(it, Force(group, generation)))).await?;
        Ok(generation)
    }

    /// `next` comes after what the group's own disks show.
    fn choose(&self, survey: &Survey, group: GroupId, mut next: Generation) -> Generation {
        let (mut chosen, log) = (self.generations.lock(), &survey.frontier);
        let granted = |id| Generation(log.granted_generation(id)).first_term();
        let logged =
            log.map.partition_ids().map(|id| log.least_term(id).max(granted(id))).collect_vec();
        let has_gone_back = logged.get(group.0 as usize).is_some_and(|it| next.first_term() <= *it);
        if self.may_have_lost || has_gone_back {
            let replicas = survey.answering().flat_map(|(_, node)| &node.replicas);
            let terms = replicas.filter(|it| !chosen.contains_key(&it.group)).map(|it| it.term);
            let latest = terms.chain(logged.iter().copied()).max().unwrap_or_default();
            next = next.max(Generation::of(latest).next());
        }
        *chosen.entry(group).or_insert(next)
    }

    /// A group with a leader may be running on old disks. The newer ones must not pass for its own
    /// if they return, so it starts a new generation too. Fails until it has.
    async fn force_despite_leader(&self, survey: &Survey, group: GroupId) -> Result<()> {
        let leader = survey.leader(group).with_context(|| format!("{group} has no leader"))?;
        let is_suspect = survey.answering().any(|(name, node)| name == leader && node.is_in_doubt)
            || survey.replicas(group).any(|(_, replica)| !replica.rivals.is_empty());
        let chosen = self.generations.lock().get(&group).copied();
        if !is_suspect || (chosen.is_some() && generation_led(survey, group) >= chosen) {
            return Ok(());
        }
        let begin = BeginGeneration(group, self.force(survey, group, &Fate::Kept).await?);
        self.remote.call(survey.address(leader), begin).await?.map_err(Error::msg)?;
        bail!("{group} has not begun a new generation")
    }

    /// Returns the epoch that has ended, which a later call is given.
    async fn seal(&self, ended: Option<Epoch>) -> Result<Epoch> {
        let remote = self.remote;
        let survey = remote.survey().await?;
        if survey.is_sealed {
            return Ok(survey.frontier.epoch);
        }
        // Before the log is forced, so that no leader serves from what may be a shortened log.
        let log_nodes = survey.replicas(GroupId::LOG).map(|(node, _)| survey.address(node));
        let suspend = async |address| match ended {
            None => remote.call(address, Suspend).await,
            Some(ended) => remote.call(address, SuspendAgain(ended)).await,
        };
        try_join_all(log_nodes.map(suspend)).await?;
        if stuck_groups(&survey).contains(&GroupId::LOG) {
            self.force(&survey, GroupId::LOG, &Fate::Kept).await?;
        }
        bail!("the log has no leader")
    }

    /// Fails until each of `groups` has a leader.
    async fn revive(
        &self,
        survey: &Survey,
        groups: impl Iterator<Item = (PartitionId, &Fate)>,
    ) -> Result<()> {
        let stuck = &stuck_groups(survey);
        let unled = groups.filter(|(id, _)| survey.leader(group_of(*id)).is_none());
        let revivals = unled.map(async |(id, fate)| {
            let (group, placement) = (group_of(id), &survey.map.partitions[usize::from(id.0)]);
            // Its voters there may wait for a split that their copies of the parent have lost.
            let parent = survey.map.parent_of(id).map(group_of);
            if parent.is_some_and(|parent| !stuck.contains(&parent)) {
                let lacking = reshaping_stores(survey).filter(|(name, node)| {
                    placement.holders().any(|it| it == name) && !node.partitions.contains(&group)
                });
                for (name, _) in lacking {
                    self.remote.call(survey.address(name), OpenChild(id)).await??;
                }
            }
            let is_empty = survey.replicas(group).any(|(_, it)| it.phase == Phase::Empty);
            if let Fate::FoundedFrom(from, rows) = fate {
                let next = self.finder(survey).majority(group).await?.next_generation;
                let generation = self.choose(survey, group, next).0;
                let seed = SeedHalf { lost: id, from: *from, generation };
                self.remote.call(survey.address(&rows.node), seed).await??;
                fail::fail_point!("force.seeded");
            } else if is_empty || stuck.contains(&group) {
                self.force(survey, group, fate).await?;
            }
            address_of_leader(survey, group).map(drop)
        });
        join_all(revivals).await.into_iter().collect()
    }

    async fn plan(&self, survey: &Survey) -> Result<Plan> {
        let map = &survey.map;
        let is_current = map.parents() == survey.frontier.map.parents() && map.roots() > 0;
        ensure!(is_current, "the log's partitions have just changed");
        self.finder(survey).plan().await
    }

    fn listed(&self, survey: &Survey) -> impl Iterator<Item = PartitionId> {
        survey.map.partition_ids().filter(|id| !self.left_out.contains(&group_of(*id)))
    }

    async fn revive_held(&self, survey: &Survey, plan: &Plan) -> Result<()> {
        let held =
            self.listed(survey).filter(|id| plan.remains[usize::from(id.0)].path().is_some());
        self.revive(survey, held.map(|id| (id, &Fate::Kept))).await
    }

    /// Only the partitions' terms may show which generation a lost log had.
    async fn begin_generations(&self, survey: &Survey) -> Result<()> {
        let groups = [GroupId::LOG].into_iter().chain(self.listed(survey).map(group_of));
        let led = groups.map(|group| self.force_despite_leader(survey, group));
        join_all(led).await.into_iter().collect()
    }

    /// Fails if there is one to make, since all that was surveyed is then out of date.
    async fn change_map(&self, survey: &Survey, change: Option<Reshape>) -> Result<()> {
        let Some(change) = change else { return Ok(()) };
        let change = Reshape { map_version: newest_map(survey), ..change };
        let changed = self.remote.call(address_of_leader(survey, GroupId::LOG)?, change).await?;
        changed.ok().context("the log changed its leader")?;
        fail::fail_point!("force.reshaped");
        bail!("the partitions have yet to hear of each other's splits")
    }

    /// Takes the plan's next step. Fails until the log has the planned partitions, and each a leader.
    async fn reshape(&self, survey: &Survey) -> Result<()> {
        let (remote, map, plan) = (self.remote, &survey.map, self.plan(survey).await?);
        // Until then a group may have a split in its Raft log that no rows show.
        self.revive_held(survey, &plan).await?;
        ensure_unblocked(&plan, self.left_out)?;
        // A store that has run on since before the log went back takes no map until one outranks its own.
        let version = survey.frontier.map.version;
        let outranking =
            reshaping_stores(survey).any(|(_, node)| node.map_version > version).then(|| Reshape {
                parents: map.parents().into(),
                added: Vec::new(),
                map_version: version,
            });
        self.change_map(survey, plan.reshape(map, self.earlier).or(outranking)).await?;
        self.revive(survey, plan.fates().filter(|it| self.listed(survey).contains(&it.0))).await?;
        self.begin_generations(survey).await?;

        let next = plan.next_split();
        let given_up = map.partition_count()..=next.map_or(u16::MAX, |split| split.child.0);
        for (name, node) in reshaping_stores(survey) {
            let held = node.partitions.iter().map(|group| group.0 as u16);
            for id in held.filter(|id| given_up.contains(id)) {
                remote.call(survey.address(name), GiveUpChild(PartitionId(id))).await??;
            }
        }
        let Some(split) = next else { return Ok(()) };
        fail::fail_point!("force.stuck", |_| bail!("a step fails"));
        remote
            .call(address_of_leader(survey, group_of(split.parent))?, SplitAgain(split))
            .await??;
        fail::fail_point!("force.split_again");
        bail!("partition-{} has just been split again", split.parent)
    }

    /// One in which the log has a leader. `None` once that has been renewed.
    async fn survey(&self, ended: Epoch) -> Result<Option<Survey>> {
        let survey = self.remote.survey().await?;
        // A log node that has restarted meanwhile waits, as it did before it was forced.
        if survey.leader(GroupId::LOG).is_none() {
            self.seal(Some(ended)).await?;
        }
        address_of_leader(&survey, GroupId::LOG)?;
        // The reply to an earlier attempt may have been lost.
        Ok(Some(survey).filter(|it| it.is_sealed || it.frontier.epoch == ended))
    }

    async fn finish(&self, ended: Epoch) -> Result<()> {
        let Some(survey) = &self.survey(ended).await? else { return Ok(()) };
        self.reshape(survey).await?;
        let partitions = self.stocks(survey).await.into_iter().try_collect()?;
        // A leader may have finished a split since the survey, but begins none under a sealed log.
        self.reshape(&self.remote.survey().await?).await?;
        self.renew(survey, partitions).await
    }

    /// Renews the log with every planned partition, and leaves out whichever has no leader. It needs no
    /// store to do anything, and founds or gives up no copy.
    async fn cut_short(&self, ended: Epoch) -> Result<()> {
        let with_all_listed = async || {
            let Some(survey) = self.survey(ended).await? else { return Ok(None) };
            let plan = self.plan(&survey).await?;
            self.change_map(&survey, plan.list_all(&survey.map, self.earlier)).await?;
            anyhow::Ok(Some((survey, plan)))
        };
        let reviving = persist(WAIT_FOR_MAJORITY.min(patience_with_steps()), async || {
            let Some((survey, plan)) = &with_all_listed().await? else { return Ok(()) };
            self.revive_held(survey, plan).await.and(self.begin_generations(survey).await)
        });
        drop(reviving.await);
        let renewing = persist(PATIENCE, async || {
            let Some((survey, _)) = &with_all_listed().await? else { return Ok(()) };
            let stocks = self.stocks(survey).await.into_iter().zip(&survey.frontier.partitions);
            let stocks =
                stocks.map(|(held, logged)| held.unwrap_or_else(|_| Ordered::clone(logged)));
            self.renew(survey, stocks.collect()).await
        });
        renewing.await
    }

    async fn stocks(&self, survey: &Survey) -> Vec<Result<Ordered>> {
        let partitions = (0..).map(GroupId).zip(&survey.frontier.partitions);
        let stocks = partitions.map(async |(group, logged)| {
            if self.left_out.contains(&group) {
                return Ok(Ordered::clone(logged));
            }
            let stock =
                self.remote.call(address_of_leader(survey, group)?, TakeStock(group)).await?;
            stock.with_context(|| format!("{group} changed its leader"))
        });
        join_all(stocks).await
    }

    async fn renew(&self, survey: &Survey, partitions: Vec<Ordered>) -> Result<()> {
        let least_terms = survey.frontier.map.partition_ids().map(|id| {
            let led = generation_led(survey, GroupId(id.0.into()));
            led.map_or(survey.frontier.least_term(id), Generation::first_term)
        });
        let least_terms = least_terms.collect();
        let replaced =
            survey.answering().flat_map(|(_, node)| node.epochs.clone()).unique().collect();
        let renew = Renew { partitions, least_terms, replaced, map_version: newest_map(survey) };
        let renewed = self.remote.call(address_of_leader(survey, GroupId::LOG)?, renew).await?;
        renewed.ok().context("the log changed its leader")
    }
}
