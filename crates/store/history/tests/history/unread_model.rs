//! Holds unread counts to a model that keeps each member's list of unread events: as the store
//! gives them at any position, and as a worker carries them from there to any later one.

use halyard_model::{Count, Ignored, Unread};
use halyard_protocol::history::SetReceipt;
use proptest::{prelude::*, test_runner::RngSeed};
use serde_json::json;

use crate::{
    room::{Room, event, ignoring, member, room_id, state, user},
    unread_truth::{Counts, READERS, Talk, Unreads, Write, talk},
};

const SENDERS: [&str; 4] = [READERS[0], READERS[1], "cara:far", "dave:far"];
/// More than a mark keeps of its own past.
const COMMITS_BEHIND: usize = 12;

#[derive(Clone, Debug)]
enum Act {
    Talk(Talk),
    Rejoin(usize),
}

fn act() -> impl Strategy<Value = Act> {
    prop_oneof![16 => talk().prop_map(Act::Talk), 1 => (0..READERS.len()).prop_map(Act::Rejoin)]
}

fn play(model: &mut Unreads, room: &mut Room, act: Act) {
    let make = |n: usize, sender, kind: &str, it| event(&n.to_string(), SENDERS[sender], kind, it);
    match act {
        Act::Talk(talk) => match model.play(talk, make) {
            Write::Send(events) => drop(room.send(events)),
            Write::Redact(event) => drop(room.redact(*event)),
            Write::Receipt(receipt) => {
                room.0.write(SetReceipt { room: room_id(), receipt }).unwrap();
            }
        },
        Act::Rejoin(reader) => {
            let name = format!("at{}", room.0.position());
            room.send([member(&format!("{name}leave"), READERS[reader], "leave")]);
            room.send([member(&format!("{name}join"), READERS[reader], "join")]);
            model.join(reader);
        }
    }
}

fn counts(unread: &Unread) -> Counts {
    let threads =
        unread.threads.iter().map(|(root, thread)| (Some(root.to_string()), thread.count));
    let main = (unread.main.count != Count::default()).then_some((None, unread.main.count));
    threads.chain(main).collect()
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 200,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn counts_are_right_at_every_position_and_between_any_two(
        acts in prop::collection::vec(act(), 1..40),
        reader in 0..2_usize,
        ignores in prop::option::of(prop::sample::select(&["cara:far", "bob"])),
    ) {
        let (name, mut model) = (READERS[reader], Unreads::default());
        let ignored = Ignored::from_iter(ignores.filter(|other| *other != name).map(user));
        let mut room = Room::with(&SENDERS);
        room.send([
            state("create", "m.room.create", json!({ "room_version": "11" })),
            state("levels", "m.room.power_levels", json!({ "users": { "@bob:here": 50 } })),
        ]);
        play(&mut model, &mut room, Act::Talk(Talk::first()));

        let (mut truths, mut carried) = (Vec::new(), Vec::<Unread>::new());
        for act in acts {
            let before = room.0.position();
            let needs_no_store = matches!(&act, Act::Talk(Talk::Redact(_)))
                || matches!(&act, Act::Talk(Talk::Say(all)) if all.len() == 1);
            play(&mut model, &mut room, act);
            let (now, truth) = (room.0.position(), model.counts(reader, &ignored));
            for (at, ..) in room.0.commits(before) {
                let (body, count) = (room.body(at), carried.len());
                let after = |unread: Unread| unread.after(&body, &user(name), ignoring(&ignored).as_deref());
                carried = carried.into_iter().filter_map(after).collect();
                prop_assert!(!needs_no_store || carried.len() == count);
            }
            for unread in &carried {
                prop_assert_eq!(&counts(unread), &truth);
            }
            truths.push((now, truth));
            for (at, truth) in truths.iter().rev().take(COMMITS_BEHIND) {
                prop_assert_eq!(&counts(&room.unread_at(*at, name, &ignored)), truth);
            }
            carried.push(room.unread_at(now, name, &ignored));
        }
    }
}
