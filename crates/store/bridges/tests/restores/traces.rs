//! What is only ever added to an account, so that a restore must keep it from any history.

use std::collections::BTreeSet;

use halyard_model::{Json, Life, Session};
use halyard_partition::testing::MemoryPartition;
use halyard_protocol::{
    accounts::*,
    files::{FileKey, ListUploads, Mark, MarkFile, Marking, ReadMarks, Upload},
    sign_on::{RedeemTicket, spent_ticket},
};
use ruma::server_name;

use crate::server::{Server, id_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Upload,
    Filter,
    Takedown,
    /// A code for one login, which has been used.
    Ticket,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trace {
    kind: Kind,
    user: &'static str,
    name: String,
}

fn file(name: &str) -> FileKey {
    FileKey::new(server_name!("hs.test"), name)
}

fn redeem(server: &Server, who: &str, ticket: u64) -> Option<RedeemTicket> {
    let device = format!("{who} {ticket}").into();
    let session = Session { device, token_hash: crate::server::token_hash(ticket, None) };
    let login = Login { session, display_name: None, ts: ticket, life: Life::default() };
    let (user, checked) = (id_of(who), CheckedPassword(server.password(who)?));
    let start = StartSession { user: user.clone(), checked, login };
    Some(RedeemTicket { user, ticket: ticket.into(), expires_ts: u32::MAX.into(), start })
}

pub fn leave(server: &Server, now: u64, kind: Kind, who: &'static str) -> Option<Trace> {
    let (user, mut name, ticket) = (id_of(who), now.to_string(), redeem(server, who, now)?);
    let rows: &mut MemoryPartition = &mut server.rows.borrow_mut();
    match kind {
        Kind::Upload => {
            let content_type = "text/plain".into();
            let upload = Upload { id: name.clone(), ts: now, bytes: 1, content_type, name: None };
            let by = Default::default();
            let count = CountUpload { user, bytes: 1, quota_bytes: u64::MAX, upload, by };
            rows.write_as_of(now, count).ok()?;
        }
        Kind::Filter => {
            let filter = Json::of(&[now]);
            name = rows.write_as_of(now, StoreFilter { user, filter }).ok()?;
        }
        Kind::Takedown => {
            let marking = Marking::Set(Mark::Quarantined(None));
            rows.write_as_of(now, MarkFile { file: file(&name), marking }).ok()?;
        }
        Kind::Ticket => rows.write_as_of(now, ticket).ok()?,
    }
    Some(Trace { kind, user: who, name })
}

/// Those of `all` that `server` has.
pub fn found(server: &Server, all: &BTreeSet<Trace>) -> BTreeSet<Trace> {
    let mut rows = server.clone().rows.into_inner();
    let mut has = |Trace { kind, user: who, name }: &Trace| match (kind, id_of(who)) {
        (Kind::Upload, user) => {
            rows.read(ListUploads { user, after: None }).unwrap().iter().any(|it| it.id == *name)
        }
        (Kind::Filter, user) => rows.read(ReadFilter { user, id: name.clone() }).unwrap().is_some(),
        (Kind::Takedown, _) => rows.read(ReadMarks(vec![file(name)])).unwrap()[0].is_some(),
        (Kind::Ticket, _) => redeem(server, who, name.parse().unwrap())
            .is_some_and(|again| rows.write(again) == Err(spent_ticket())),
    };
    all.iter().filter(|it| has(it)).cloned().collect()
}

impl Trace {
    /// A deactivated account need keep nothing.
    pub fn is_owed_by(&self, server: &Server) -> bool {
        self.kind == Kind::Takedown || server.password(self.user).is_some()
    }
}
