//! Turns a survey into a report: the nodes, the groups, and what is not in order.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, Write},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use halyard_model::{Placement, Role};
use halyard_partition::ReadMigrations;
use halyard_protocol::accounts::Space;
use halyard_replica::{GroupId, Phase, Status};
use halyard_status::Verdict;
use itertools::Itertools;
use serde::Serialize;
use tabwriter::TabWriter;
use tokio::time::{Instant, sleep, timeout};

use super::{
    backup::archive_problems,
    calls::Inspected,
    closed_names, expiry, force, lost,
    remote::{Remote, Survey},
    secret, supplies, upgrade,
};
use crate::config::{Cluster, Config};

const LOST: &str = "history is lost";
/// `--wait` lets workers fill their shards, so that the next one to be restarted finds warm standbys.
/// One that has no room for them holds nothing up for longer than this.
const FILL_STALLS_AFTER: Duration = Duration::from_secs(10);
const WAIT_INTERVAL: Duration = Duration::from_millis(250);
const PAGE_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Serialize)]
struct Report {
    /// In hexadecimal, because many JSON readers round large numbers.
    epoch: String,
    position: u64,
    format: Option<u32>,
    nodes: Vec<NodeReport>,
    groups: Vec<GroupReport>,
    zones: Vec<ZoneReport>,
    problems: Vec<String>,
    /// Changes that the operator has begun. The cluster is in order meanwhile.
    pending: Vec<String>,
    /// A sentence on its age.
    backup: String,
}

#[derive(Serialize)]
struct ZoneReport {
    name: String,
    can_be_lost: bool,
    why_not: Vec<String>,
}

#[derive(Serialize)]
struct NodeReport {
    name: String,
    roles: BTreeSet<Role>,
    zone: Option<String>,
    address: String,
    client_url: Option<String>,
    version: Option<String>,
    /// The newest that its release knows.
    format: Option<u32>,
    /// `up`, `down`, `starting`, `disk-full`, `draining` or `drained`.
    state: &'static str,
    replicas: usize,
    leads: usize,
    /// In bytes.
    disk: Option<Space>,
}

#[derive(Serialize)]
struct GroupReport {
    name: String,
    leader: Option<String>,
    /// The newest commit of a partition that the log has ordered.
    commit: Option<u64>,
    /// By node.
    replicas: BTreeMap<String, ReplicaReport>,
    /// Its members are not yet the ones that it should have.
    moving: bool,
    /// It has fewer replicas than the configured nodes are to hold.
    short: bool,
}

#[derive(Serialize)]
struct ReplicaReport {
    /// `ready`, `catching-up`, `waiting`, `empty` or `absent`.
    phase: &'static str,
    waits_for: Vec<String>,
}

/// `expected` names nodes that should be in the cluster, although the map may not list them yet.
/// `admin` is the command as it was typed, up to the word `status`.
pub async fn show(
    remote: &Remote,
    admin: &str,
    expected: &[String],
    json: bool,
    wait: Option<Duration>,
) -> Result<()> {
    let deadline = Instant::now() + wait.unwrap_or_default();
    let (mut cold, mut filled_at) = (0, Instant::now());
    let (mut report, survey) = loop {
        let report = judge(remote, expected).await;
        if let Ok((_, survey)) = &report
            && std::mem::replace(&mut cold, cold_shards(survey)) != cold
        {
            filled_at = Instant::now();
        }
        let is_filling = cold > 0 && filled_at.elapsed() < FILL_STALLS_AFTER;
        let is_in_order = report.as_ref().is_ok_and(|(it, _)| it.problems.is_empty());
        if is_in_order && !is_filling || Instant::now() >= deadline {
            break report?;
        }
        sleep(WAIT_INTERVAL).await;
    };
    report.backup = supplies::last_backup(remote, &survey).await;
    match json {
        true => writeln!(io::stdout(), "{}", serde_json::to_string_pretty(&report)?)?,
        false => {
            report.write(TabWriter::new(io::stdout()))?;
            advise(remote, &survey, &report, admin).await?;
        }
    }
    ensure!(wait.is_none() || report.problems.is_empty(), "the cluster is not yet in order");
    Ok(())
}

async fn judge(remote: &Remote, expected: &[String]) -> Result<(Report, Survey)> {
    let survey = remote.survey().await?;
    let lost = lost::history(remote, &survey).await;
    let mut report = Report::of(&survey, &remote.config.cluster, expected, lost);
    let supplies = supplies::of_nodes(remote, &survey).await;
    for node in &mut report.nodes {
        node.disk = supplies.get(&node.name).and_then(|it| it.disk);
    }
    report.problems.extend(migrations(remote, &survey).await);
    report.problems.extend(archive_problems(remote, &survey).await);
    report.problems.extend(secret::problems(remote, &survey));
    report.problems.extend(supplies::problem(&supplies));
    report.pending.extend(upgrade::pending(&survey));
    report.pending.extend(secret::pending(remote));
    if report.problems.is_empty() {
        report.pending.extend(closed_names::pending(remote, &survey).await);
        report.pending.extend(expiry::pending(remote, &survey).await);
    }
    Ok((report, survey))
}

/// The same judgement, for a node's status page.
pub async fn verdict(config: Config) -> Verdict {
    // A task, so that the connections are closed even if the browser has gone.
    let judging = tokio::spawn(async move {
        let mut remote = Remote::new(config)?;
        remote.patience = PAGE_PATIENCE;
        let judged = timeout(4 * PAGE_PATIENCE, async {
            let (report, survey) = judge(&remote, &[]).await?;
            let backup = supplies::last_backup(&remote, &survey).await;
            anyhow::Ok(Verdict {
                problems: report.problems,
                remarks: report.pending.into_iter().chain([backup]).collect(),
                disks: report
                    .nodes
                    .into_iter()
                    .filter_map(|it| Some((it.name, it.disk?)))
                    .collect(),
            })
        });
        let judged = judged.await;
        remote.network.close();
        judged.context("the cluster is too slow to say how it is")?
    });
    let judged = async { judging.await? }.await;
    judged.unwrap_or_else(|error| Verdict {
        problems: vec![format!("{error:#}")],
        ..Verdict::default()
    })
}

fn owned_shards(survey: &Survey, name: &str) -> usize {
    survey.map.deal().map_or(0, |deal| deal.holding(name).owned.len())
}

/// The places of running workers that they have yet to fill.
fn cold_shards(survey: &Survey) -> usize {
    let holdings = survey.map.deal().into_iter().flat_map(|deal| &deal.holdings);
    let running = holdings.filter(|(name, _)| survey.nodes.get(*name).is_some_and(Result::is_ok));
    running.map(|(_, holding)| holding.cold.len()).sum()
}

/// Names only steps that can work.
async fn advise(remote: &Remote, survey: &Survey, report: &Report, admin: &str) -> io::Result<()> {
    let stopped = report.groups.iter().filter(|group| group.leader.is_none());
    let awaited = stopped.flat_map(|group| group.replicas.values()).flat_map(|it| &it.waits_for);
    let awaited = awaited.sorted().dedup().collect_vec();
    if awaited.is_empty() && !report.problems.iter().any(|it| it.starts_with(LOST)) {
        return Ok(());
    }
    let running = awaited.iter().filter(|name| survey.nodes.get(**name).is_some_and(Result::is_ok));
    let (running, mut out) = (running.format(", ").to_string(), io::stdout());
    if !running.is_empty() {
        writeln!(
            out,
            "\nThese nodes run, but cannot be reached or lack the replica that others wait for: \
             {running}. If one is on an old or empty disk, stop it and give it its newest disk."
        )?;
    }
    let log_leads = report.groups.iter().any(|it| it.name == "log" && it.leader.is_some());
    let is_sure = survey.map.partition_ids().all(|id| survey.frontier.is_sure_of(id));
    if log_leads && !is_sure && !report.problems.iter().any(|it| it.starts_with(LOST)) {
        writeln!(
            out,
            "\nIf the cluster has only lost power, and no disk has returned to a snapshot or a \
             copy, this command lets it go on without {}. It loses nothing, and no client needs a \
             full resync:\n\n    {admin} no-disk-went-back",
            awaited.iter().format(" and ")
        )?;
    }
    if !survey.has_log() && survey.answering().all(|(_, node)| node.partitions.is_empty()) {
        writeln!(out, "\nA new cluster begins once all of its first nodes run. Start the others.")?;
    } else if !survey.is_sealed
        && let Some(why) = force::refusal(remote, survey).await
    {
        writeln!(out, "\nA forced recovery would be refused: {why:#}.")?;
    } else if !awaited.is_empty() {
        let (its, it, one) =
            if awaited.len() == 1 { ("its", "it", "it") } else { ("their", "them", "one") };
        writeln!(
            out,
            "\nStart {} with {its} data, which loses nothing. The other nodes need {it} to confirm \
             that their own disks are up to date. Only if {one} is gone for good, start every other \
             node and run:\n\n    {admin} force-recovery --accept-lost-writes\n\n\
             That gives every client a full resync, and loses writes if one of the remaining \
             disks is an old copy.",
            awaited.iter().format(" and ")
        )?;
    }
    Ok(())
}

async fn migrations(remote: &Remote, survey: &Survey) -> Vec<String> {
    let stores = survey.answering().filter(|(name, node)| {
        node.is_started && survey.map.nodes[*name].roles.contains(&Role::Store)
    });
    let of_each = stores.map(async |(name, _)| {
        match remote.call(survey.address(name), ReadMigrations).await {
            Ok(led) => led.iter().map(|(id, it)| format!("partition-{id} is {it}")).collect(),
            Err(error) => vec![format!("{name} does not say whether it is migrating ({error:#})")],
        }
    });
    join_all(of_each).await.concat()
}

impl Report {
    fn of(survey: &Survey, planned: &Cluster, expected: &[String], lost: Vec<String>) -> Self {
        let groups = survey.groups().map(|it| GroupReport::of(survey, planned, it)).collect_vec();
        let nodes: Vec<_> =
            survey.nodes.keys().map(|name| NodeReport::of(survey, name, &groups)).collect();

        let mut problems = lost.iter().map(|cause| format!("{LOST}: {cause}")).collect_vec();
        if survey.is_sealed {
            problems.push("a forced recovery has not finished; run it again".into());
        }
        problems.extend(super::split::pending(&survey.map));
        let absent = expected.iter().filter(|name| !survey.nodes.contains_key(*name));
        problems.extend(absent.map(|name| format!("{name} has not joined")));
        if !nodes.iter().any(|node| node.roles.contains(&Role::Sync)) {
            problems.push("no sync node has joined".into());
        }
        for NodeReport { name, state, replicas, .. } in &nodes {
            problems.push(match (&survey.nodes[name], *state) {
                (Err(error), _) => format!("{name} is down ({error:#})"),
                (_, "starting") => format!("{name} is starting"),
                (_, "disk-full") => format!("{name}'s disk is nearly full"),
                (_, "draining") if *replicas == 0 => {
                    format!("{name} is draining, with {} shards to go", owned_shards(survey, name))
                }
                (_, "draining") => format!("{name} is draining, with {replicas} replicas to go"),
                (Ok(Inspected { hindrance: Some(cause), .. }), "up") => {
                    format!("{name} cannot serve ({cause})")
                }
                _ => continue,
            });
        }
        let troubles = groups.iter().filter_map(|group| Some((group.trouble()?, &group.name)));
        for (trouble, names) in troubles.into_group_map().into_iter().sorted() {
            problems.push(format!("{trouble}: {}", names.iter().join(", ")));
        }
        // Any other problem may be the cause of this one.
        let in_doubt = survey.answering().filter(|(_, node)| node.is_in_doubt);
        let in_doubt = in_doubt.map(|(name, _)| name).join(", ");
        if problems.is_empty() && !in_doubt.is_empty() {
            problems
                .push(format!("still checking that all partitions agree with the log: {in_doubt}"));
        }
        let (epoch, position) = (survey.frontier.epoch.0, survey.frontier.position.0);
        // The map takes a few seconds to show a node as down.
        let mut map = (*survey.map).clone();
        map.nodes.iter_mut().for_each(|(name, node)| node.live &= survey.nodes[name].is_ok());
        let zones = halyard_cluster::zones::risks(&map).into_iter().map(|(name, why_not)| {
            ZoneReport { name: name.into(), can_be_lost: why_not.is_empty(), why_not }
        });
        let zones = zones.collect();
        let (format, pending) = (survey.has_log().then(|| survey.map.format().0), Vec::new());
        Self {
            epoch: format!("{epoch:016x}"),
            position,
            format,
            pending,
            backup: String::new(),
            nodes,
            groups,
            zones,
            problems,
        }
    }

    fn write(&self, mut out: impl Write) -> io::Result<()> {
        writeln!(out, "The log is at position {} of epoch {}.", self.position, self.epoch)?;
        match self.format {
            Some(format) => writeln!(out, "The cluster has format {format}.\n")?,
            None => writeln!(out, "No log node that answers has any history.\n")?,
        }
        writeln!(out, "NODE\tROLES\tSTATE\tADDRESS\tVERSION\tREPLICAS\tLEADS\tFREE")?;
        for node in &self.nodes {
            let NodeReport { name, roles, address, version, state, replicas, leads, .. } = node;
            let roles = roles.iter().join(",");
            let release = version.as_ref().zip(node.format);
            let version =
                release.map_or("-".into(), |(it, format)| format!("{it} (format {format})"));
            let free = node.disk.map_or("-".into(), |it| halyard_status::size(it.spare));
            writeln!(
                out,
                "{name}\t{roles}\t{state}\t{address}\t{version}\t{replicas}\t{leads}\t{free}"
            )?;
        }
        writeln!(out, "\nGROUP\tLEADER\tCOMMIT\tREPLICAS")?;
        for GroupReport { name, leader, commit, replicas, .. } in &self.groups {
            let described = replicas.iter().map(|(node, replica)| match replica.phase {
                "ready" => node.clone(),
                _ if !replica.waits_for.is_empty() => {
                    format!("{node} (waits for {})", replica.waits_for.join(" and "))
                }
                phase => format!("{node} ({phase})"),
            });
            let commit = commit.map_or("-".into(), |commit| commit.to_string());
            let leader = leader.as_deref().unwrap_or("-");
            writeln!(out, "{name}\t{leader}\t{commit}\t{}", described.format(", "))?;
        }
        if !self.zones.is_empty() {
            writeln!(out, "\nZONE\tNODES\tCOULD BE LOST")?;
        }
        for ZoneReport { name, can_be_lost, why_not } in &self.zones {
            let nodes = self.nodes.iter().filter(|node| node.zone.as_ref() == Some(name));
            let verdict = if *can_be_lost { "yes" } else { "no: " };
            let nodes = nodes.map(|node| &node.name).format(", ");
            writeln!(out, "{name}\t{nodes}\t{verdict}{}", why_not.join("; "))?;
        }
        writeln!(out, "\n{}", self.backup)?;
        self.pending.iter().try_for_each(|change| writeln!(out, "\n{change}"))?;
        match &self.problems[..] {
            [] => writeln!(out, "\nEverything is in order.")?,
            problems => writeln!(out, "\nNot in order:\n- {}", problems.join("\n- "))?,
        }
        out.flush()
    }
}

impl NodeReport {
    fn of(survey: &Survey, name: &str, groups: &[GroupReport]) -> Self {
        let (listed, inspected) = (&survey.map.nodes[name], survey.nodes[name].as_ref().ok());
        let replicas = groups.iter().filter(|group| group.replicas.contains_key(name)).count();
        Self {
            name: name.into(),
            roles: listed.roles.clone(),
            zone: survey.map.zone_of(name).map(str::to_owned),
            address: listed.address.clone(),
            client_url: listed.client_url.clone(),
            version: inspected.map(|node| node.version.clone()),
            format: inspected.map(|node| node.format.0),
            state: match inspected {
                None => "down",
                Some(node) if !node.is_started || !listed.live => "starting",
                Some(_) if listed.draining && replicas + owned_shards(survey, name) > 0 => {
                    "draining"
                }
                Some(_) if listed.draining => "drained",
                Some(node) if node.is_disk_full => "disk-full",
                Some(_) => "up",
            },
            replicas,
            disk: None,
            leads: groups.iter().filter(|group| group.leader.as_deref() == Some(name)).count(),
        }
    }
}

impl GroupReport {
    fn of(
        survey: &Survey,
        planned: &Cluster,
        (group, role, placement): (GroupId, Role, &Placement),
    ) -> Self {
        let statuses: BTreeMap<_, _> = survey.replicas(group).collect();
        let leader = survey.leader(group);
        let replica = |node: &String| {
            let is_cut_off = leader.is_some_and(|leader| statuses[leader].unheard.contains(node));
            (node.clone(), ReplicaReport::of(statuses.get(&**node), is_cut_off))
        };
        let able = survey.map.nodes.values().filter(|node| node.serves(role)).count();
        // Counted and not named, since a node's file may still list one that has been replaced.
        let planned = if role == Role::Log { &planned.log } else { &planned.first_stores };
        let stays = |name: &&String| survey.map.nodes.get(*name).is_none_or(|it| !it.draining);
        let copies = planned.keys().filter(stays).count().min(halyard_log::COPIES);
        let is_as_wanted = |status: &Status| {
            status.learners.is_empty()
                && status.voters.iter().eq(placement.replicas.iter().sorted())
        };
        Self {
            name: group.to_string(),
            leader: leader.map(str::to_owned),
            commit: survey.frontier.partitions.get(group.0 as usize).map(|it| it.commit.0),
            replicas: placement.holders().map(replica).collect(),
            moving: placement.moving
                || placement.replicas.len() < able.min(halyard_log::COPIES)
                || leader.is_some_and(|leader| !is_as_wanted(statuses[leader])),
            short: placement.replicas.len() < copies,
        }
    }

    fn trouble(&self) -> Option<String> {
        let awaited = self.replicas.values().flat_map(|replica| &replica.waits_for);
        let awaited = awaited.sorted().dedup().join(" and ");
        if !awaited.is_empty() {
            Some(format!("waiting for {awaited}"))
        } else if self.leader.is_none() {
            Some("without a leader".into())
        } else if self.moving {
            Some("moving".into())
        } else if self.short {
            Some("short of replicas until more of the configured nodes have started".into())
        } else {
            let is_whole = self.replicas.values().all(|replica| replica.phase == "ready");
            (!is_whole).then(|| "short of a ready replica".into())
        }
    }
}

impl ReplicaReport {
    fn of(status: Option<&&Status>, is_cut_off: bool) -> Self {
        let (phase, waits_for) = match status.map(|status| &status.phase) {
            Some(Phase::Ready) if is_cut_off => ("cut-off", Vec::new()),
            Some(Phase::Ready) => ("ready", Vec::new()),
            Some(Phase::Empty) => ("empty", Vec::new()),
            Some(Phase::CatchingUp) => ("catching-up", Vec::new()),
            Some(Phase::Waiting(nodes)) => ("waiting", nodes.clone()),
            Some(Phase::Stopped) | None => ("absent", Vec::new()),
        };
        Self { phase, waits_for }
    }
}
