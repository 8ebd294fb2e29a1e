//! Explores every order of events in a small Raft group whose replicas restart, some on old disks.
//!
//! | Part | Here |
//! |---|---|
//! | Recovery, forcing, grants and pledges | The real [`State::next`], [`Bond::next`], `Custody` and `Allegiance` |
//! | Raft | A [sketch](raft), in which each leader appends one entry, and then changes the members |
//! | The log | The entries that it has ordered and its last grant, which it may forget |
//! | The network | Any call may be lost. A few in each run are held back, and arrive at any later time |
//!
//! A round of pre-votes is one step. Only one disk at a time is old. [`founding`], [`rivals`] and
//! [`arbiters`] have smaller models of their own.
//!
//! [`State::next`]: super::State::next
//! [`Bond::next`]: super::pledges::Bond::next

mod arbiters;
mod founding;
mod hearing;
mod raft;
mod rivals;
mod world;

use stateright::{Checker, Model, Property};

use self::world::{Event, Fault, Set, World};

/// To show that the checker finds what each prevents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// Nobody forces a replica that may be on an old disk to go on with one peer.
    Waiting,
    Floor,
    Fencing,
    PreVoteTerm,
    /// A pledge names its giver's term and last entry.
    PledgedState,
    Shunning,
    /// A replica that starts is bound by its earlier life's pledge.
    BondAtStart,
    /// The bond ends only after the keeper has dropped the pledge.
    Withdrawal,
    Tickets,
    /// A pledge counts only if its keeper knows of the members that its giver knew of.
    PledgedMembers,
    /// The base holds the log's last commit.
    LastCommit,
    /// The log makes no grant if it has ordered more since.
    GrantCondition,
    /// The log orders nothing of an earlier generation.
    LogFence,
    /// A grant from before the replica's start does not stand in for a peer.
    FreshGrant,
    /// Only the base begins a generation.
    Base,
    /// A log that has restarted whole stands in for nobody until a leader has proven it.
    Proof,
    /// Nor does it order anything.
    Withholding,
    /// That leader still has a quorum.
    Barrier,
    /// It reminds the log of its generation.
    Reminder,
}

/// What may happen. Sets have one replica to a bit.
#[derive(Clone, Debug)]
struct Group {
    size: usize,
    /// The first voters, and those that a leader may change to.
    voters: (Set, Option<Set>),
    candidates: Set,
    /// Within each generation.
    last_term: u8,
    restarting: Set,
    restarts: u8,
    disks: Disks,
    /// How many messages may be held back.
    delays: u8,
    pledging: Set,
    /// With any, the group is a partition, and only what the log has ordered is acknowledged.
    grants: u8,
    may_log_be_silent: bool,
    /// Once, by returning to its disks from before them. It has ordered nothing since, or that would
    /// be noticed as lost history.
    may_log_forget_grants: bool,
    /// Once, by returning to its first disks.
    may_log_forget_commits: bool,
    may_be_forced: bool,
    /// With the fault that is then looked for.
    without: Option<(Safeguard, Fault)>,
}

/// What a replica may restart on, besides its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Disks {
    Own,
    FromTheFounding,
    FromAnyMoment,
    /// From before the fork that began the group: a voter's id, and no entries.
    FromBeforeASplit,
}

impl Model for Group {
    type State = World;
    type Action = Event;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        self.events(world, events);
    }

    fn next_state(&self, world: &World, event: Event) -> Option<World> {
        let mut world = *world;
        self.play(&mut world, event).map(|()| world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::<Self>::always(SAFE, |group, world| match group.without {
            Some((_, fault)) => world.fault != Some(fault),
            None => world.fault.is_none(),
        });
        let goes_on = Property::<Self>::sometimes(GOES_ON, |group, world| {
            (world.has_gone_on_short || (group.pledging == 0 && group.grants == 0))
                && (world.has_new_members() || group.voters.1.is_none())
                && (world.has_outgrown_a_forgotten_grant() || !group.may_log_forget_grants)
        });
        // The search ends once it has found something for each property.
        if self.without.is_some() { vec![safe] } else { vec![safe, goes_on] }
    }
}

const SAFE: &str = "a term has one leader, and what was acknowledged stays";
const GOES_ON: &str = "a replica starts although a voter is silent, and the members change";

const THREE: Group = Group {
    size: 3,
    voters: (0b111, None),
    candidates: 0b111,
    last_term: 3,
    restarting: 0b111,
    restarts: 3,
    disks: Disks::FromTheFounding,
    delays: 0,
    pledging: 0,
    grants: 0,
    may_log_be_silent: true,
    may_log_forget_grants: false,
    may_log_forget_commits: false,
    may_be_forced: false,
    without: None,
};
const DELAYED: Group =
    Group { last_term: 2, restarts: 1, delays: 1, disks: Disks::FromAnyMoment, ..THREE };
/// Three replicas campaign, of which one restarts, and two only vote.
const FIVE: Group =
    Group { size: 5, voters: (0b11111, None), restarting: 0b1, restarts: 1, last_term: 2, ..THREE };
/// The fourth replica takes the place of the third.
const MOVING: Group = Group {
    size: 4,
    voters: (0b0111, Some(0b1011)),
    candidates: 0b0011,
    last_term: 2,
    restarting: 0b0001,
    restarts: 1,
    ..THREE
};
const PLEDGING: Group =
    Group { pledging: 0b001, restarting: 0b001, restarts: 2, last_term: 1, delays: 1, ..THREE };
const BOTH_PLEDGING: Group = Group { pledging: 0b011, restarting: 0b011, delays: 0, ..PLEDGING };
const MOVING_AND_PLEDGING: Group = Group { pledging: 0b0001, last_term: 1, ..MOVING };
const WITNESSED: Group =
    Group { grants: 1, last_term: 1, restarting: 0b001, restarts: 1, delays: 1, ..THREE };
const WITNESSED_TWICE: Group =
    Group { grants: 2, restarts: 2, restarting: 0b011, candidates: 0b101, delays: 0, ..WITNESSED };
const MOVING_AND_WITNESSED: Group =
    Group { grants: 1, last_term: 1, candidates: 0b0001, may_log_be_silent: false, ..MOVING };
const FORGETTING: Group = Group {
    may_log_forget_grants: true,
    may_log_be_silent: false,
    disks: Disks::FromAnyMoment,
    restarting: 0b001,
    candidates: 0b110,
    ..WITNESSED_TWICE
};
const ROLLED_BACK: Group = Group { may_log_forget_commits: true, delays: 0, ..WITNESSED };
const SPLIT: Group = Group { disks: Disks::FromBeforeASplit, ..WITNESSED };
const FORCED: Group =
    Group { may_be_forced: true, disks: Disks::Own, last_term: 1, restarts: 2, ..THREE };

fn assert_safe(group: Group) {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(4);
    let checker = group.clone().checker().threads(threads).spawn_dfs().join();
    println!("{} states in {group:?}", checker.unique_state_count());
    checker.assert_properties();
}

fn assert_breaks(group: Group, without: (Safeguard, Fault)) {
    let checker = Group { without: Some(without), ..group }.checker().spawn_bfs().join();
    let path = checker.assert_any_discovery(SAFE);
    path.into_actions().iter().for_each(|event| println!("{event:?}"));
}

macro_rules! safe {
    ($($(#[$attribute:meta])* $name:ident: $group:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            assert_safe($group);
        }
    )*};
}

safe! {
    three_replicas_are_safe_through_three_restarts: THREE;
    three_replicas_are_safe_with_a_late_message_and_a_disk_from_any_moment: DELAYED;
    five_replicas_are_safe_although_one_goes_on_without_hearing_another: FIVE;
    a_forced_group_on_its_own_disks_is_safe: FORCED;
    a_pledge_is_safe_with_a_late_message: PLEDGING;
    two_replicas_that_pledge_and_restart_are_safe: BOTH_PLEDGING;
    a_pledge_is_safe_while_the_members_change: MOVING_AND_PLEDGING;
    and_with_a_late_message_meanwhile: Group { delays: 1, ..MOVING_AND_PLEDGING };
    a_grant_is_safe_with_a_late_message: WITNESSED;
    a_grant_to_a_voter_that_missed_the_split_is_safe: SPLIT;
    so_are_two: Group { disks: SPLIT.disks, ..WITNESSED_TWICE };
    and_one_while_a_store_is_drained: Group { disks: SPLIT.disks, ..MOVING_AND_WITNESSED };
    and_one_although_the_log_goes_back_too: Group { disks: SPLIT.disks, ..ROLLED_BACK };
    two_grants_are_safe: WITNESSED_TWICE;
    a_grant_is_safe_while_the_members_change: MOVING_AND_WITNESSED;
    a_pledge_is_safe_across_an_election: Group { last_term: 2, candidates: 0b011, ..PLEDGING };
    two_pledges_are_safe_across_an_election: Group { last_term: 2, candidates: 0b101, ..BOTH_PLEDGING };
    a_pledge_is_safe_across_an_election_while_the_members_change: Group { last_term: 2, ..MOVING_AND_PLEDGING };
    a_grant_is_safe_with_three_candidates_while_the_members_change: Group { candidates: 0b0111, ..MOVING_AND_WITNESSED };
    a_replica_that_is_ahead_of_a_log_which_forgot_its_grant_is_safe: FORGETTING;
    a_log_and_a_replica_that_go_back_together_are_safe: ROLLED_BACK;
}

/// Millions of states each: `cargo test --release -p halyard-replica --lib larger -- --ignored`.
mod larger {
    use super::*;

    safe! {
        #[ignore] three_with_two_late_messages: Group { delays: 2, restarting: 0b001, ..DELAYED };
        #[ignore] a_change_of_members_with_a_late_message: Group { delays: 1, ..MOVING };
        #[ignore] a_pledge_over_two_terms: Group { last_term: 2, disks: Disks::FromAnyMoment, ..PLEDGING };
        #[ignore] two_pledges_over_two_terms: Group { last_term: 2, ..BOTH_PLEDGING };
        #[ignore] a_pledge_and_a_change_over_two_terms: Group { last_term: 2, candidates: 0b0101, restarts: 2, ..MOVING_AND_PLEDGING };
        #[ignore] a_grant_over_two_terms: Group { last_term: 2, delays: 0, restarts: 2, ..WITNESSED };
        #[ignore] two_grants_with_a_late_message: Group { delays: 1, ..WITNESSED_TWICE };
        #[ignore] a_grant_and_a_change_with_two_candidates: Group { candidates: 0b0110, ..MOVING_AND_WITNESSED };
        #[ignore] a_grant_and_a_change_with_a_silent_log: Group { candidates: 0b0111, may_log_be_silent: true, ..MOVING_AND_WITNESSED };
        #[ignore] a_grant_and_a_change_with_a_late_message: Group { delays: 1, ..MOVING_AND_WITNESSED };
    }
}

macro_rules! breaks {
    ($($name:ident: $group:expr, $safeguard:ident => $fault:ident;)*) => {$(
        #[test]
        fn $name() {
            assert_breaks($group, (Safeguard::$safeguard, Fault::$fault));
        }
    )*};
}

breaks! {
    without_the_floor_an_old_disk_elects_a_log_that_lacks_a_commit: THREE, Floor => Loss;
    without_waiting_one_death_and_one_old_disk_lose_a_commit: Group { disks: THREE.disks, restarts: 1, ..FORCED }, Waiting => Loss;
    without_fencing_a_forgotten_acknowledgement_commits_an_entry_that_is_then_lost: FIVE, Fencing => Loss;
    without_the_term_of_pre_votes_a_forgotten_vote_elects_a_second_leader: FIVE, PreVoteTerm => TwoLeaders;
    without_its_givers_state_a_pledge_covers_nothing_earlier: Group { delays: 0, ..PLEDGING }, PledgedState => TwoLeaders;
    without_shunning_a_pledge_covers_nothing_later: Group { delays: 0, ..PLEDGING }, Shunning => TwoLeaders;
    without_the_bond_at_a_start_a_pledge_outlives_its_truth: Group { delays: 0, ..PLEDGING }, BondAtStart => TwoLeaders;
    without_a_withdrawal_the_keeper_repeats_a_broken_pledge: Group { delays: 0, ..PLEDGING }, Withdrawal => TwoLeaders;
    without_tickets_a_late_deposit_binds_nobody: Group { restarts: 1, ..PLEDGING }, Tickets => TwoLeaders;
    without_its_members_a_pledge_to_a_keeper_that_lags_hides_a_change: Group { candidates: 0b0101, last_term: 2, ..MOVING_AND_PLEDGING }, PledgedMembers => TwoLeaders;
    without_the_last_commit_a_grant_loses_it: Group { delays: 0, ..WITNESSED }, LastCommit => Loss;
    without_the_last_commit_a_grant_to_a_blank_voter_loses_it: Group { delays: 0, ..SPLIT }, LastCommit => Loss;
    without_its_condition_a_late_grant_loses_a_commit: WITNESSED, GrantCondition => Loss;
    without_the_fence_the_log_orders_what_the_group_has_given_up: Group { delays: 0, ..WITNESSED }, LogFence => Loss;
    without_a_fresh_grant_a_replica_forgets_part_of_its_generation: Group { restarts: 2, delays: 0, ..WITNESSED }, FreshGrant => TwoLeaders;
    without_the_base_a_generation_begins_without_a_commit: Group { restarting: 0b011, restarts: 2, delays: 0, ..WITNESSED }, Base => Loss;
    without_a_proof_an_old_log_vouches_for_an_old_disk: ROLLED_BACK, Proof => Loss;
    without_withholding_an_old_leader_speaks_first: Group { grants: 1, restarts: 1, ..FORGETTING }, Withholding => Loss;
    without_a_barrier_an_old_leader_proves_the_log: Group { grants: 1, restarts: 1, ..FORGETTING }, Barrier => Loss;
    without_a_reminder_the_log_orders_what_an_old_leader_sends: Group { grants: 1, restarts: 1, ..FORGETTING }, Reminder => Loss;
    without_a_reminder_the_log_repeats_a_grant_for_an_older_disk: Group { grants: 1, disks: Disks::FromTheFounding, ..FORGETTING }, Reminder => TwoLeaders;
}
