//! Random input for tokens, filters, keys and messages. `tests/run fuzz` runs it for longer.

use std::{collections::BTreeSet, sync::Arc};

use halyard_answer::{DeviceTag, Filter, PageToken, SyncToken, Tokens};
use halyard_model::{
    AccessToken, Commit, Cursor, Epoch, Era, Frontier, Position, Record, TypingRecord,
};
use halyard_partition::{Table, TableNo, testing::MemoryPartition};
use halyard_protocol::{Read, Write, history::ReadState, rooms::ReceiveEvents};
use proptest::{collection::vec, prelude::*, sample::Index};
use ruma::{UserId, owned_room_id, owned_user_id, user_id};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value, json};

type Key = (String, i64, bool, String, u16, [u8; 2]);
const TABLE: Table<Key, ()> = Table::new(TableNo::Test4);

/// A place in a text, how many characters to take out there, and what to put in.
type Edit = (Index, usize, String);

fn edits() -> impl Strategy<Value = Vec<Edit>> {
    vec((any::<Index>(), 0_usize..3, "[A-Za-z0-9_=-]{0,2}|\\PC{1,2}"), 1..3)
}

fn edited(text: &str, edits: Vec<Edit>) -> String {
    let mut characters: Vec<char> = text.chars().collect();
    for (at, removed, inserted) in edits {
        let start = at.index(characters.len() + 1);
        characters.splice(start..(start + removed).min(characters.len()), inserted.chars());
    }
    characters.into_iter().collect()
}

/// JSON made of the words that filters use, in any arrangement.
fn filter_like() -> impl Strategy<Value = Value> {
    let field = "room|timeline|state|limit|types|not_types|senders|rooms|event_fields|\
                 event_format|lazy_load_members|include_leave|account_data|contains_url";
    let leaf = prop_oneof![
        any::<bool>().prop_map(Value::from),
        any::<i64>().prop_map(Value::from),
        "[a*.\\\\é@!:]{0,6}".prop_map(Value::from),
    ];
    leaf.prop_recursive(4, 24, 3, move |inner| {
        prop_oneof![
            vec(inner.clone(), 0..3).prop_map(Value::from),
            vec((field, inner), 0..3).prop_map(Value::from_iter),
        ]
    })
}

/// Bytes that decode at all must come back as a value that encodes and decodes to itself.
fn decodes_soundly<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> bool {
    postcard::from_bytes::<T>(bytes).ok().is_none_or(|value| {
        let encoded = postcard::to_stdvec(&value).unwrap();
        let again: T = postcard::from_bytes(&encoded).unwrap();
        postcard::to_stdvec(&again).unwrap() == encoded
    })
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_sync_token_reads_back_and_no_other_text_does(fields: [u64; 3], hint: Option<u32>, mark: Option<[u8; 26]>, edits in edits()) {
        let tokens = Tokens::new(&[1; 32]);
        let [era, position, to_device] = fields;
        let device = DeviceTag::of(user_id!("@ann:here"), "PHONE".into());
        let typing = halyard_answer::ShownTyping::Listed(hint.into_iter().map(halyard_model::Hint).collect());
        let token = SyncToken { era: Era(era), position: Position(position), to_device, device, typing, presence: mark.map(Box::new) };
        let text = tokens.print_sync(&token);
        prop_assert_eq!(tokens.parse_sync(&text), Ok(token));
        let other = edited(&text, edits);
        prop_assert_eq!(tokens.parse_sync(&other).is_ok(), other == text);
    }

    #[test]
    fn a_page_token_reads_back_and_no_other_text_does(position: u64, index: i64, edits in edits()) {
        let tokens = Tokens::new(&[1; 32]);
        let token = PageToken::before(Cursor { position: Position(position), index });
        let log = Frontier::new(Epoch(7), Default::default());
        let text = tokens.print_page(token, &log);
        prop_assert_eq!(tokens.parse_page(&text, &log), Ok(token));
        let other = edited(&text, edits);
        prop_assert_eq!(tokens.parse_page(&other, &log).is_ok(), other == text);
    }

    #[test]
    fn an_access_token_names_its_user_and_no_other_text_has_its_session(
        user in "@[a-z0-9._=/+-]{1,30}:[a-z]{1,9}", secret: u128, edits in edits(),
    ) {
        let user = UserId::parse(user)?;
        let text = AccessToken::issue(&user, secret);
        let token = AccessToken::parse(&text)?;
        prop_assert_eq!(token.user, user);
        let other = edited(&text, edits);
        let has_session = AccessToken::parse(&other).is_ok_and(|it| it.hash == token.hash);
        prop_assert_eq!(has_session, other == text);
    }

    #[test]
    fn a_filter_is_read_or_refused(room in filter_like(), fields in filter_like(), edits in edits()) {
        let filters = [json!({ "room": room }), json!({ "event_fields": [fields] })];
        let [first, second] = filters.map(|filter| filter.to_string());
        for text in [&edited(&first, edits), &first, &second] {
            prop_assert!(Filter::parse(text).err().is_none_or(|error| error.is_refusal()));
        }
    }

    #[test]
    fn keys_read_back_in_the_order_of_their_values(
        keys in vec(
            ("[\0\u{1}a\u{7f}\u{80}\u{10ffff}]{0,2}", prop_oneof![-2_i64..2, any::<i64>()],
             any::<bool>(), any::<String>(), any::<u16>(), any::<[u8; 2]>()),
            1..30,
        ),
    ) {
        let scanned = MemoryPartition::new(|_| {}).transact("owner", |txn| {
            keys.iter().for_each(|key| TABLE.put(txn, key, &()));
            Ok(TABLE.scan(txn, ()).map(|row| row.key).collect::<Vec<_>>())
        });
        prop_assert_eq!(scanned?, Vec::from_iter(BTreeSet::from_iter(keys)));
    }

    #[test]
    fn any_bytes_are_a_sound_message_or_an_error(
        kept: Index, noise in vec(prop_oneof![6 => 0_u8..3, 1 => any::<u8>()], 0..120),
    ) {
        let (room, user) = (owned_room_id!("!room:here"), owned_user_id!("@ann:here"));
        // Noise alone seldom gets past an id, so it follows part of a message that has some.
        let after = |start: Vec<u8>| [&start[..kept.index(start.len() + 1)], &noise].concat();
        let typing = Record::Typing(TypingRecord::new(room.clone(), user, 1));
        prop_assert!(decodes_soundly::<Record>(&after(postcard::to_stdvec(&typing)?)));
        prop_assert!(decodes_soundly::<Commit>(&after(postcard::to_stdvec(&(0, &room))?)));
        let write = after(postcard::to_stdvec(&(0, 0, &room))?);
        prop_assert!(decodes_soundly::<Write<ReceiveEvents>>(&write));
        let read = after(postcard::to_stdvec(&([0; 6], &room))?);
        prop_assert!(decodes_soundly::<Read<ReadState>>(&read));
        prop_assert!(decodes_soundly::<Arc<Frontier>>(&noise));
    }
}
