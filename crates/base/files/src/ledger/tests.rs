use super::*;

const FILES: usize = 240;
const STEP_MS: u64 = 100;
const HUNG: u64 = 90_000;

/// An asker, the millisecond at which it asks, and how many its host takes. Each has a host of its own.
type Ask = (u64, u64, u64);

/// When each request is answered, and how often it was cut off and made again before that.
fn play(asks: &[Ask], until_ms: u64) -> Vec<(Option<u64>, usize)> {
    let (start, mut ledger) = (Instant::now(), Ledger::new(FILES / 8));
    let (mut ids, mut ends) = (vec![0; asks.len()], vec![None; asks.len()]);
    let mut outcomes = vec![(None, 0_usize); asks.len()];
    for ms in (0..=until_ms).step_by(STEP_MS as usize) {
        let now = start + Duration::from_millis(ms);
        let mut asking = Vec::<usize>::new();
        ledger.make_room(FILES, now, |nth| asking.push(*nth));
        for &nth in &asking {
            ledger.leave(ids[nth], now);
            (ends[nth], outcomes[nth].1) = (None, outcomes[nth].1 + 1);
        }
        for (nth, (_, asked_ms, _)) in asks.iter().enumerate() {
            if ends[nth].take_if(|end| *end <= ms).is_some() {
                ledger.leave(ids[nth], now);
                outcomes[nth].0 = Some(ms);
            }
            asking.extend((*asked_ms == ms).then_some(nth));
        }
        for nth in asking {
            let claim = Claim { asker: asks[nth].0, cause: None, host: nth as u64, files: 1 };
            ids[nth] = ledger.enter(claim, nth, now);
        }
        ledger.deal(FILES, now, |&nth| ends[nth] = Some(ms + asks[nth].2));
        assert!(ledger.held() <= FILES);
    }
    assert_eq!(ledger.is_empty(), outcomes.iter().all(|it| it.0.is_some()));
    outcomes
}

fn last_beside(crowd: impl Iterator<Item = Ask>, last: Ask) -> (Option<u64>, usize) {
    play(&Vec::from_iter(crowd.chain([last])), 60_000).pop().unwrap()
}

#[test]
fn nothing_is_cut_off_while_nobody_waits() {
    assert_eq!(play(&[(1, 0, 50_000); 200], 60_000), [(Some(50_000), 0); 200]);
}

#[test]
fn one_askers_hung_hosts_neither_delay_another_nor_cost_it_a_slow_answer() {
    let hung = || (0..3000).map(|nth| (1, nth * STEP_MS / 1000 * STEP_MS, HUNG));
    assert_eq!(last_beside(hung(), (2, 500, 100)), (Some(600), 0));
    assert_eq!(last_beside(hung(), (2, 500, 40_000)), (Some(40_500), 0));
}

#[test]
fn a_crowd_that_holds_every_file_gives_way_within_two_seconds() {
    let crowd = (0..FILES as u64).map(|asker| (asker, 0, HUNG));
    assert_eq!(last_beside(crowd, (1000, 100, 100)), (Some(2100), 0));
}

#[test]
fn an_asker_gets_its_half_back_from_one_who_came_first() {
    let asks = [vec![(1, 0, HUNG); 1000], vec![(2, 500, 10_000); 100]].concat();
    assert!(play(&asks, 12_000)[1000..].iter().all(|it| it.0.is_some()));
}

#[test]
fn a_healthy_host_is_asked_behind_its_own_askers_hung_ones() {
    let hung = || std::iter::repeat_n((1, 0, HUNG), 600);
    assert!(last_beside(hung(), (1, 0, 100)).0.unwrap() < 5000);
    assert!(last_beside(hung(), (1, 30_000, 100)).0.unwrap() < 32_500);
}

#[test]
fn slow_hosts_do_not_keep_cutting_each_other_off() {
    let outcomes = play(&[(1, 0, 5000); 1000], 90_000);
    assert!(outcomes.iter().all(|(answered, cuts)| answered.is_some() && *cuts <= 3));
}

#[test]
fn borrowed_files_come_back() {
    let (now, mut ledger) = (Instant::now(), Ledger::new(0));
    (0..100).for_each(|host| {
        _ = ledger.enter(Claim { asker: 1, cause: None, host, files: 1 }, (), now)
    });
    ledger.deal(100, now, |()| {});
    let mut cuts = 0;
    for _ in 0..2 {
        ledger.make_room(60, now + SHORTEST_TURN, |()| cuts += 1);
    }
    assert_eq!(cuts, 40);
}

#[test]
fn a_slow_host_that_has_answered_is_not_held_up_by_any_number_of_new_ones() {
    let (start, mut ledger) = (Instant::now(), Ledger::new(FILES / 8));
    let (claim, at) =
        (|host| Claim { asker: 1, cause: None, host, files: 1 }, |s| start + SHORTEST_TURN * s);
    let first = ledger.enter(claim(0), 0, at(0));
    ledger.deal(FILES, at(0), |_| {});
    ledger.note_answer(first);
    ledger.leave(first, at(3));
    (1..3000).for_each(|host| _ = ledger.enter(claim(host), host, at(3)));
    ledger.deal(FILES, at(3), |_| {});
    ledger.enter(claim(0), 0, at(3));
    let (mut begun, mut cut) = (Vec::new(), Vec::new());
    ledger.deal(FILES, at(3), |host| begun.push(*host));
    ledger.make_room(FILES, at(6), |host| cut.push(*host));
    assert!(begun == [0] && !cut.is_empty() && !cut.contains(&0));
}

#[test]
fn a_new_host_does_not_wait_among_the_hung_ones_that_another_user_has_named() {
    let (start, mut ledger) = (Instant::now(), Ledger::new(FILES / 8));
    let claim = |cause, host| Claim { asker: 1, cause: Some(cause), host, files: 1 };
    let mut ids = Vec::from_iter((0..3000).map(|host| ledger.enter(claim(1, host), host, start)));
    ledger.deal(FILES, start, |_| {});
    let (now, mut cut, mut begun) = (start + 30 * SHORTEST_TURN, Vec::new(), Vec::new());
    ids.push(ledger.enter(claim(2, 3000), 3000, now));
    ledger.make_room(FILES, now, |host| cut.push(*host));
    cut.iter().for_each(|&host| ledger.leave(ids[host as usize], now));
    ledger.deal(FILES, now, |host| begun.push(*host));
    assert_eq!(begun.first(), Some(&3000));
    ids.into_iter().for_each(|id| ledger.leave(id, now));
    assert!(ledger.causes.is_empty());
}
