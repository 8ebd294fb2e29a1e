//! `halyard sim`: plays a workload or a liar, times a scripted case, or merges slices' results.

use std::{
    fmt::Display,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail, ensure};
use serde::Serialize;
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    cases, clock, delay, liar, play,
    report::{Outcome, Report},
    workload::{Plan, Slice, Workload},
};

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// Print the report as JSON
    #[arg(long, global = true)]
    json: bool,
    /// Also draw the latencies, by percentile and over time
    #[arg(long, global = true, value_name = "FILE.svg")]
    plot: Option<PathBuf>,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Play a workload and check every promise; exits with 1 on a violation
    Run(Box<RunArgs>),
    /// Only check that a workload file is valid
    Check { file: PathBuf },
    /// Time a scripted case on a server of its own, and check its answers
    Time(cases::Args),
    /// Play a dishonest remote server against a server of its own; exits with 1 if a lie works
    Lie(liar::Args),
    /// Pass TCP connections on with a delay, until stopped
    Delay(delay::Args),
    /// Merge the results of a workload's slices into one report
    Merge {
        #[arg(required = true)]
        results: Vec<PathBuf>,
        /// Take slices whose results are missing as lost, and say what share was compared
        #[arg(long)]
        survivors: bool,
    },
}

#[derive(Debug, clap::Args)]
pub struct RunArgs {
    /// The workload, a TOML file
    pub file: PathBuf,
    /// Play against this running server, instead of the file's target (repeatable)
    #[arg(long = "url", value_name = "URL")]
    pub urls: Vec<String>,
    /// The name of the node at each `--url` in turn, which spares asking them all (repeatable)
    #[arg(long = "node", value_name = "NAME", requires = "urls")]
    pub nodes: Vec<String>,
    /// The running server's name, instead of the file's
    #[arg(long, requires = "urls")]
    pub server_name: Option<String>,
    /// The running server's processes, whose CPU and memory to measure
    #[arg(long, value_delimiter = ',', requires = "urls")]
    pub pids: Vec<u32>,
    /// Make accounts through this admin listener of the running server, instead of registering
    /// them (repeatable). HALYARD_ADMIN_PASSWORD holds its password
    #[arg(long = "admin", value_name = "URL", requires = "urls")]
    pub admin_urls: Vec<String>,
    /// Multiply the accounts, devices, rooms and traffic by this
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, value_parser = factor)]
    pub scale: f64,
    /// Play only this slice of the workload, such as 3/20
    #[arg(long, value_name = "I/N", requires_all = ["urls", "name", "kept"])]
    pub slice: Option<Slice>,
    /// The first slice tells the time at this UDP address, and the others keep to it
    #[arg(long, value_name = "HOST:PORT", requires = "slice")]
    pub clock: Option<String>,
    /// The first slice calls the roll at this UDP address, so that the run outlives any other
    #[arg(long, value_name = "HOST:PORT", requires = "slice")]
    pub roll: Option<String>,
    /// Tell the first slice that this one is lost already (repeatable)
    #[arg(long, value_name = "I/N", requires_all = ["roll", "world"])]
    pub without: Vec<Slice>,
    /// Check the sync nodes all the time, as a load balancer does, and cut requests to one that hangs
    #[arg(long, requires = "roll")]
    pub health_checks: bool,
    /// Where each slice in turn passes on requests for its shards, with a port for each URL from
    /// this one on (repeatable). For `polls_by_shard`
    #[arg(long = "front", value_name = "IP:PORT", requires = "slice")]
    pub fronts: Vec<SocketAddr>,
    /// What this run's accounts are named after: new for each run, the same for its slices
    #[arg(long)]
    pub name: Option<String>,
    /// Write the result here for `sim merge`, instead of printing a report
    #[arg(long, value_name = "FILE", group = "kept")]
    pub out: Option<PathBuf>,
    /// Only make the accounts and rooms on the running server, and note them here for `--world`
    #[arg(long, value_name = "FILE", requires = "urls", group = "kept", conflicts_with = "world")]
    pub save_world: Option<PathBuf>,
    /// Skip set-up: the running server has an unused copy of the data that `--save-world` made
    #[arg(long, value_name = "FILE", requires = "urls")]
    pub world: Option<PathBuf>,
}

pub fn factor(text: &str) -> Result<f64, &'static str> {
    let in_range = |factor: &f64| (0.0001..=100.0).contains(factor);
    text.parse().ok().filter(in_range).ok_or("expected a number from 0.0001 to 100")
}

pub async fn run(Args { command, json, plot }: Args) -> Result<ExitCode> {
    let outcome = match command {
        Command::Merge { results, survivors } => merge(&results, survivors)?,
        Command::Check { file } => {
            let check = || Workload::parse(&fs::read_to_string(&file)?);
            return check().with_context(|| file.display().to_string()).map(|_| ExitCode::SUCCESS);
        }
        Command::Delay(args) => {
            delay::start(args)?;
            std::future::pending().await
        }
        Command::Time(args) => {
            ensure!(plot.is_none(), "a scripted case has nothing to plot");
            let figures = unless_stopped(cases::run(&args)).await?;
            if json {
                println!("{}", serde_json::to_string(&figures)?);
            } else {
                figures.0.iter().for_each(|(name, value)| println!("{value:>10.1}  {name}"));
            }
            return Ok(ExitCode::SUCCESS);
        }
        Command::Lie(args) => {
            ensure!(plot.is_none(), "a liar has nothing to plot");
            let report = unless_stopped(liar::run(&args)).await?;
            print(&report, json)?;
            return Ok(exit_code(report.has_passed()));
        }
        Command::Run(args) => {
            let plan = plan(&args).with_context(|| args.file.display().to_string())?;
            match &args.clock {
                Some(address) if plan.slice.is_first() => clock::lead(address)?,
                Some(address) => {
                    let error = clock::follow(address)?;
                    eprintln!("Keeping the first slice's time, to within {error} µs");
                }
                None => {}
            }
            if let Some(file) = &args.save_world {
                return play::save_world(plan, &args, file).await.map(|()| ExitCode::SUCCESS);
            }
            let playing = play::run(plan, &args);
            // A slice that is stopped still gives what it has measured.
            let outcome =
                if args.slice.is_some() { playing.await? } else { unless_stopped(playing).await? };
            if let Some(path) = &args.out {
                let written = fs::write(path, serde_json::to_vec(&outcome)?);
                written.with_context(|| format!("cannot write {}", path.display()))?;
                let is_enough = args.slice.is_some() || outcome.has_compared_enough();
                return Ok(exit_code(outcome.has_passed() && is_enough));
            }
            outcome
        }
    };
    let report = Report::new(outcome);
    print(&report, json)?;
    if let Some(path) = plot {
        report.plot(&path).with_context(|| format!("cannot draw {}", path.display()))?;
    }
    Ok(exit_code(report.passed))
}

fn print(report: &(impl Serialize + Display), json: bool) -> Result<()> {
    if json {
        println!("{}", serde_json::to_string_pretty(report)?);
    } else {
        print!("{report}");
    }
    Ok(())
}

/// Dropping a run ends the processes that it started.
pub async fn unless_stopped<T>(run: impl Future<Output = Result<T>>) -> Result<T> {
    let mut terminated = signal(SignalKind::terminate())?;
    tokio::select! {
        done = run => done,
        _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        _ = terminated.recv() => bail!("terminated"),
    }
}

fn exit_code(passed: bool) -> ExitCode {
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn plan(args: &RunArgs) -> Result<Plan> {
    let mut workload = Workload::parse(&fs::read_to_string(&args.file)?)?;
    if !args.urls.is_empty() {
        ensure!(
            workload.faults.is_empty() || args.slice.is_some(),
            "its `faults` need a server that the simulator starts, so `--url` cannot be used"
        );
        let is_named = [0, args.urls.len()].contains(&args.nodes.len());
        ensure!(is_named, "give one `--node` for each `--url`, or none");
        let target = workload.target.get_mut();
        (target.start, target.urls, target.pids) = (None, args.urls.clone(), args.pids.clone());
        if let Some(name) = &args.server_name {
            target.server_name.clone_from(name);
        }
        workload.faults.clear();
    }
    workload.scale(args.scale);
    let whole = Slice { index: 0, count: workload.population.get_ref().processes.get() };
    Ok(Plan::new(workload, args.slice.unwrap_or(whole)))
}

fn merge(paths: &[PathBuf], of_survivors: bool) -> Result<Outcome> {
    let outcomes = paths.iter().map(|path| read_outcome(path)).collect::<Result<_>>()?;
    if of_survivors { Outcome::merge_survivors(outcomes) } else { Outcome::merge(outcomes) }
}

pub fn read_outcome(path: &Path) -> Result<Outcome> {
    let read = || anyhow::Ok(serde_json::from_slice(&fs::read(path)?)?);
    read().with_context(|| format!("cannot read the result {}", path.display()))
}
