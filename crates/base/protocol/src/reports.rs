//! What users have reported. One owner keeps it all, so that reports are numbered in order.

use ruma::{OwnedEventId, OwnedRoomId, OwnedUserId};
use serde::{Deserialize, Serialize};

use crate::{Owned, listing::Window, request};

pub const REPORTS: &str = "the reports";

/// Part of the disk format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    pub reporter: OwnedUserId,
    pub reason: Option<String>,
    /// A report of an event has all three, with its sender. Any other has one.
    pub event: Option<OwnedEventId>,
    pub room: Option<OwnedRoomId>,
    pub user: Option<OwnedUserId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind {
    Event,
    Room,
    User,
}

impl Report {
    pub fn kind(&self) -> Kind {
        match (&self.event, &self.room) {
            (Some(_), _) => Kind::Event,
            (None, Some(_)) => Kind::Room,
            (None, None) => Kind::User,
        }
    }
}

/// Part of the disk format.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Filed {
    pub id: u64,
    pub ts: u64,
    pub report: Report,
}

/// Does nothing if the same was filed within a day, and is still open.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileReport(pub Report);
request!(Command FileReport -> ());

/// Leaves it with its reporter's account, which files it once the reports' partition is back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileReportLater(pub Report);
request!(Command FileReportLater -> ());
crate::ordered!(Adds: FileReportLater);

impl Owned for FileReportLater {
    fn owner(&self) -> &str {
        self.0.reporter.as_str()
    }
}

/// Files one that was left with its account, and counted there.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileLeftReport(pub Report);
request!(Command FileLeftReport -> ());
crate::ordered!(Adds: FileLeftReport);

/// Deletes it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CloseReport(pub u64);
request!(Command CloseReport -> ());

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadReport(pub u64);
request!(Query ReadReport -> Option<Filed>);

/// A page of the open reports that match, by age, and how many do in all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListReports(pub Filter, pub Window);
request!(Query ListReports in Bulk -> (Vec<Filed>, usize));

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Filter {
    pub kind: Option<Kind>,
    /// Each id must hold its text.
    pub reporter: String,
    pub room: String,
    pub user: String,
}

impl Filter {
    pub fn matches(&self, report: &Report) -> bool {
        self.kind.is_none_or(|kind| kind == report.kind())
            && report.reporter.as_str().contains(&self.reporter)
            && report.room.as_ref().map_or("", |it| it.as_str()).contains(&self.room)
            && report.user.as_ref().map_or("", |it| it.as_str()).contains(&self.user)
    }
}

macro_rules! owned_by_reports {
    ($($name:ident),*) => {$(
        impl Owned for $name {
            fn owner(&self) -> &str {
                REPORTS
            }
        }
    )*};
}
owned_by_reports!(FileReport, FileLeftReport, CloseReport, ReadReport, ListReports);
