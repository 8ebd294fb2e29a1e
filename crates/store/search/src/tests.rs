//! Searches of a partition in memory, judged by a plain reading of the room's timeline.

use std::{cell::Cell, collections::BTreeSet, fs::File, os::unix::fs::FileExt};

use halyard_graph::{
    StandardResolver,
    testing::{History, LOCAL_USERS, draft, local_server, member},
};
use halyard_model::{Cursor, Epoch, Frontier, Position};
use halyard_partition::{Builder, View, testing::MemoryPartition};
use halyard_protocol::{
    Viewer,
    history::{ReadTimeline, RoomOf},
    purging::{ContinuePurge, PurgeHistory, ReadPurge},
    rooms::Draft,
    search::{Found, Key, SearchRooms, Wanted},
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use ruma::{OwnedEventId, RoomVersionId};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    document::FIELDS,
    index::Index,
    matching::{MOST_BACKLOG_BYTES, Outcome, search},
};

const ANN: &str = LOCAL_USERS[0];
const ADMIN: &str = "@admin:a.test";

fn register(builder: &mut Builder) {
    let server = local_server(StandardResolver);
    halyard_history::register(builder, &server.identity.server_name);
    halyard_outgoing::register(builder);
    halyard_rooms::register(builder, server);
}

fn message(body: &str) -> Draft {
    draft(ADMIN, "m.room.message", None, json!({ "body": body }))
}

fn redaction(target: &OwnedEventId) -> Draft {
    draft(ADMIN, "m.room.redaction", None, json!({ "redacts": target }))
}

fn wanted(term: &str) -> Wanted {
    Wanted {
        term: term.into(),
        keys: Key::ALL.into(),
        senders: None,
        not_senders: [].into(),
        ignored: [].into(),
        has_url: None,
        is_ranked: true,
        below: None,
        limit: 1000,
    }
}

fn log(epoch: u64, position: Position) -> Frontier {
    let mut log = Frontier::new(Epoch(epoch), Default::default());
    log.position = position;
    log
}

/// A room of another server's, with an index.
struct Scene {
    history: History,
    partition: MemoryPartition,
    index: Index,
    folder: TempDir,
}

impl Scene {
    fn of(history: History) -> Self {
        let (mut partition, folder) = (MemoryPartition::new(register), TempDir::new().unwrap());
        partition.finalize();
        let index = Index::open(folder.path(), &log(0, Position(0))).unwrap();
        Self { history, partition, index, folder }
    }

    /// `ANN` has joined.
    fn new() -> Self {
        let mut scene = Self::of(History::random(0, RoomVersionId::V11, 0));
        scene.partition.write(scene.history.join(&scene.history.last())).unwrap();
        scene
    }

    fn send(&mut self, draft: Draft) -> OwnedEventId {
        let event = self.history.append(draft);
        self.partition.write(self.history.push(&[&event])).unwrap();
        event
    }

    fn purge_before(&mut self, before_ms: u64) {
        let room = || self.history.room.clone();
        self.partition.write(PurgeHistory { room: room(), before_ms }).unwrap();
        while self.partition.read(ReadPurge { room: room() }).unwrap().is_under_way {
            self.partition.write(ContinuePurge { room: room() }).unwrap();
        }
    }

    fn view(&self) -> View {
        self.partition.view_at(self.partition.position())
    }

    /// Indexes so many changes.
    fn follow(&mut self, changes: usize) {
        let (view, left) = (self.view(), Cell::new(changes));
        let mut update = self.index.update(&view);
        update
            .follow(&self.history.room, || left.replace(left.get().saturating_sub(1)) > 0)
            .unwrap();
        update.commit().unwrap();
    }

    fn reopen(&mut self, log: Frontier) {
        self.index = Index::open(self.folder.path(), &log).unwrap();
    }

    fn ask(&self, view: &View, user: &str, wanted: Wanted, uses_index: bool) -> Outcome {
        let (user, rooms) = (user.try_into().unwrap(), vec![self.history.room.clone()]);
        let index = uses_index.then(|| self.index.snapshot());
        search(view, index.as_ref(), &SearchRooms { user, rooms, wanted }).unwrap()
    }

    fn find(&self, term: &str) -> Vec<OwnedEventId> {
        let found = self.ask(&self.view(), ANN, wanted(term), true).found.unwrap();
        found.hits.into_iter().map(|hit| hit.event).collect()
    }

    /// Also those of deleted events.
    fn words_in_files(&self) -> Vec<String> {
        let mut words = Vec::new();
        for segment in self.index.snapshot().searcher.segment_readers() {
            let index = segment.inverted_index(FIELDS.text).unwrap();
            let mut terms = index.terms().stream().unwrap();
            while let Some((word, _)) = terms.next() {
                words.push(String::from_utf8_lossy(word).into());
            }
        }
        words.sort();
        words
    }

    /// What `/messages` would show that has `word`, in the order of the ids.
    fn by_reading(&self, at: Position, user: &str, word: &str) -> Vec<OwnedEventId> {
        let (room, user) = (self.history.room.clone(), user.try_into().unwrap());
        let of = RoomOf { room: room.clone(), user: ruma::OwnedUserId::clone(&user) };
        let Some(own) = self.partition.read_at(at, of).unwrap() else { return Vec::new() };
        let viewer = Viewer { user: &user, memberships: &own.memberships };
        let reach = if viewer.has_stayed_since(at) { Some(at) } else { viewer.last_stay_end() };
        let (after, before) = (Cursor::START, Cursor::end_of(reach.unwrap_or_default()));
        let query = ReadTimeline { room, after, before, backwards: false, limit: u32::MAX };
        let entries = self.partition.read_at(at, query).unwrap().entries;
        let shown = entries.iter().filter(|it| viewer.can_see(it)).map(|it| &it.event.event);
        let has_word =
            |content: Value| content["body"].as_str().is_some_and(|it| it.contains(word));
        let matching = shown.filter(|it| it.content.parse().is_ok_and(has_word));
        let mut ids = Vec::from_iter(matching.map(|it| it.id.clone()));
        ids.sort();
        ids
    }
}

/// Our users come and go while the visibility changes, on branches that compete.
fn random_history(rng: &mut StdRng) -> History {
    let mut history = History::random(0, RoomVersionId::V11, 0);
    let first = history.events.len() - 1;
    for _ in 0..80 {
        let user = LOCAL_USERS[1..].choose(rng).unwrap();
        let draft = match rng.random_range(0..16) {
            0..2 => member(user, user, "join"),
            2 => member(ADMIN, user, ["invite", "leave"].choose(rng).unwrap()),
            3 => member(ADMIN, user, "leave"),
            4 => {
                let setting = ["world_readable", "shared", "invited", "joined"].choose(rng);
                let content = json!({ "history_visibility": setting });
                draft(ADMIN, "m.room.history_visibility", Some(""), content)
            }
            5..7 => redaction(history.events[first..].choose(rng).unwrap()),
            _ => {
                let words =
                    (0..rng.random_range(1..6)).map(|_| ["red", "green", "blue"].choose(rng));
                message(&Vec::from_iter(words.flatten().copied()).join(" "))
            }
        };
        let recent = &history.events[first.max(history.events.len().saturating_sub(4))..];
        let mut parents = vec![history.last(), recent.choose(rng).unwrap().clone()];
        parents.dedup();
        let parents = &parents[rng.random_range(0..parents.len())..];
        history.add(&Vec::from_iter(parents), draft);
    }
    history
}

#[test]
fn however_far_the_index_has_come_a_search_finds_what_the_timeline_shows() {
    let (seeds, mut found_in_all) = (std::env::var("HALYARD_SEEDS"), 0);
    for seed in 0..seeds.map_or(12, |seeds| seeds.parse().unwrap()) {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut scene = Scene::of(random_history(rng));
        for delivery in scene.history.deliveries(seed, true) {
            scene.partition.write(delivery).unwrap();
            let now = scene.partition.position();
            match rng.random_range(0..40) {
                0..12 => scene.follow(rng.random_range(1..12)),
                12 => scene.reopen(log(0, now)),
                13 => scene.purge_before(rng.random_range(0..40)),
                _ => {}
            }
            let now = scene.partition.position();
            // A reader may be behind the index.
            let at = *[now, now, Position(now.0.saturating_sub(30).max(10))].choose(rng).unwrap();
            for user in LOCAL_USERS {
                let view = scene.partition.view_at(at);
                let ask =
                    |wanted, uses_index| scene.ask(&view, user, wanted, uses_index).found.unwrap();
                let whole @ Found { hits, count } = &ask(wanted("red"), true);
                assert_eq!(*whole, ask(wanted("red"), false), "seed {seed}");
                assert_eq!(*count, hits.len() as u64, "seed {seed}");
                if let [first, second, ..] = &hits[..] {
                    let next = Wanted { below: Some(first.precedence), limit: 1, ..wanted("red") };
                    assert_eq!(
                        ask(next, true),
                        Found { hits: vec![second.clone()], count: *count }
                    );
                }
                let mut ids = Vec::from_iter(hits.iter().map(|hit| hit.event.clone()));
                ids.sort();
                if at == now {
                    assert_eq!(ids, scene.by_reading(at, user, "red"), "seed {seed}, {user}");
                }
                found_in_all += ids.len();
            }
        }
    }
    assert!(found_in_all > 1000, "{found_in_all}");
}

#[test]
fn words_match_in_any_form_and_unspaced_scripts_by_any_part() {
    let mut scene = Scene::new();
    let cases: [(&str, &[&str], &[&str]); 20] = [
        (
            "We deployed the Café's menu",
            &["DEPLOY", "deploying", "cafe", "menu we"],
            &["dep", "we went"],
        ),
        (
            "See example.org/a-b, quickly",
            &["example.org", "a-b", "\"see example\""],
            &["\"example see\""],
        ),
        (
            "明天我们去北京。大学很远",
            &["北京", "京", "我们去", "大学 明天"],
            &["京北", "北京大学", "明们"],
        ),
        (
            "東京タワーでｺｰﾋｰを飲みました",
            &["タワー", "コーヒー", "飲み", "ﾀﾜｰ"],
            &["京都", "たわー"],
        ),
        ("新しいｉＰｈｏｎｅを買った", &["iphone", "iPhoneを"], &["phone"]),
        ("회의는 서울에서 합니다", &["서울", "회의"], &["울서"]),
        ("ΟΔΥΣΣΈΑΣ и Ёжик, नमस्ते", &["οδυσσεας", "ежик", "नमस्ते"], &["नमस"]),
        ("Straße in Łódź, sagt Søren", &["STRASSE", "STRAẞE", "lodz", "soren"], &["strase"]),
        ("IŞIK İzmir'de Đà Nẵng", &["ışık", "isik", "izmir", "da nang"], &["isk"]),
        ("مُحَمَّد שָׁלוֹם कुल", &["محمد", "محـمد", "שלום", "कुल"], &["محمود", "कल"]),
        ("done🎉", &["🎉", "done"], &["🎊"]),
        ("a ⭐, ⏰ and 🆗 ⬆️⬆️", &["⭐", "⏰", "🆗", "⬆", "⬆️⬆️", "⭐️"], &["⌛ and", "ok"]),
        ("from 🇸🇩🇪🇸", &["🇸🇩", "🇪🇸"], &["🇩🇪"]),
        ("ㅋㅋㅋㅋㅠㅠ", &["ㅋㅋ", "ㅠㅠ"], &["큐"]),
        (
            "The Widget™ ships with Gadget℠",
            &["widget", "Widget®", "\"widget ships\"", "gadget"],
            &["widgettm"],
        ),
        ("Silben\u{AD}trennung 葛\u{E0100}城", &["silbentrennung", "葛城"], &["silben"]),
        ("สวัสดี\u{200B}ครับ", &["สวัสดีครับ", "ครับ"], &[]),
        ("the footnote¹ has 5½ km² of CO₂", &["footnote", "5", "km2", "co2"], &["footnote1", "51"]),
        ("press #️⃣ or 1️⃣", &["#️⃣", "1️⃣"], &["*️⃣"]),
        ("one pizza of 12\"", &["12\" pizza one"], &["\"pizza one\""]),
    ];
    let said = cases.map(|(body, ..)| scene.send(message(body)));
    for changes_indexed in [0, usize::MAX] {
        scene.follow(changes_indexed);
        for ((_, matching, others), event) in cases.iter().zip(&said) {
            matching.iter().for_each(|term| assert!(scene.find(term).contains(event), "{term}"));
            others.iter().for_each(|term| assert!(!scene.find(term).contains(event), "{term}"));
        }
    }
}

#[test]
fn a_short_message_that_repeats_the_word_ranks_first() {
    let mut scene = Scene::new();
    let bodies = ["knot, knot", "a knot", "somewhere in all of these words there is a knot"];
    let said = bodies.map(|body| scene.send(message(body)));
    assert_eq!(scene.find("knot"), said);
}

#[test]
fn what_is_redacted_purged_encrypted_or_split_off_leaves_the_files() {
    let mut scene = Scene::new();
    scene.send(message("old"));
    let first_kept_ms = scene.history.events.len() as u64;
    // So many that the engine does not merge by itself.
    (0..40).for_each(|_| _ = scene.send(message("kept")));
    let oops = scene.send(message("oop"));
    scene.follow(usize::MAX);
    scene.send(redaction(&oops));
    scene.purge_before(first_kept_ms);
    assert_eq!([scene.find("old"), scene.find("oop")], [[""; 0]; 2]);
    scene.follow(usize::MAX);
    assert_eq!(scene.words_in_files(), ["kept", "old", "oop"]);
    while scene.index.scrub().unwrap() {}
    assert_eq!(scene.words_in_files(), ["kept"]);
    let files = std::fs::read_dir(scene.folder.path()).unwrap().flatten();
    let dictionaries = files.filter(|it| it.path().extension().is_some_and(|it| it == "term"));
    assert_eq!(dictionaries.count(), scene.index.snapshot().searcher.segment_readers().len());

    let mut halves = scene.partition.copy(register);
    let halves = [halves.split(register), halves].map(|half| half.view_at(half.position()));
    let other = halves.iter().find(|it| it.rooms(None).next().is_none()).unwrap();
    let mut update = scene.index.update(other);
    update.forget_moved_rooms().unwrap();
    update.commit().unwrap();
    assert_eq!(scene.words_in_files(), [""; 0]);

    scene.follow(usize::MAX);
    assert_eq!(scene.words_in_files(), ["kept"]);
    scene.send(draft(ADMIN, "m.room.encryption", Some(""), json!({ "algorithm": "any" })));
    assert_eq!(scene.find("kept"), [""; 0]);
    scene.follow(usize::MAX);
    assert_eq!(scene.words_in_files(), [""; 0]);
}

#[test]
fn a_long_backlog_gives_no_answer_and_names_its_room() {
    let (mut scene, body) = (Scene::new(), "word ".repeat(10_000));
    let count = MOST_BACKLOG_BYTES / body.len() + 2;
    (0..count).for_each(|_| _ = scene.send(message(&body)));
    let Outcome { found, behind } = scene.ask(&scene.view(), ANN, wanted("word"), true);
    assert_eq!((found, behind), (None, vec![scene.history.room.clone()]));
    scene.follow(count);
    assert_eq!(scene.find("word").len(), count);
}

#[test]
fn an_index_that_is_damaged_or_of_another_history_is_made_again() {
    let mut scene = Scene::new();
    let said = scene.send(message("hello"));
    let now = scene.partition.position();
    for (log, damages, is_kept) in [
        (log(0, now), false, true),
        (log(0, now), true, false),
        (log(0, now.previous()), false, false),
        (log(1, now), false, false),
    ] {
        scene.follow(usize::MAX);
        for file in std::fs::read_dir(scene.folder.path()).unwrap().flatten().map(|it| it.path()) {
            if damages && file.extension().is_some_and(|it| it == "idx") {
                let mut bytes = std::fs::read(&file).unwrap();
                bytes[0] ^= 1;
                std::fs::write(file, bytes).unwrap();
            }
        }
        scene.reopen(log);
        assert_eq!(scene.index.rooms(), usize::from(is_kept));
        assert_eq!(scene.find("hello"), [&*said]);
    }
}

#[test]
fn whichever_bit_of_an_open_index_flips_a_search_is_right_or_notes_the_damage() {
    let mut scene = Scene::new();
    for nth in 0..600 {
        scene.send(message(&format!("the word {nth} is {}rare", "very ".repeat(nth % 9))));
    }
    scene.follow(usize::MAX);
    let (view, user) = (scene.view(), ruma::UserId::parse(ANN).unwrap());
    let (rooms, wanted) =
        (vec![scene.history.room.clone()], Wanted { limit: 5, ..wanted("\"the word\" rare") });
    let query = SearchRooms { user, rooms, wanted };
    let (right, mut noted) = (search(&view, None, &query).unwrap().found, BTreeSet::new());
    for file in std::fs::read_dir(scene.folder.path()).unwrap().flatten().map(|it| it.path()) {
        let bytes = std::fs::read(&file).unwrap();
        for at in (0..bytes.len()).step_by(bytes.len() / 24 + 1) {
            scene.reopen(log(0, scene.partition.position()));
            let (index, opened) =
                (scene.index.snapshot(), File::options().write(true).open(&file).unwrap());
            opened.write_all_at(&[bytes[at] ^ 1], at as u64).unwrap();
            match search(&view, Some(&index), &query) {
                Ok(outcome) => assert_eq!(outcome.found, right, "{file:?} at {at}"),
                Err(_) => {
                    assert!(scene.index.is_damaged(), "{file:?} at {at}");
                    noted.insert(file.extension().unwrap().to_str().unwrap().to_owned());
                }
            }
            opened.write_all_at(&[bytes[at]], at as u64).unwrap();
        }
    }
    assert_eq!(Vec::from_iter(noted), ["fast", "idx", "pos", "term"]);
}

#[test]
fn one_rooms_long_messages_take_several_updates() {
    let (mut scene, body) = (Scene::new(), "\u{FDFA} ".repeat(15_000));
    assert_eq!(crate::words::tokens(&body).len(), 15_000);
    (0..40).for_each(|_| _ = scene.send(message(&format!("word{}", " ".repeat(60_000)))));
    let view = scene.view();
    for is_whole in [false, true] {
        let mut update = scene.index.update(&view);
        assert_eq!(update.follow(&scene.history.room, || true).unwrap(), is_whole);
        update.commit().unwrap();
    }
    assert_eq!(scene.find("word").len(), 40);
}

#[test]
fn an_old_index_outlasts_a_shortage_of_room_for_four_days() {
    let (mut scene, folder) = (Scene::new(), TempDir::new().unwrap());
    scene.send(message("needle"));
    let (mut upkeep, log) = (crate::keeper::Upkeep::default(), log(0, scene.partition.position()));
    assert!(upkeep.open(folder.path(), &log, u64::MAX).unwrap());
    upkeep.sweep(&scene.view()).unwrap();
    for (day, is_kept) in [(5, true), (8, true), (10, false)] {
        fail::cfg("erasure.days_ahead", &format!("return({day})")).unwrap();
        assert!(!upkeep.open(folder.path(), &log, 1).unwrap());
        assert_eq!(folder.path().exists(), is_kept, "on day {day}");
    }
    fail::remove("erasure.days_ahead");
}
