//! Chains of restores and forcings on a partition in memory, judged by what works afterwards.

mod rooms;
mod server;
mod traces;

use std::collections::BTreeSet;

use bytes::Bytes;
use halyard_model::{CommitNo, Epoch, Format, Membership, Position};
use halyard_partition::amending::{Point, Report, Restoring, Witness};
use rand::prelude::*;
use ruma::server_name;
use server::{DEEDS, Deed, Right, Server, USERS, World};

#[derive(Clone)]
struct Moment {
    history: usize,
    time: u64,
    server: Server,
}

impl Moment {
    fn point(&self) -> Point {
        Point::new(Epoch(self.history as u64), None, Position(self.time))
    }

    fn restoring(&self) -> Restoring {
        Restoring::new(
            self.server.rows.borrow().newest_rows(),
            Format::OLDEST_WRITTEN,
            self.point(),
        )
    }
}

/// The archive's last moment of a history.
struct End {
    moment: Moment,
    was_left: bool,
    is_given_up: bool,
    /// It is the history's real end, and a usual restore came next.
    is_plain: bool,
}

struct Play {
    rng: StdRng,
    world: World,
    server: Server,
    ends: Vec<End>,
    diary: Vec<String>,
}

impl Play {
    fn new(seed: u64) -> Self {
        let (rng, world, server) = (StdRng::seed_from_u64(seed), World::default(), Server::new());
        Self { rng, world, server, ends: Vec::new(), diary: vec![format!("seed {seed}")] }
    }

    fn perform(&mut self, who: &'static str, deeds: &[Deed]) {
        for deed in deeds {
            let before = self.server.working();
            self.server.perform(&mut self.world, *deed, who, &mut self.rng);
            let change = &before ^ &self.server.working();
            self.diary.push(format!("{}: {deed:?} {who} {change:?}", self.world.now));
        }
    }

    fn now(&self) -> Moment {
        Moment { history: self.ends.len(), time: self.world.now, server: self.server.clone() }
    }

    fn end_at(&mut self, moment: Moment, was_left: bool, is_plain: bool) {
        self.diary.push(format!("history {} is archived up to {}", moment.history, moment.time));
        self.ends.push(End { moment, was_left, is_given_up: false, is_plain });
        self.world.now += 1;
    }

    fn force(&mut self, disks: &Moment) {
        self.end_at(self.now(), true, false);
        self.diary.push(format!("forced on the disks of {}", disks.time));
        self.server = disks.server.clone();
    }

    fn restore_exactly(&mut self, moment: &Moment) {
        self.end_at(self.now(), false, false);
        self.diary.push(format!("{} is restored exactly", moment.time));
        self.ends[moment.history..].iter_mut().for_each(|end| end.is_given_up = true);
        self.server = moment.server.clone();
        self.server.rows.get_mut().amend(moment.restoring().finish().unwrap());
    }

    /// The latest first.
    fn witnesses(&self, moment: &Moment) -> Vec<&End> {
        self.ends[moment.history..].iter().rev().filter(|it| !it.is_given_up).collect()
    }

    /// As `halyard admin restore` does it on one store. Returns the rows to write, and what it says.
    fn amendments(&self, moment: &Moment) -> (Vec<(Bytes, Option<Bytes>)>, String) {
        let (server, mut restoring) = (&moment.server, moment.restoring());
        let (report, mut bridges) = (Report::default(), BTreeSet::new());
        let witnesses = self.witnesses(moment);
        for (age, End { moment: end, was_left, .. }) in witnesses.iter().enumerate() {
            let commits = &end.server.commits;
            let common = commits.iter().zip(&server.commits).take_while(|(a, b)| a == b).count();
            let witness = Witness {
                age,
                end: end.point(),
                was_left: *was_left,
                is_continued: witnesses[..age]
                    .iter()
                    .any(|it| it.moment.server.commits.starts_with(commits)),
                parted_by: CommitNo(common as u64),
                is_of_both: &|_| true,
            };
            let later =
                restoring.hear(end.server.rows.borrow().newest_rows(), witness, &report).unwrap();
            bridges.extend(halyard_bridge_queues::amend(&later).unwrap());
            halyard_accounts::amend(&later).unwrap();
            halyard_accounts::amend_files(&later).unwrap();
            halyard_history::amend_lost_state(&later, server_name!("hs.test")).unwrap();
            halyard_history::amend(&later, server_name!("hs.test")).unwrap();
        }
        let epoch = Epoch(moment.history as u64);
        halyard_bridge_queues::spread(&restoring, &bridges, epoch, &restoring).unwrap();
        (restoring.finish().unwrap(), Vec::from_iter(report.closed.take()).join("\n"))
    }

    /// The archive has the present history only up to `archived`, if that is given.
    fn restore(&mut self, moment: &Moment, archived: Option<Moment>) -> String {
        let before = self.server.working();
        let is_plain = archived.is_none();
        self.end_at(archived.unwrap_or_else(|| self.now()), false, is_plain);
        self.diary.push(format!("{} is restored", moment.time));
        let (mut server, (rows, said)) = (moment.server.clone(), self.amendments(moment));
        server.rows.get_mut().amend(rows.clone());
        let (after, diary) = (server.working(), self.diary.join("\n"));
        let witnesses =
            Vec::from_iter(self.witnesses(moment).into_iter().map(|it| &it.moment.server));

        for (right, fate) in witnesses.iter().flat_map(|it| &it.fates) {
            let known = server.fates.entry(right.clone()).or_insert(*fate);
            *known = (*known).max(*fate);
        }
        for (right, (time, is_granted)) in &server.fates {
            assert!(
                *is_granted || !after.contains(right),
                "{diary}\n{right:?} was ended at {time}"
            );
        }

        let all = Vec::from_iter(witnesses.iter().map(|it| it.working()));
        let restored = moment.server.working();
        let agreed = all.iter().fold(restored.clone(), |agreed, it| &agreed & it);
        let mut lost = &agreed - &after;
        let says_so = said.contains("registration tokens");
        lost.retain(|it| !(says_so && matches!(it, Right::Use(..))));
        assert!(lost.is_empty(), "{diary}\nall histories had {lost:?}");
        let deleted = &(&moment.server.devices() - &server.devices()) - &self.world.logged_out;
        assert!(deleted.is_empty(), "{diary}\nnobody has logged out {deleted:?}");
        let is_later_admin = |it: &Right| matches!(it, Right::Admin(_)) && !restored.contains(it);
        assert!(!after.iter().any(is_later_admin), "{diary}\nan admin is new: {after:?}");
        if self.ends[moment.history..].iter().all(|it| it.is_plain && !it.is_given_up) {
            let differing =
                Vec::from_iter((&before ^ &after).into_iter().filter(|it| !is_later_admin(it)));
            assert!(differing.is_empty(), "{diary}\n{differing:?} is not copied");
        }
        for right in &restored - &after {
            if let Right::Admin(name) = right {
                let is_active = after.contains(&Right::Unlocked(name));
                assert!(
                    !is_active || said.contains(&format!("@{name}:")),
                    "{diary}\n{name} is not named"
                );
            }
        }

        let histories = witnesses.iter().copied().chain([&moment.server]);
        let had =
            BTreeSet::from_iter(histories.flat_map(|it| traces::found(it, &self.world.traces)));
        let mut lost = &had - &traces::found(&server, &had);
        lost.retain(|it| it.is_owed_by(&server));
        assert!(lost.is_empty(), "{diary}\na history had {lost:?}");

        let mut bridges = after.clone();
        bridges.retain(|it| matches!(it, Right::Bridge(..)));
        assert_eq!(server.followed(&self.world), bridges, "{diary}\nthe partition's copy is stale");
        assert!(self.amendments(moment).0 == rows, "{diary}\nanother store decides otherwise");
        assert!(server.are_dehydrated_devices_usable(), "{diary}\nthere are {after:?}");

        server.start(&mut self.world);
        self.server = server;
        self.judge_rooms(moment, &diary);
        said
    }

    /// A user is out of a room if a later history has put them out and keeps them so, and only then.
    fn judge_rooms(&self, moment: &Moment, diary: &str) {
        for seat in rooms::seats() {
            let [was, is] = [&moment.server, &self.server].map(|it| it.membership(seat));
            let is_put_out = self.witnesses(moment).iter().map(|it| &it.moment.server).any(|it| {
                let is_out = match (was, it.membership(seat)) {
                    (Some(Membership::Join), theirs) => theirs != was,
                    (was, theirs) => rooms::is_present(was) && !rooms::is_present(theirs),
                };
                is_out && it.departures.difference(&moment.server.departures).any(|it| it.0 == seat)
            });
            let expected = if is_put_out { Some(Membership::Leave) } else { was };
            assert_eq!(is, expected, "{diary}\n{seat:?} was {was:?}");
            assert_eq!(rooms::is_known(&self.server.rows.borrow(), seat), is.is_some(), "{diary}");
        }
    }
}

#[test]
fn no_chain_brings_back_what_was_ended_or_takes_what_should_stay() {
    let number = |name, unset| std::env::var(name).map_or(unset, |it| it.parse().unwrap());
    for seed in (number("FIRST_SEED", 0)..).take(number("SEEDS", 200) as usize) {
        let mut play = Play::new(seed);
        let mut moments = vec![play.now()];
        for _ in 0..6 {
            for _ in 0..play.rng.random_range(0..16) {
                let (who, deed) = (USERS.choose(&mut play.rng), DEEDS.choose(&mut play.rng));
                play.perform(who.unwrap(), &[*deed.unwrap()]);
                moments.push(play.now());
            }
            let own = moments.iter().filter(|it| it.history == play.ends.len());
            let (own, any) = (own.choose(&mut play.rng), moments.choose(&mut play.rng));
            match (play.rng.random_range(0..8), own.unwrap(), any.unwrap()) {
                (0 | 1, disks, _) => play.force(disks),
                (2, _, moment) => play.restore_exactly(moment),
                (3, archived, moment) => drop(play.restore(moment, Some(archived.clone()))),
                (_, _, moment) => drop(play.restore(moment, None)),
            }
            moments.push(play.now());
        }
    }
}

#[test]
fn a_restore_after_a_forcing_on_old_disks_closes_only_what_both_histories_have_touched() {
    use Deed::*;
    let mut play = Play::new(0);
    USERS.into_iter().for_each(|who| play.perform(who, &[Register, LogIn]));
    let disks = play.now();
    play.perform("ann", &[SetPassword, LogIn, SetAdmin(true), SetLink(true), MakeToken, AddBridge]);
    play.perform("bob", &[SetPassword]);
    let (moment, mut expected) = (play.now(), play.server.working());
    play.force(&disks);
    play.perform("bob", &[SetPassword]);
    play.perform("cy", &[SetPassword]);
    expected.retain(|it| !matches!(it, Right::Password("bob" | "cy", _)));
    expected.insert(Right::Password("cy", play.world.now));

    let said = play.restore(&moment, None);
    assert_eq!(play.server.working(), expected);
    assert!(said.starts_with("@bob:hs.test needs") && said.lines().count() == 1, "{said}");
}

#[test]
fn a_forcing_that_lost_nothing_closes_nothing() {
    let mut play = Play::new(0);
    play.perform("ann", &[Deed::Register, Deed::LogIn]);
    let moment = play.now();
    play.perform("ann", &[Deed::SetPassword, Deed::LogInAgain]);
    play.force(&play.now());
    play.perform("ann", &[Deed::SetPassword, Deed::LogInAgain]);
    let expected = play.server.working();
    play.restore(&moment, None);
    assert_eq!(play.server.working(), expected);
}

#[test]
fn a_restore_to_a_nearer_point_keeps_those_in_who_joined_in_between() {
    let mut play = Play::new(0);
    play.perform("ann", &[Deed::Finalize]);
    let early = play.now();
    play.perform("ann", &[Deed::Become(Membership::Join); 8]);
    let near = play.now();
    play.restore(&early, None);
    play.restore(&near, None);
    for room in rooms::ROOMS {
        assert_eq!(play.server.membership(("ann", room)), Some(Membership::Join));
    }
}

#[test]
fn a_departure_in_the_restored_points_last_commit_is_no_later_one() {
    let mut play = Play::new(0);
    let in_hall = |play: &mut Play, membership| {
        play.world.now += 1;
        play.server.move_to(play.world.now, ("ann", "hall"), membership);
        play.server.date_commits(play.world.now);
    };
    in_hall(&mut play, Membership::Join);
    in_hall(&mut play, Membership::Invite);
    let moment = play.now();
    in_hall(&mut play, Membership::Knock);
    play.restore(&moment, None);
    assert_eq!(play.server.membership(("ann", "hall")), Some(Membership::Invite));
}
