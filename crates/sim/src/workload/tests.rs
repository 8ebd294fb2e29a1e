use std::{
    collections::{BTreeMap, HashSet},
    fs,
};

use itertools::Itertools;

use super::*;
use crate::checks::SignalKind;

const VALID: &str = r#"seed = 1
duration_s = 10
target = { start = "serve" }

[population]
accounts = 1000
devices = 2000
audited = 0.1
clients = [{ dialect = "classic" }, { dialect = "state_after", lazy = true }]

[[rooms]]
count = 500
members = 100
skew = 1
messages_per_s = 1000
"#;

fn refusal(from: &str, to: &str) -> String {
    Workload::parse(&VALID.replace(from, to)).unwrap_err().to_string()
}

fn plan(text: &str) -> Plan {
    Plan::new(Workload::parse(text).unwrap(), Slice { index: 0, count: 1 })
}

#[test]
fn mistakes_are_refused_with_their_line() {
    let cases = [
        ("skew", "skwe", "line 14", "unknown field `skwe`"),
        ("audited = 0.1", "audited = 10", "line 8", "from 0 to 1"),
        ("messages_per_s = 1000", "messages_per_s = -1", "line 15", "from 0 to"),
        ("messages_per_s = 1000", "messages_per_s = nan", "line 15", "from 0 to"),
        ("count = 500", "count = 0", "line 12", "nonzero"),
        ("\"classic\"", "\"gliding\"", "line 9", "unknown variant"),
        ("members = 100", "members = 1001", "line 11", "more members than"),
        ("skew = 1", "forks = {}", "line 11", "`remotes.servers`"),
        ("start = \"serve\"", "urls = [\"localhost\"]", "line 3", "http://"),
        ("start = \"serve\"", "", "line 3", "`start` or `urls`"),
    ];
    for (from, to, line, reason) in cases {
        let message = refusal(from, to);
        assert!(message.contains(line) && message.contains(reason), "{to}: {message}");
    }
}

#[test]
fn every_shipped_workload_is_valid() {
    let files = fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads")).unwrap();
    for path in files.map(|entry| entry.unwrap().path()) {
        let parsed = Workload::parse(&fs::read_to_string(&path).unwrap());
        assert!(parsed.is_ok(), "{}: {parsed:?}", path.display());
    }
}

#[test]
fn the_seed_alone_decides_the_schedule() {
    let schedule = |text: &str| plan(text).schedule().collect::<Vec<_>>();
    let first = schedule(VALID);
    assert_eq!(first, schedule(VALID));
    assert_ne!(first, schedule(&VALID.replace("seed = 1", "seed = 2")));
    assert!(first.is_sorted_by_key(|write| write.at));
}

#[test]
fn the_steady_mix_makes_49_deliveries_an_event() {
    let plan = plan(VALID);
    let devices =
        |room| plan.members(room).map(|account| plan.devices(account).len()).sum::<usize>();
    let deliveries: usize = plan.schedule().map(|write| devices(write.room)).sum();
    assert_eq!((deliveries as f64 / plan.schedule().count() as f64 / 7.0).round(), 7.0);
}

#[test]
fn devices_and_members_are_dealt_once() {
    let text =
        VALID.replace("devices = 2000", "devices = 333").replace("skew", "regulars = 1\nskew");
    let plan = plan(&text);
    assert!((0..1000).flat_map(|account| plan.devices(account)).eq(0..333));
    assert_eq!((0..333).filter(|&device| plan.is_audited(device)).count(), 34);
    for (index, room) in plan.rooms.iter().enumerate() {
        let members: HashSet<_> = plan.members(index).collect();
        assert!(members.len() == room.size && members.contains(&0));
    }
}

#[test]
fn slices_share_out_the_accounts() {
    let mut all = Vec::new();
    for index in 0..3 {
        let plan = Plan::new(Workload::parse(VALID).unwrap(), Slice { index, count: 3 });
        let places = plan.own_accounts().map(|account| plan.own_index(account).unwrap());
        assert!(places.enumerate().all(|(nth, place)| nth == place));
        all.extend(plan.own_accounts());
    }
    all.sort_unstable();
    assert!(all.into_iter().eq(0..1000));
}

#[test]
fn tern_has_the_designed_mix_at_any_scale() {
    // A smaller world lacks the very largest rooms, so its messages reach a few devices fewer.
    for (factor, tolerance) in [(1.0, 0.05), (0.1, 0.15)] {
        let mut workload =
            Workload::parse(include_str!("../../../../workloads/tern.toml")).unwrap();
        workload.scale(factor);
        let plan = Plan::new(workload, Slice { index: 0, count: 1 });
        let (mut events, mut others) = ([0.0; 2], [0.0; 2]);
        for write in plan.schedule().take_while(|write| write.at as f64 <= 2e6 / factor) {
            let members = plan.rooms[write.room].size as f64;
            let (sums, reach) = match write.action {
                Action::Message => (&mut events, members),
                Action::Signal(SignalKind::Typing | SignalKind::Receipt) => (&mut others, members),
                _ => (&mut others, 1.0),
            };
            *sums = [sums[0] + 0.5, sums[1] + 0.5 * 0.3 * reach];
        }
        let found = [plan.rooms.len() as f64 / factor, events[0], events[1], others[0], others[1]];
        let designed = [300_000.0, 5_000.0, 260_000.0, 19_000.0, 140_000.0];
        let is_close = |(found, designed): (&f64, f64)| (found / designed - 1.0).abs() < tolerance;
        assert!(found.iter().zip(designed).all(is_close), "at {factor}: {found:?}");
    }
}

#[test]
fn tern_lived_in_has_terns_traffic_in_thirty_rooms_each() {
    let factor = 0.1;
    let text = include_str!("../../../../workloads/tern-lived-in.toml");
    let mut workload = Workload::parse(text).unwrap();
    workload.scale(factor);
    let plan = Plan::new(workload, Slice { index: 0, count: 1 });
    let is_connected = |&account: &usize| !plan.devices(account).is_empty();
    let rooms_of = plan.memberships().map(|(_, account)| account).filter(is_connected).counts();
    let (many, usual): (Vec<_>, Vec<_>) = rooms_of.into_values().partition(|&rooms| rooms > 3000);
    assert_eq!((many.len(), usual.len()), (1, 59_999));
    assert!(usual.iter().all(|rooms| (28..=33).contains(rooms)), "{:?}", usual.iter().minmax());

    let mut sums = BTreeMap::<_, f64>::new();
    for write in plan.schedule().take_while(|write| write.at as f64 <= 2e6 / factor) {
        let mut add = |name, amount: usize| *sums.entry(name).or_default() += amount as f64 / 2.0;
        let reach = plan.members(write.room).filter(is_connected).count();
        let is_pushed =
            |&account: &usize| account != write.sender && plan.is_pushed(write.room, account);
        add("events", usize::from(write.action == Action::Message));
        add("other writes", usize::from(write.action != Action::Message));
        match write.action {
            Action::Message => {
                add("events' deliveries", reach);
                add("thread replies", write.is_in_thread.into());
                add("pushes", plan.members(write.room).filter(is_pushed).count());
                add("federated", plan.peers(write.room));
            }
            Action::Signal(SignalKind::Typing | SignalKind::Receipt) => add("others'", reach),
            _ => add("others'", is_connected(&write.recipient).into()),
        }
    }
    sums.insert("rooms", plan.rooms.len() as f64 / factor);
    let designed = [
        ("rooms", 3e6),
        ("events", 5000.0),
        ("events' deliveries", 260_000.0),
        ("other writes", 19_000.0),
        ("others'", 140_000.0),
        ("thread replies", 1000.0),
        ("pushes", 5000.0),
        ("federated", 5000.0),
    ];
    // As in Tern, a smaller world lacks the very largest rooms.
    assert!(designed.iter().all(|(name, it)| (sums[name] / it - 1.0).abs() < 0.15), "{sums:?}");
}

#[test]
fn tern_with_presence_adds_nothing_else() {
    let settings = |text: &str| text.lines().filter(|it| !it.starts_with('#')).join("\n");
    let text =
        include_str!("../../../../workloads/tern-presence.toml").replace("presence_s = 600\n", "");
    assert_eq!(settings(&text), settings(include_str!("../../../../workloads/tern-lived-in.toml")));
}

#[test]
fn tern_with_pushers_adds_ten_thousand_pushes_a_second_and_nothing_else() {
    let (plain, text) = (
        include_str!("../../../../workloads/tern-lived-in.toml"),
        include_str!("../../../../workloads/tern-pushers.toml"),
    );
    let settings = |text: &str| text.lines().filter(|it| !it.starts_with('#')).join("\n");
    assert_eq!(settings(&text.replace(", pusher = { most_members = 30 }", "")), settings(plain));

    let (factor, mut workload) = (0.1, Workload::parse(text).unwrap());
    workload.scale(factor);
    let plan = Plan::new(workload, Slice { index: 0, count: 1 });
    let mut pushes = 0;
    for write in plan.schedule().take_while(|write| write.at as f64 <= 2e6 / factor) {
        let is_apps = |&account: &usize| {
            matches!(plan.pusher(account), Some(Pusher::OfApp(_)))
                && account != write.sender
                && plan.is_pushed(write.room, account)
        };
        if write.action == Action::Message {
            pushes += plan.members(write.room).filter(is_apps).count();
        }
    }
    assert!((10_000..15_000).contains(&(pushes / 2)), "{pushes} in two seconds");
}

#[test]
fn a_phase_multiplies_the_load_while_it_lasts() {
    let phases = r#"phases = [
        { name = "usual", at_s = 0 },
        { name = "pause", at_s = 4, load = 0 },
        { name = "triple", at_s = 6, load = 3 },
    ]"#;
    let plan = plan(&format!("{phases}\n{VALID}even = true\nmessages_at_s = [5]"));
    let by_second = plan.schedule().map(|write| write.at / 1_000_000);
    let counts = by_second.fold([0; 10], |mut counts, second| {
        counts[second as usize] += 1;
        counts
    });
    assert_eq!(counts, [1000, 1000, 1000, 1000, 0, 1, 3000, 3000, 3000, 3000]);
    let late = refusal("seed = 1", "seed = 1\nphases = [{ name = \"late\", at_s = 1 }]");
    assert!(late.contains("line 2") && late.contains("at_s = 0"), "{late}");
}

#[test]
fn every_member_of_an_online_room_polls_and_none_is_audited() {
    let text = VALID.replace("devices = 2000", "devices = 120") + "online = true";
    let plan = plan(&text);
    let devices: HashSet<_> = plan.members(0).flat_map(|account| plan.devices(account)).collect();
    assert_eq!(devices.len(), 100);
    assert!(!devices.iter().any(|&device| plan.is_audited(device)));
    let too_few = Workload::parse(&text.replace("devices = 120", "devices = 100")).unwrap_err();
    assert!(too_few.to_string().contains("`online` room"), "{too_few}");
}
