//! `halyard admin reports`.

use anyhow::{Context, Result};
use chrono::DateTime;
use halyard_moderation::read;
use halyard_protocol::{
    listing::Window,
    reports::{CloseReport, Filed, Filter, ListReports, ReadReport},
};
use serde_json::json;

use super::{print_lines, remote::Remote};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the open reports, oldest first, as one JSON object on each line
    List,
    /// Delete reports that have been dealt with
    Close {
        #[arg(required = true)]
        ids: Vec<u64>,
    },
}

pub async fn run(remote: &Remote, command: Command) -> Result<()> {
    let cluster = &remote.visit().await?;
    match command {
        Command::List => {
            let mut next = Some(0);
            while let Some(from) = next {
                let window = Window { from, limit: 1000, backwards: false };
                let (page, total) = read(cluster, ListReports(Filter::default(), window)).await?;
                print_lines(page.into_iter().map(|Filed { id, ts, report }| {
                    let time = DateTime::from_timestamp_millis(ts as i64).map(|it| it.to_rfc3339());
                    let mut line = json!(report);
                    (line["id"], line["time"]) = (json!(id), json!(time));
                    line
                }))?;
                next = window.next(total);
            }
        }
        Command::Close { ids } => {
            for id in ids {
                let found = read(cluster, ReadReport(id)).await?;
                found.with_context(|| format!("no open report has the id {id}"))?;
                cluster.write(CloseReport(id)).await?;
                println!("Report {id} is closed.");
            }
        }
    }
    Ok(())
}
