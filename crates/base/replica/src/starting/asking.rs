//! Asks a starting replica's peers, and does what [`State::next`] says, until Raft may run.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak, atomic::Ordering::SeqCst},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};

use super::{arbitration, enter, setting_aside::set_rows_aside};
use crate::{
    generation::Generation,
    host::Replicas,
    recovery::{
        Action, Hearing, Input, Report, Reports, State, Verdict,
        grants::Testimony,
        pledges::{Bond, Custody},
        rivals::Witness,
        unaware_of_doubt,
    },
    replica::{Phase, Replica},
    survey::{Place, Survey},
    types::{Member, Membership},
};

const ASK_INTERVAL: Duration = Duration::from_millis(50);
/// Before a group is founded its replicas ask every store, and so do those of all other groups.
const ASK_INTERVAL_PER_PEER: Duration = Duration::from_millis(10);
const ASK_LOG_INTERVAL: Duration = Duration::from_millis(200);
/// Once in so many tries, a replica that is stuck asks more widely or afresh.
pub const WIDER_TRY: u64 = 20;
const TRIES_PER_OTHER_NODE: u64 = 2;
/// Nodes that start together need no grant.
const WAIT_FOR_STARTERS: Duration = Duration::from_secs(2);
const FIRST_COMPLAINT: Duration = Duration::from_secs(2);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Admission {
    Founded,
    Joined,
    /// It is a [fork](crate::storage::forking) that has promised nothing yet.
    Born,
}

/// How to ask.
#[derive(Clone, Copy, Default)]
pub struct Round {
    /// Also the nodes that are not wanted.
    pub is_wide: bool,
    /// Only those that have entered it are heard.
    pub term: Option<u64>,
    /// The log is heard too, if the peers are not enough.
    pub may_ask_log: bool,
    /// Even if no peer is running.
    pub is_impatient: bool,
}

pub struct Heard {
    pub state: State,
    pub action: Action,
    reports: Reports,
    witness: Option<Witness>,
}

pub async fn wait_for_peers(
    replica: &Arc<Replica>,
    host: &Weak<Replicas>,
) -> io::Result<Admission> {
    if replica.storage.take_birthright() {
        replica.doubts.set_vouched_for(true);
        enter(replica, State::CatchingUp { floor: None });
        return Ok(Admission::Born);
    }
    let began = Instant::now();
    let (mut tries, mut next_complaint) = (0, began + FIRST_COMPLAINT);
    loop {
        tries += 1;
        let before = replica.state();
        // In a large cluster that starts whole, each store would otherwise call every other.
        let others = replica.members.borrow().others.len() as u64;
        let round = Round {
            is_wide: tries % WIDER_TRY.max(TRIES_PER_OTHER_NODE * others) == 0,
            term: before.term_for_peers(),
            may_ask_log: replica.may_be_granted(),
            is_impatient: began.elapsed() >= WAIT_FOR_STARTERS,
        };
        let Heard { state, action, reports, witness } = hear(replica, round).await?;
        if !state.runs_raft() {
            enter(replica, state);
        }
        let own = &reports[replica.name()];
        replica.has_found_loss.store(action == Action::ReportLoss, SeqCst);
        if let (Action::Petition(grant, ground, _), Some(witness)) = (&action, witness) {
            Survey::by(replica).petition(witness, *grant, *ground).await;
            if state != before {
                continue;
            }
        }
        match action {
            Action::Nothing | Action::Fence { .. } | Action::Nudge => continue,
            Action::Found(membership) => {
                return found(replica, membership, &reports)
                    .await
                    .inspect(|_| enter(replica, state));
            }
            Action::Join { term } => {
                return join(replica, term, &reports).await.inspect(|_| enter(replica, state));
            }
            Action::StartAfresh => match set_rows_aside(replica).await {},
            Action::Dismiss(nodes) => {
                for node in nodes {
                    let node = replica.members.borrow().locate(&node).clone();
                    Survey::by(replica).dismiss(&node, &reports[&node.name], own).await;
                }
            }
            Action::WaitForLeave => drop(replica.phase.send_replace(Phase::Empty)),
            Action::ReportLoss => drop(replica.phase.send_replace(Phase::Waiting(Vec::new()))),
            Action::Wait(nodes) | Action::Petition(.., nodes) => {
                let names = Vec::from_iter(nodes.into_iter().map(|node| node.name));
                let rivals = reports.iter().filter(|(_, report)| report.is_rival());
                let rivals = Vec::from_iter(rivals.map(|(name, _)| name.clone()));
                if next_complaint <= Instant::now() {
                    complain(replica, &names, &rivals);
                    next_complaint = Instant::now() + COMPLAIN_EVERY;
                }
                *replica.rivals.lock() = rivals;
                replica.phase.send_replace(Phase::Waiting(names));
                // A leader's call says so too, but only if its generation is the later one.
                let is_replaced =
                    |it: &Report| it.is_rival() && it.leads_without_doubt() && it.supersedes(own);
                if reports.values().any(is_replaced)
                    && replica.members.borrow().wants(replica.name())
                    && let Some(host) = host.upgrade()
                {
                    replica.network.spawn(host.give_way(replica.clone()));
                }
            }
        }
        let has_asked_log = witness.is_some() || reports.values().any(Report::is_rival);
        let least = if has_asked_log { ASK_LOG_INTERVAL } else { ASK_INTERVAL };
        sleep(least.max(ASK_INTERVAL_PER_PEER * reports.len() as u32)).await;
    }
}

async fn found(replica: &Replica, members: Membership, reports: &Reports) -> io::Result<Admission> {
    tracing::info!(group = %replica.group, "founding the group");
    let from_seed = replica.storage.has_seed()?;
    // A member that joined a lost history would leave an earlier generation behind.
    let terms = reports.values().filter_map(|it| Some(it.history.as_ref()?.term));
    if let Some(term) = terms.max() {
        let _starting = replica.starting.lock().await;
        replica.storage.adopt_term(term).await?;
    }
    // Release 0.3.0 numbered a restored log by the clock, and this may be the first start since.
    let forced = replica.allegiance.lock().invited_to;
    let witness = match replica.outside.witness.get().filter(|_| from_seed && forced.is_none()) {
        Some(ask) => ask(replica.group).await,
        None => None,
    };
    let least = forced.or(witness.map(|it| it.generation));
    replica.storage.found(members, least.unwrap_or_default()).await?;
    Ok(Admission::Founded)
}

async fn join(replica: &Replica, term: u64, reports: &Reports) -> io::Result<Admission> {
    *replica.started_with.lock() = Some(reports.values().map(|it| it.life).collect());
    judge_doubt(replica, reports);
    let _starting = replica.starting.lock().await;
    keep_seed_if_same(replica, reports).await?;
    replica.storage.drop_seed().await?;
    replica.storage.adopt_term(term).await?;
    if let Some((bond, Report { history: Some(history), rider, .. })) =
        Bond::recalled(reports.values())
    {
        *replica.bond.lock() = Some(bond);
        *replica.riders.lock() = vec![rider.clone()];
        *replica.keeper.lock() = history.membership.get_node(&bond.keeper).cloned();
    }
    if replica.may_be_granted() && reports.values().any(|it| it.generation() < Generation::of(term))
    {
        nudge(replica);
    }
    Ok(Admission::Joined)
}

/// One peer can vouch for a partition, whose leader is compared with the log anyway, and for a forced
/// log, which records a loss.
fn judge_doubt(replica: &Replica, reports: &Reports) {
    let has_no_witness = replica.pledges() && replica.allegiance.lock().invited_to.is_none();
    match unaware_of_doubt(replica.name(), reports).filter(|_| has_no_witness) {
        None if reports.values().any(Report::vouches) => replica.doubts.set_vouched_for(true),
        Some(unaware) => *replica.unwarned.lock() = unaware,
        None => {}
    }
}

/// A replica that imported the same rows as the founder begins as that did, and needs no snapshot.
async fn keep_seed_if_same(replica: &Replica, reports: &Reports) -> io::Result<()> {
    let is_blank = reports[replica.name()].last().is_none();
    let Some(seed) = replica.storage.seed()?.filter(|_| is_blank) else { return Ok(()) };
    let founded = reports.iter().filter(|(_, it)| it.last().is_some() && !it.is_rival());
    let newest = founded.max_by_key(|(_, report)| report.last());
    if let Some(node) = newest.and_then(|(name, _)| replica.address_of(name))
        && let Some(founding) = Survey::by(replica).founding(&node).await
        && founding.is_from(&seed.view())?
        && newest.is_some_and(|(_, it)| it.generation() == Generation::of(founding.term()))
    {
        replica.storage.begin_as(seed, founding).await?;
    }
    Ok(())
}

pub fn nudge(replica: &Replica) {
    let Ok(Some(history)) = replica.storage.history() else { return };
    let members = replica.members.borrow();
    // A replica with no entries knows its peers only from the map.
    let peers =
        history.membership.nodes().map(|(_, node)| members.locate(node)).chain(&members.wanted);
    let mut peers = BTreeMap::from_iter(peers.map(|node| (&*node.name, node.clone())));
    peers.remove(replica.name());
    for node in peers.into_values() {
        let (network, group) = (replica.network.clone(), replica.group);
        replica.network.spawn(async move {
            Survey::new(&network, group).nudge(&node).await;
        });
    }
}

fn complain(replica: &Replica, awaited: &[String], rivals: &[String]) {
    let (name, group) = (replica.name(), replica.group);
    if rivals.is_empty() {
        tracing::warn!(
            "{name} is not voting in {group} yet: it needs {awaited:?} to confirm that its disk is \
             up to date, and voting from an old disk could lose acknowledged writes. Start them, \
             or see \"A node is gone for good\" in the runbook."
        );
    } else {
        tracing::error!(
            "{name} holds another history of {group} than {rivals:?}, and takes no part in it. See \
             \"History is lost\" in the runbook."
        );
    }
}

/// Asks the wanted members, then whichever nodes their answers show to matter, and then the log.
pub async fn hear(replica: &Replica, round: Round) -> io::Result<Heard> {
    let (me, members) = (replica.name(), &replica.members.borrow().clone());
    let (own, survey) = (&replica.report()?, &Survey::by(replica));
    let forced = replica.allegiance.lock().invited_to;
    let is_petitioning = round.may_ask_log && matches!(own.state, State::Petitioning { .. });
    let mut witness = if is_petitioning { survey.witness().await } else { None };
    let peers_only =
        Hearing { me, members, reports: &Reports::new(), forced: None, testimony: None };
    let mut reports = Reports::from([(me.to_owned(), own.clone())]);
    let mut asked = BTreeMap::new();
    let mut next = members.wanted.clone();
    if round.is_wide || forced.is_some() {
        next.extend(members.others.iter().cloned());
    }
    while !next.is_empty() {
        let peers = next.iter().map(|node| members.locate(node));
        asked.extend(peers.clone().map(|node| (node.name.clone(), node.clone())));
        let peers = peers.filter(|node| node.name != me);
        let mut answers =
            FuturesUnordered::from_iter(peers.map(|it| ask(replica, survey, own, it, round)));
        while let Some(answer) = answers.next().await {
            reports.extend(answer);
            // With a grant it need not wait for the silent.
            let testimony = witness.map(|witness| Testimony { witness, is_held: None });
            let hearing = Hearing { reports: &reports, forced, testimony, ..peers_only };
            if is_petitioning
                && let (state, action @ Action::Join { .. }) = own.state.next(Input::Heard(hearing))
            {
                return Ok(Heard { state, action, reports, witness });
            }
        }
        drop(answers);
        next = match (Hearing { reports: &reports, ..peers_only }).verdict() {
            Verdict::Wait(nodes) => nodes,
            _ => Vec::new(),
        };
        next.retain(|node| !asked.contains_key(&node.name));
    }
    for node in asked.values() {
        arbitration::settle(replica, node, &mut reports).await;
    }
    weigh_rivals(replica, &asked, &mut reports).await;
    let hearing = Hearing { reports: &reports, forced, ..peers_only };
    let is_due = round.is_impatient || reports.values().any(|it| it.state.runs_raft());
    if round.may_ask_log
        && is_due
        && (matches!(hearing.verdict(), Verdict::Wait(_)) || hearing.is_outlived())
        && hearing.sponsor().is_some()
    {
        witness = survey.witness().await;
    }
    let testimony = match witness {
        Some(witness) => Some(testimony(replica, survey, &asked, &hearing, witness).await),
        None => None,
    };
    let (state, action) = own.state.next(Input::Heard(Hearing { testimony, ..hearing }));
    Ok(Heard { state, action, reports, witness })
}

async fn ask(
    replica: &Replica,
    survey: &Survey<'_>,
    own: &Report,
    peer: &Member,
    round: Round,
) -> Option<(String, Report)> {
    if let Some(term) = round.term {
        survey.enter_term(peer, term).await?;
    }
    let kept =
        if replica.pledges() { survey.recall(peer, replica.storage.id).await? } else { None };
    let report = survey.compared(Place::Here(replica), own, peer).await?;
    let (_, Custody { pledge, rider, .. }) = kept.unwrap_or_default();
    Some((peer.name.clone(), Report { pledge, rider: rider.into_inner(), ..report }))
}

fn place<'a>(replica: &'a Replica, asked: &'a BTreeMap<String, Member>, name: &str) -> Place<'a> {
    if name == replica.name() { Place::Here(replica) } else { Place::At(&asked[name]) }
}

async fn testimony(
    replica: &Replica,
    survey: &Survey<'_>,
    asked: &BTreeMap<String, Member>,
    hearing: &Hearing<'_>,
    witness: Witness,
) -> Testimony {
    let mut is_held = Some(true);
    for (name, report) in Vec::from_iter(hearing.most_recent()) {
        let place = place(replica, asked, name);
        let holds = survey.still_holds(place, report, witness.ordered).await;
        is_held = is_held.zip(holds).map(|(others, this)| others && this);
    }
    Testimony { witness, is_held }
}

async fn weigh_rivals(replica: &Replica, asked: &BTreeMap<String, Member>, reports: &mut Reports) {
    if !reports.values().any(Report::is_rival) {
        return;
    }
    let (survey, heard) = (Survey::by(replica), reports.clone());
    let allies = heard.iter().filter(|(_, report)| !report.is_rival() && report.is_voter());
    let allies = Vec::from_iter(allies.map(|(name, report)| (place(replica, asked, name), report)));
    for (name, report) in reports {
        if let Some(rivalry) = &mut report.rivalry {
            *rivalry = survey.rivalry(&allies, &asked[name]).await.unwrap_or_default();
        }
    }
}
