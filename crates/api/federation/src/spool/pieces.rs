//! Cuts a transaction up by the room or the user of ours that each piece is for. No IO happens here.

use std::collections::BTreeMap;

use halyard_http::Services;
use halyard_model::Json;
use halyard_protocol::spool::Spooled;
use ruma::{
    OwnedRoomId,
    api::federation::transactions::edu::{Edu, ReceiptContent},
    serde::Raw,
};

use crate::{
    edus::{MAX_RECEIPTS, decode},
    transaction::Load,
};

/// Mail with a longer one is not cut up, since each recipient's piece would repeat it.
const LONGEST_HEADER: usize = 512;

#[derive(Default)]
pub struct Pieces {
    by_addressee: BTreeMap<String, Piece>,
    /// Mostly changes of keys, which any partition can take.
    others: Vec<Spooled>,
}

#[derive(Default)]
struct Piece {
    items: Vec<Spooled>,
    typing: Vec<Spooled>,
}

pub fn has_mail(load: &Load) -> bool {
    let kind = |edu: &Raw<Edu>| edu.get_field::<String>("edu_type").ok().flatten();
    load.edus.iter().filter_map(kind).any(|kind| kind == "m.direct_to_device")
}

impl<'a> FromIterator<&'a Spooled> for Load {
    fn from_iter<I: IntoIterator<Item = &'a Spooled>>(items: I) -> Self {
        let mut load = Self::default();
        for item in items {
            match item {
                Spooled::Pdu(pdu) => load.pdus.push(pdu.to_raw()),
                Spooled::Edu(edu) => load.edus.push(Raw::from(edu)),
            }
        }
        load
    }
}

impl Pieces {
    /// Leaves out what would be ignored anyway.
    pub fn of(services: &Services, load: &Load) -> Self {
        let (mut pieces, mut receipts_left) = (Self::default(), 0..MAX_RECEIPTS);
        for pdu in &load.pdus {
            let room = Raw::<()>::from_json(pdu.clone()).get_field::<OwnedRoomId>("room_id");
            if let Ok(Some(room)) = room {
                pieces.at(room).items.push(Spooled::Pdu(Json::from(&**pdu)));
            }
        }
        for raw in &load.edus {
            let whole = || Spooled::Edu(Json::from(raw.json()));
            let part = |edu: Edu| Spooled::Edu(Json::of(&edu));
            match decode(services, raw) {
                Some(Edu::Typing(typing)) => pieces.at(typing.room_id).typing.push(whole()),
                Some(Edu::Receipt(content)) => {
                    for (own, _) in content.receipts.into_iter().zip(&mut receipts_left) {
                        let piece = pieces.at(&own.0);
                        piece.items.push(part(Edu::Receipt(ReceiptContent::new([own].into()))));
                    }
                }
                Some(Edu::DirectToDevice(mut batch))
                    if batch.message_id.as_str().len() + batch.ev_type.to_string().len()
                        <= LONGEST_HEADER =>
                {
                    let all = std::mem::take(&mut batch.messages).into_iter();
                    for own in all.filter(|(user, _)| services.is_local(user)) {
                        let piece = pieces.at(&own.0);
                        batch.messages = [own].into();
                        piece.items.push(part(Edu::DirectToDevice(batch.clone())));
                    }
                }
                Some(_) => pieces.others.push(whole()),
                None => {}
            }
        }
        pieces
    }

    fn at(&mut self, addressee: impl ToString) -> &mut Piece {
        self.by_addressee.entry(addressee.to_string()).or_default()
    }

    pub fn addressees(&self) -> impl Iterator<Item = &String> {
        self.by_addressee.keys()
    }

    pub fn except(&self, is_left_out: impl Fn(&str) -> bool) -> Load {
        let pieces = self.by_addressee.iter().filter(|(addressee, _)| !is_left_out(addressee));
        pieces.flat_map(|(_, it)| it.items.iter().chain(&it.typing)).chain(&self.others).collect()
    }

    /// One addressee's typing comes apart from the rest.
    pub fn only(&self, addressee: &str) -> (Vec<Spooled>, Load) {
        let Piece { items, typing } = &self.by_addressee[addressee];
        (items.clone(), typing.iter().collect())
    }
}
