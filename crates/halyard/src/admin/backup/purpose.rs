//! Whether a restored cluster is to be the server, and what it keeps of later times.

use halyard_archive::standing::{Site, Standing};

use crate::config::Config;

#[derive(clap::Args)]
pub struct Purpose {
    /// Start as the real server, even at new addresses. The old cluster must be stopped
    #[arg(long)]
    take_over: bool,
    /// Start as a rehearsal that contacts no other server, even at the old cluster's addresses
    #[arg(long, conflicts_with = "take_over")]
    rehearsal: bool,
    /// Also undo the later logouts, passwords, new accounts and takedowns that the archive knows of
    #[arg(long)]
    pub exactly: bool,
    /// Go on although the archive lacks some later logouts or is damaged, and keep all that it has
    #[arg(long, conflicts_with = "exactly")]
    pub accept_lost_logouts: bool,
    /// Also read what release 0.4.0 archived without encryption, which anyone who can write there could forge
    #[arg(long)]
    pub trust_unencrypted: bool,
}

impl Purpose {
    pub fn standing(&self, configs: &[&Config], old: Option<Site>) -> Standing {
        let replaces = |old| configs.iter().all(|config| config.site().replaces(&old));
        if self.take_over {
            Standing::Server
        } else if !self.rehearsal && old.is_some_and(replaces) {
            Standing::Heir
        } else {
            Standing::Rehearsal
        }
    }
}
