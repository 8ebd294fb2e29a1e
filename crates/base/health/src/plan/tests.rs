use super::*;
use crate::window::Window;

const MS: Duration = Duration::from_millis(1);
const NAMES: [&str; 6] = ["a", "b", "c", "d", "e", "f"];
const TICK_MS: u32 = 100;
/// Each machine has these whatever else it does.
const FIXED_UNITS: u32 = 2;

/// Machines that each own some pieces of work, and are measured as real ones are.
struct Machines {
    all: Vec<Machine>,
    /// For each piece, its owner and its present holder.
    pieces: Vec<(usize, usize)>,
    planner: Planner,
    began: Instant,
    at_ms: u32,
    /// When, from and to.
    moves: Vec<(u32, usize, usize)>,
}

#[derive(Default)]
struct Machine {
    /// The units that it gets through in all of its time.
    speed: f32,
    stalls_ms: u32,
    backlog: Duration,
    worked: Duration,
    window: Window,
}

impl Machines {
    fn new(speeds: &[f32], pieces_each: usize) -> Self {
        let owners = (0..speeds.len()).flat_map(|owner| vec![(owner, owner); pieces_each]);
        let all = speeds.iter().map(|&speed| Machine { speed, ..Machine::default() }).collect();
        let (planner, began, moves) = (Planner::hasty(), Instant::now(), Vec::new());
        Self { all, pieces: owners.collect(), planner, began, at_ms: 0, moves }
    }

    fn held(&self) -> Vec<u32> {
        let count = |nth| self.pieces.iter().filter(|(_, holder)| *holder == nth).count() as u32;
        (0..self.all.len()).map(count).collect()
    }

    /// Returns the moves of that time.
    fn play(&mut self, seconds: u32) -> Vec<(u32, usize, usize)> {
        let from_ms = self.at_ms;
        (0..seconds * 1000 / TICK_MS).for_each(|_| self.tick());
        self.moves.drain(..).map(|(at_ms, from, to)| (at_ms - from_ms, from, to)).collect()
    }

    fn tick(&mut self) {
        self.at_ms += TICK_MS;
        let (now, tick, held) = (self.began + MS * self.at_ms, MS * TICK_MS, self.held());
        let loads = self.all.iter_mut().zip(held).map(|(machine, held)| {
            let units = FIXED_UNITS + held;
            let work = machine.backlog + tick.mul_f32(units as f32 / machine.speed);
            machine.backlog = work.saturating_sub(tick);
            machine.worked += work.min(tick);
            let late = machine.backlog + MS * machine.stalls_ms;
            machine.window.note_probe(late, machine.worked, now);
            Load { reading: machine.window.reading, units }
        });
        let mut plan = self.planner.plan(NAMES.into_iter().zip(loads), now);
        for (owner, holder) in &mut self.pieces {
            let from = NAMES[*holder];
            let relief = (0..self.all.len()).filter(|to| plan.relieves(from, NAMES[*to], 1));
            let home =
                (owner != holder && plan.may_return(from, NAMES[*owner], 1)).then_some(*owner);
            if let Some(to) = relief.min_by_key(|to| plan.rank(NAMES[*to], 1)).or(home) {
                plan.book(from, NAMES[to], 1);
                self.moves.push((self.at_ms, std::mem::replace(holder, to), to));
            }
        }
    }
}

#[test]
fn a_node_in_a_spell_is_relieved_within_a_second_and_has_its_work_back_only_afterwards() {
    let mut machines = Machines::new(&[20.0; 4], 10);
    assert_eq!(machines.play(10), []);
    machines.all[0].speed = 10.0;
    let moves = machines.play(2);
    assert!(moves[0].0 <= 600 && moves.iter().all(|(_, from, _)| *from == 0), "{moves:?}");
    machines.play(8);
    let held = machines.held();
    assert!((4..=6).contains(&held[0]) && held[1..].iter().all(|it| *it <= 13), "{held:?}");
    assert_eq!(machines.play(60), [], "nothing comes back in mid-spell");

    machines.all[0].speed = 20.0;
    let moves = machines.play(10);
    assert_eq!(machines.held(), [10; 4]);
    assert!(moves[0].0 < moves[moves.len() - 1].0, "it all came at once: {moves:?}");
}

#[test]
fn work_whose_move_has_a_cost_stays_through_bursts_and_leaves_a_spell_after_a_second() {
    let mut machines = Machines { planner: Planner::default(), ..Machines::new(&[20.0; 4], 10) };
    for _ in 0..20 {
        for stalls_ms in [80, 80, 80, 80, 80, 0, 0, 0, 0, 0] {
            machines.all[0].stalls_ms = stalls_ms;
            machines.tick();
        }
    }
    assert_eq!(machines.play(1), []);
    machines.all[0].stalls_ms = 80;
    assert!((800..=1000).contains(&machines.play(2)[0].0));
}

#[test]
fn a_stalling_node_gives_everything_away_but_fills_nobody() {
    let mut machines = Machines::new(&[20.0, 40.0, 14.0, 20.0], 10);
    machines.all[0].stalls_ms = 150;
    let moves = machines.play(60);
    assert!(moves.iter().all(|(at_ms, from, _)| *at_ms <= 400 && *from == 0), "{moves:?}");
    let held = machines.held();
    assert!(held[0] == 0 && held[1] > held[3] && held[2] == 10, "{held:?}");

    machines.all[0].stalls_ms = 0;
    assert_eq!(machines.play(5), [], "it rests first");
    machines.play(15);
    assert_eq!(machines.held(), [10; 4]);
}

#[test]
fn nothing_moves_when_all_are_late_or_full_or_nobody_has_room() {
    let mut late = Machines::new(&[20.0; 4], 10);
    late.all.iter_mut().zip([300, 100, 150, 90]).for_each(|(it, ms)| it.stalls_ms = ms);
    let mut full = Machines::new(&[11.0, 11.2, 11.4, 11.6], 10);
    let mut tight = Machines::new(&[2.99, 3.3, 3.3], 1);
    assert_eq!([late.play(60), full.play(60), tight.play(10)], [[], [], []]);
}

#[test]
fn work_that_is_too_much_for_any_node_is_passed_on_ever_more_seldom() {
    let mut machines = Machines::new(&[20.0; 3], 0);
    machines.pieces.push((0, 0));
    let mut moves_in = |seconds: u32| {
        for _ in 0..seconds * 1000 / TICK_MS {
            let held = machines.held();
            machines.all.iter_mut().zip(held).for_each(|(it, held)| it.stalls_ms = 200 * held);
            machines.tick();
        }
        machines.moves.drain(..).count()
    };
    moves_in(120);
    assert!(moves_in(400) <= 3 * 10);
}

#[test]
fn slow_links_give_way_to_starved_processors_and_not_the_other_way_round() {
    let (mut planner, now) = (Planner::default(), Instant::now());
    let load = |reading| Load { reading, units: 3 };
    let far = load(Reading { links: MS * 140, ..Reading::default() });
    let starved = load(Reading { delay: MS * 55, ..Reading::default() });
    let plan = planner.plan([("far", far), ("a", starved), ("b", starved)], now);
    assert!(plan.relieves("far", "a", 2));
    assert!(!plan.relieves("a", "far", 2) && !plan.may_return("a", "far", 2));
}

#[test]
fn what_else_runs_on_a_nodes_only_core_leaves_it_less_room() {
    let full = Reading { delay: MS * 100, busy: 1.0, ..Reading::default() };
    let takes = |beside| {
        let taker = Reading { busy: 0.55, beside, ..Reading::default() };
        let loads =
            [("a", full), ("b", taker)].map(|(name, reading)| (name, Load { reading, units: 7 }));
        Planner::default().plan(loads, Instant::now()).relieves("a", "b", 4)
    };
    assert_eq!([0.0, 0.2].map(takes), [true, false]);
}

proptest::proptest! {
    #[test]
    fn work_comes_to_rest_on_any_machines_that_can_carry_it(
        speeds in proptest::collection::vec(8.0..40_f32, 2..6),
    ) {
        proptest::prop_assume!(speeds.iter().sum::<f32>() * 0.7 > speeds.len() as f32 * 12.0);
        let mut machines = Machines::new(&speeds, 10);
        machines.play(60);
        proptest::prop_assert_eq!(machines.play(60), []);
        proptest::prop_assert!(machines.all.iter().all(|it| it.backlog.is_zero()));
    }
}
