//! The open reports. One holds no copy of its event, so a redaction leaves nothing here.

use halyard_model::{Error, Result, now_ms};
use halyard_partition::{Builder, Job, Table, TableNo, Txn, View};
use halyard_protocol::reports::{
    CloseReport, FileLeftReport, FileReport, FileReportLater, Filed, ListReports, REPORTS,
    ReadReport, Report,
};
use ruma::{OwnedUserId, RoomId, UserId, owned_user_id};
use serde::{Deserialize, Serialize};

const OPEN: Table<(String, u64), Filed> = Table::new(TableNo::Reports).undoable();
const COUNT: Table<String, u64> = Table::new(TableNo::ReportCount);
/// The times and ids of each user's last reports, oldest first. Under the account itself, those
/// that were left with it.
const RECENT: Table<(String, OwnedUserId), Vec<(u64, u64)>> = Table::new(TableNo::RecentReports);

const MOST_A_DAY: usize = 100;
const DAY_MS: u64 = 24 * 3600 * 1000;

#[derive(Clone, Serialize, Deserialize)]
struct HandInReport(FileLeftReport);

impl Job for HandInReport {
    const NAME: &'static str = "HandInReport";
    const RUNS_APART: bool = true;
}

pub fn register(builder: &mut Builder) {
    builder
        .slow_command(|txn, FileReport(report)| file(txn, report, MOST_A_DAY))
        .slow_command(|txn, FileLeftReport(report)| file(txn, report, usize::MAX))
        .command(leave)
        .job(|cluster, HandInReport(report)| async move { cluster.write(report).await })
        .command(|txn, CloseReport(id)| {
            OPEN.delete(txn, (REPORTS, id));
            Ok(())
        })
        .quick_query(|view, ReadReport(id)| Ok(OPEN.get(view, (REPORTS, id))))
        .query(list);
}

fn file(txn: &mut Txn, report: Report, most: usize) -> Result<()> {
    let (ts, key) = (now_ms(), (REPORTS, &*report.reporter));
    let recent = of_the_day(txn, key, ts);
    if recent.iter().filter_map(|it| OPEN.get(txn, (REPORTS, it.1))).any(|it| it.report == report) {
        return Ok(());
    }
    let id = COUNT.get(txn, REPORTS).unwrap_or(0) + 1;
    count(txn, key, ts, id, most)?;
    COUNT.put(txn, REPORTS, &id);
    OPEN.put(txn, (REPORTS, id), &Filed { id, ts, report });
    Ok(())
}

fn leave(txn: &mut Txn, FileReportLater(report): FileReportLater) -> Result<()> {
    count(txn, (report.reporter.as_str(), &report.reporter), now_ms(), 0, MOST_A_DAY)?;
    txn.enqueue(&HandInReport(FileLeftReport(report)));
    Ok(())
}

/// Tells the operator of what the server has done by itself in a room. An open report is not repeated for a day.
pub fn report_to_operator(txn: &mut Txn, room: &RoomId, reason: String) {
    let reporter = owned_user_id!("@halyard:halyard.invalid");
    let (reason, room) = (Some(reason), Some(room.to_owned()));
    let report = Report { reporter, reason, event: None, room, user: None };
    txn.enqueue(&HandInReport(FileLeftReport(report)));
}

fn of_the_day(txn: &Txn, key: (&str, &UserId), ts: u64) -> Vec<(u64, u64)> {
    let mut recent = RECENT.get(txn, key).unwrap_or_default();
    recent.retain(|(then, _)| then.abs_diff(ts) < DAY_MS);
    recent
}

fn count(txn: &mut Txn, key: (&str, &UserId), ts: u64, id: u64, most: usize) -> Result<()> {
    let mut recent = of_the_day(txn, key, ts);
    if recent.len() >= most {
        return Err(Error::forbidden(format!("An account may make {MOST_A_DAY} reports a day")));
    }
    recent.push((ts, id));
    RECENT.put(txn, key, &recent);
    Ok(())
}

fn list(view: &View, ListReports(filter, window): ListReports) -> Result<(Vec<Filed>, usize)> {
    let matching = OPEN.scan(view, (REPORTS,)).filter(|row| filter.matches(&row.value.report));
    let mut ids = Vec::from_iter(matching.map(|row| row.value.id));
    if window.backwards {
        ids.reverse();
    }
    let page = ids.iter().skip(window.from).take(window.limit);
    Ok((page.filter_map(|id| OPEN.get(view, (REPORTS, *id))).collect(), ids.len()))
}

#[cfg(test)]
mod tests {
    use halyard_partition::testing::MemoryPartition;
    use halyard_protocol::{
        listing::Window,
        reports::{Filter, Report},
    };

    use super::*;

    #[test]
    fn a_retry_files_nothing_and_one_account_cannot_flood_the_list() -> Result<()> {
        let mut store = MemoryPartition::new(register);
        let report = |name: &str, number: usize| {
            let reporter = OwnedUserId::try_from(format!("@{name}:hs.test")).unwrap();
            let (user, reason) = (Some(reporter.clone()), Some(number.to_string()));
            FileReport(Report { reporter, reason, event: None, room: None, user })
        };
        for number in (0..MOST_A_DAY).flat_map(|number| [number; 2]) {
            store.write(report("ann", number))?;
        }
        store.write(CloseReport(100))?;
        assert!(store.write(report("ann", MOST_A_DAY)).is_err());
        store.write(report("bob", 0))?;

        let newest = Window { from: 0, limit: 2, backwards: true };
        let (page, total) = store.read(ListReports(Filter::default(), newest))?;
        assert_eq!((page[0].id, page[1].id, total), (101, 99, 100));
        Ok(())
    }
}
