//! Explores one giver, two keepers and two arbiters, of which any may restart or miss any call.
//!
//! The larger model shows that a pledge is safe while its giver has kept it. This one shows that no
//! giver starts on one that it has broken. The arbiters' rules are the real ones.

use stateright::{Checker, Model, Property};

use crate::recovery::arbiters::{Docket, Motion};

const PLEDGES: u64 = 3;
const REACHES: [[bool; 2]; 3] = [[true, true], [true, false], [false, true]];

#[derive(Default)]
struct Arbitration {
    /// It is taken for carried, whatever the arbiters say.
    skipped: Option<Motion>,
    /// A giver may start on a pledge that its keeper has forgotten, if every arbiter agrees.
    outlasts_keeper: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Kept {
    serial: u64,
    arbiters: [bool; 2],
    is_spare: bool,
    /// The giver has since been free to deal with the other peer.
    is_broken: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    is_down: bool,
    /// To this keeper.
    bond: Option<(usize, Kept)>,
    kept: [Option<Kept>; 2],
    forgotten: [Option<Kept>; 2],
    dockets: [Docket; 2],
    serial: u64,
    started_on: Option<Kept>,
}

/// Each concerns one keeper, and reaches some arbiters.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Event {
    Pledge,
    Stop,
    Crash,
    Start,
    StartHearingBoth,
    Void,
    KeeperForgets,
    ArbiterForgets,
}
use Event::{ArbiterForgets, Crash, KeeperForgets, Pledge, Start, StartHearingBoth, Stop, Void};

impl Arbitration {
    fn carries(&self, world: &mut World, kept: Kept, motion: Motion, reach: [bool; 2]) -> bool {
        let named = (0..2).filter(|it| kept.arbiters[*it]);
        let votes = named.map(|it| reach[it] && world.dockets[it].agrees(kept.serial, motion));
        motion.is_carried(&Vec::from_iter(votes)) || self.skipped == Some(motion)
    }
}

impl Model for Arbitration {
    type State = World;
    type Action = (Event, usize, [bool; 2]);

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Self::Action>) {
        for event in
            [Pledge, Stop, Crash, Start, StartHearingBoth, Void, KeeperForgets, ArbiterForgets]
        {
            actions.extend((0..2).flat_map(|keeper| REACHES.map(|reach| (event, keeper, reach))));
        }
    }

    fn next_state(&self, world: &World, (event, keeper, reach): Self::Action) -> Option<World> {
        let mut world = *world;
        let may_pledge = world.bond.is_none_or(|bond| bond.0 == keeper && event == Pledge);
        match (event, world.is_down) {
            (Pledge | Stop, false) if may_pledge && world.serial < PLEDGES => {
                world.serial += 1;
                let kept = Kept {
                    serial: world.serial,
                    arbiters: reach,
                    is_spare: false,
                    is_broken: false,
                };
                self.carries(&mut world, kept, Motion::File, reach);
                (world.kept[keeper], world.bond) = (Some(kept), Some((keeper, kept)));
                if event == Stop {
                    world.kept[1 - keeper] = Some(Kept { is_spare: true, ..kept });
                    (world.is_down, world.bond) = (true, None);
                }
            }
            (Crash, false) => (world.is_down, world.bond) = (true, None),
            (Start, true) => {
                let kept = world.kept[keeper].or(world.forgotten[keeper])?;
                let motion = Motion::to_start_on(kept.is_spare || world.kept[keeper].is_none());
                if self.carries(&mut world, kept, motion, reach) {
                    (world.is_down, world.bond) = (false, Some((keeper, kept)));
                    world.started_on = Some(kept);
                }
            }
            (StartHearingBoth, true) if world.kept == [None; 2] => world.is_down = false,
            (Void, false) => {
                let (_, kept) = world.bond?;
                if self.carries(&mut world, kept, Motion::Void, reach) {
                    world.bond = None;
                }
            }
            (KeeperForgets, _) => {
                world.forgotten[keeper] =
                    world.kept[keeper].take().filter(|_| self.outlasts_keeper);
            }
            (ArbiterForgets, _) => world.dockets[keeper] = Docket::default(),
            _ => return None,
        }
        for (keeper, kept) in (0..2).cycle().zip(world.kept.iter_mut().chain(&mut world.forgotten))
        {
            let is_free = !world.is_down && world.bond.is_none_or(|bond| bond.0 != keeper);
            kept.iter_mut().for_each(|kept| kept.is_broken |= is_free);
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFE, |_, it| {
                it.started_on.is_none_or(|kept| !kept.is_broken)
            }),
            Property::<Self>::sometimes("a spare is used", |_, it| {
                it.started_on.is_some_and(|kept| kept.is_spare)
            }),
        ]
    }
}

const SAFE: &str = "no giver starts on a pledge that it has broken";

#[test]
fn a_pledge_with_arbiters_counts_only_while_it_was_kept() {
    Arbitration::default().checker().spawn_bfs().join().assert_properties();
}

#[test]
fn without_any_one_motion_a_broken_pledge_counts() {
    for motion in [Motion::Uphold, Motion::Overturn, Motion::Void] {
        let model = Arbitration { skipped: Some(motion), ..Arbitration::default() };
        model.checker().spawn_bfs().join().assert_any_discovery(SAFE);
    }
}

#[test]
fn so_does_one_that_the_arbiters_keep_after_its_keeper_has_restarted() {
    let model = Arbitration { outlasts_keeper: true, ..Arbitration::default() };
    println!("{:?}", model.checker().spawn_bfs().join().assert_any_discovery(SAFE).into_actions());
}
