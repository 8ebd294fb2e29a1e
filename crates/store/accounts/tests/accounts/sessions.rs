use halyard_accounts::{AnnounceProfile, LeaveRooms};
use halyard_model::{AccountData, Json, PartitionId, Shard};
use halyard_protocol::{
    accounts::*,
    writers::{ReadPasses, Shards},
};

use super::*;

fn tokens_at(store: &MemoryPartition, position: Position) -> Vec<(String, u8)> {
    let sessions = load_at(store, position).devices.into_iter().map(|status| status.session);
    sessions.map(|session| (session.device.to_string(), session.token_hash[0])).collect()
}

#[test]
fn logging_in_again_replaces_the_token_as_of_its_position() {
    let mut store = with_devices(&["PHONE"]);
    let before = store.position();
    let login = login("PHONE", 7);
    store.write(StartSession { user: ann(), checked: checked(), login }).unwrap();
    log_in(&mut store, "TABLET");

    assert_eq!(tokens_at(&store, before), [("PHONE".into(), 0)]);
    assert_eq!(tokens_at(&store, store.position()), [("PHONE".into(), 7), ("TABLET".into(), 0)]);
}

#[test]
fn whatever_the_old_password_allowed_is_refused_once_it_has_changed() {
    let mut store = with_devices(&["PHONE", "STOLEN"]);
    let before = store.position();
    let (user, log_out) = (ann(), Devices::AllBut("PHONE".into()));
    let change =
        SetPassword { user, checked: Some(checked()), password_hash: "new".into(), log_out };
    store.write(change.clone()).unwrap();

    let late = StartSession { user: ann(), checked: checked(), login: login("THIEF", 1) };
    let deletion = DeleteDevices { user: ann(), checked: Some(checked()), devices: Devices::All };
    let keys =
        UploadSigningKeys { user: ann(), keys: SigningKeys::default(), checked: Some(checked()) };
    let refusals = [
        refusal(store.write(late)),
        refusal(store.write(change)),
        refusal(store.write(deletion)),
        refusal(store.write(keys)),
        refusal(store.write(Deactivate { user: ann(), checked: checked(), erases: false })),
    ];
    assert_eq!(refusals, ["M_FORBIDDEN"; 5]);
    assert_eq!(published(&store, before), [AccountChange::SessionEnded("STOLEN".into())]);
    assert_eq!(tokens_at(&store, store.position()), [("PHONE".into(), 0)]);
}

#[test]
fn a_deactivated_account_leaves_its_rooms_and_keeps_its_name() {
    let mut store = with_devices(&["PHONE"]);
    store.write(Deactivate { user: ann(), checked: checked(), erases: false }).unwrap();

    assert_eq!(tokens_at(&store, store.position()), []);
    assert_eq!(store.jobs::<LeaveRooms>().len(), 1);
    assert_eq!(store.read(ReadProfile { user: ann() }), Ok(Some(Profile::default())));
    let again = CreateAccount { user: ann(), password_hash: None, login: None };
    assert_eq!(refusal(store.write(again)), "M_USER_IN_USE");
}

#[test]
fn only_a_real_change_of_profile_goes_to_the_rooms() {
    let mut store = with_devices(&[]);
    for name in ["ann", "Ann", "Ann"] {
        let field = ProfileField::DisplayName(Some(name.into()));
        store.write(SetProfile { user: ann(), field }).unwrap();
    }
    assert_eq!(store.jobs::<AnnounceProfile>().len(), 1);
    let profile = Profile { displayname: Some("Ann".into()), avatar_url: None };
    let changed = halyard_protocol::At { position: store.position(), value: profile };
    let (password_hash, log_out) = ("another".into(), Devices::All);
    store.write(SetPassword { user: ann(), checked: None, password_hash, log_out }).unwrap();
    let read = store.read(ReadLikenesses { users: vec![ann()] });
    assert_eq!(read, Ok(vec![Some(Likeness::Profile(changed))]));
}

fn new_token(uses: u32, expires_ts: u64) -> CreateRegistrationToken {
    let (uses_allowed, expiry_time) = (Some(uses), Some(expires_ts));
    let token = RegistrationToken { token: "text".into(), uses_allowed, completed: 0, expiry_time };
    CreateRegistrationToken { token_hash: "t".into(), token, replaces: false }
}

#[test]
fn a_registration_token_admits_as_many_as_it_says_until_it_expires() {
    let mut store = with_devices(&[]);
    store.write(new_token(2, 100)).unwrap();
    let mut spend = |name: &str, now_ts| {
        let user = format!("@{name}:hs.test").try_into().unwrap();
        store.write(SpendRegistrationToken { token_hash: "t".into(), user, now_ts }).unwrap()
    };

    assert!(!spend("late", 100));
    assert!(spend("bob", 1) && spend("bob", 1) && spend("cara", 1));
    assert!(!spend("dave", 1));
    assert_eq!(store.read(FindRegistrationToken { token_hash: None, now_ts: 1 }), Ok(false));

    for (uses, is_usable) in [(Some(1), false), (Some(3), true), (Some(2), false), (None, true)] {
        let limit = LimitRegistrationToken {
            token_hash: "t".into(),
            uses_allowed: Some(uses),
            expiry_time: None,
        };
        let token = store.write(limit).unwrap().unwrap();
        assert_eq!((token.uses_allowed, token.completed, token.expiry_time), (uses, 2, Some(100)));
        assert_eq!(
            store.read(FindRegistrationToken { token_hash: None, now_ts: 1 }),
            Ok(is_usable)
        );
    }
}

#[test]
fn a_use_of_a_token_comes_back_once_every_request_that_shared_it_has_lost() {
    let (mut store, token_hash) = (with_devices(&[]), || "t".to_owned());
    store.write(new_token(1, 9)).unwrap();
    for _ in 0..2 {
        let spend = SpendRegistrationToken { token_hash: token_hash(), user: ann(), now_ts: 1 };
        assert_eq!(store.write(spend), Ok(true));
    }
    for is_back in [false, true] {
        store.write(RefundRegistrationToken { token_hash: token_hash(), user: ann() }).unwrap();
        assert_eq!(store.read(FindRegistrationToken { token_hash: None, now_ts: 1 }), Ok(is_back));
    }
}

#[test]
fn an_alias_is_deleted_only_by_its_maker_or_its_own_rooms_moderator() {
    let mut store = with_devices(&[]);
    let (alias, room) = (ruma::owned_room_alias_id!("#a:hs.test"), ruma::owned_room_id!("!a"));
    let create =
        CreateAlias { alias: alias.clone(), room: room.clone(), creator: ann(), replaces: None };
    store.write(create.clone()).unwrap();
    assert_eq!(refusal(store.write(create)), "M_UNKNOWN");

    let user = owned_user_id!("@bob:hs.test");
    let delete = DeleteAlias { alias, user, room: room.clone(), moderates: true };
    let elsewhere = DeleteAlias { room: ruma::owned_room_id!("!b"), ..delete.clone() };
    assert_eq!(refusal(store.write(elsewhere)), "M_NOT_FOUND");
    let powerless = DeleteAlias { moderates: false, ..delete.clone() };
    assert_eq!(refusal(store.write(powerless)), "M_FORBIDDEN");
    store.write(delete).unwrap();
    assert_eq!(store.read(ListAliases { room }), Ok(vec![]));
}

#[test]
fn passes_are_read_as_of_the_horizon_and_a_record_tells_of_each_change_to_them() {
    let mut store = with_devices(&["PHONE"]);
    let shards = Shards { partition: PartitionId(0), shards: vec![Shard::of(&ann())] };
    store.forget(halyard_partition::TableNo::DevicesByShard);
    assert_eq!(store.read(ReadPasses(shards.clone())), Ok(vec![]), "format 6 listed none");
    store.migrate("devices-by-shard").unwrap();
    log_in(&mut store, "TABLET");
    let first = store.position();
    assert_eq!(store.read(ReadPasses(shards.clone())).unwrap().len(), 2);
    let devices = Devices::These(vec!["TABLET".into()]);
    store.write(DeleteDevices { user: ann(), checked: None, devices }).unwrap();
    store
        .write(StartSession { user: ann(), checked: checked(), login: login("PHONE", 7) })
        .unwrap();
    let data =
        AccountData { room: None, kind: "k".into(), content: Json::of(&serde_json::json!({})) };
    store.write(SetAccountData { user: ann(), data }).unwrap();
    store.write(SetLocked { user: ann(), is_locked: true }).unwrap();

    let tokens = |position| {
        let passes = store.read_at(position, ReadPasses(shards.clone())).unwrap();
        Vec::from_iter(passes.iter().map(|pass| pass.token[0]))
    };
    let commits = store.commits(first).into_iter();
    let steps = commits.map(|(at, record, _)| (record.changes_sessions, tokens(at)));
    assert_eq!(tokens(first), [0, 0]);
    let wanted = [(true, vec![0]), (true, vec![7]), (false, vec![7]), (true, vec![])];
    assert_eq!(Vec::from_iter(steps), wanted);
}

#[test]
fn a_code_ends_its_session_however_late_it_comes_again() {
    use halyard_protocol::sign_on::{RedeemTicket, Revoke, SessionOf};
    let mut store = with_devices(&[]);
    for (nth, device) in [(1, "OLD"), (2, "NEW")] {
        let ts = u64::from(nth) * 365 * 86_400_000;
        let start = StartSession {
            user: ann(),
            checked: checked(),
            login: Login { ts, ..login(device, nth) },
        };
        store
            .write(RedeemTicket { user: ann(), ticket: nth.into(), expires_ts: 0, start })
            .unwrap();
    }
    store
        .write(Revoke { user: ann(), session: SessionOf::Ticket { id: 1, expires_ts: 0 } })
        .unwrap();
    let left = load_at(&store, store.position()).devices;
    assert_eq!(Vec::from_iter(left.iter().map(|it| it.session.device.as_str())), ["NEW"]);
}

#[test]
fn sealing_a_registration_token_keeps_no_copy_of_its_text() {
    let (mut store, token_hash) = (with_devices(&[]), || String::from("hash"));
    let token = RegistrationToken {
        token: "welcome".into(),
        uses_allowed: Some(3),
        completed: 1,
        expiry_time: None,
    };
    store
        .write(CreateRegistrationToken {
            token_hash: token_hash(),
            token: token.clone(),
            replaces: false,
        })
        .unwrap();
    assert!(store.contains("welcome"));
    store.write(SealRegistrationToken { token_hash: token_hash(), sealed: "x".into() }).unwrap();
    assert!(!store.contains("welcome"));
    let kept = store.read(ReadRegistrationToken { token_hash: token_hash() }).unwrap();
    assert_eq!(kept, Some(RegistrationToken { token: "x".into(), ..token }));
}

#[test]
fn a_devices_last_use_moves_only_forward_and_goes_with_it() {
    let mut store = with_devices(&["A"]);
    store.finalize();
    let note = |store: &mut MemoryPartition, ms| {
        store.write(NoteUse { user: ann(), device: "A".into(), ms }).unwrap();
        Vec::from_iter(store.read(ListUses { user: ann() }).unwrap().into_iter().map(|it| it.1))
    };
    // The third is from a clock that is wrong.
    for (ms, kept) in [(7, 7), (5, 7), (u64::MAX, u64::MAX), (9, 9)] {
        assert_eq!(note(&mut store, ms), [kept]);
    }
    store.write(DeleteDevices { user: ann(), checked: None, devices: Devices::All }).unwrap();
    assert_eq!(note(&mut store, 11), [0; 0]);
}

/// A room's own name for a user who was moved in has no stamp to defend it.
#[test]
fn a_profile_that_was_never_changed_has_no_position_whatever_else_changes() {
    let mut store = with_devices(&["A"]);
    let (password_hash, log_out) = ("new".into(), Devices::All);
    store.write(SetPassword { user: ann(), checked: None, password_hash, log_out }).unwrap();
    let read = store.read(ReadLikenesses { users: vec![ann()] }).unwrap();
    assert!(matches!(&read[..], [Some(Likeness::Profile(it))] if it.position == Position(0)));
}
