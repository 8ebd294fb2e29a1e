//! `halyard admin redact`.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Result, ensure};
use halyard_moderation::{account, redacting};
use halyard_protocol::redacting::{Order, Outcome};
use ruma::{OwnedRoomOrAliasId, UserId};

use super::{remote::Remote, rooms::resolve};

#[derive(clap::Args)]
pub struct Args {
    /// A name here, or any server's user id
    user: String,
    /// Only in this room. It can be repeated
    #[arg(long)]
    room: Vec<OwnedRoomOrAliasId>,
    /// A local moderator, who sends the redactions wherever the user cannot
    #[arg(long = "as", value_name = "NAME")]
    moderator: Option<String>,
    /// Everyone in the rooms can read it
    #[arg(long)]
    reason: Option<String>,
    /// Go ahead, although this cannot be undone
    #[arg(long)]
    for_good: bool,
}

pub async fn run(remote: &Remote, args: Args) -> Result<()> {
    let user = UserId::parse(&args.user).or_else(|_| remote.local_user(&args.user))?;
    let moderator = args.moderator.map(|name| remote.local_user(&name)).transpose()?;
    let senders = Vec::from_iter(remote.local_user(user.as_str()).into_iter().chain(moderator));
    ensure!(!senders.is_empty(), "{user} is another server's. Name a moderator with --as");
    ensure!(args.for_good, "this cannot be undone. Add --for-good");
    let (cluster, mut rooms) = (&remote.visit().await?, BTreeSet::new());
    for sender in &senders {
        account(cluster, sender).await?;
    }
    for room in args.room {
        let room = resolve(cluster, room).await?;
        halyard_moderation::room(cluster, &room, &[]).await?;
        rooms.insert(room);
    }
    let order = Order { user, senders, reason: args.reason, limit: u64::MAX, dated: 0..=u64::MAX };
    let task = redacting::begin(cluster, order, rooms).await?;
    let Outcome { redacted, failed, failures, .. } = loop {
        match redacting::outcome(cluster, &task).await? {
            Outcome { is_under_way: true, .. } => {
                tokio::time::sleep(Duration::from_millis(500)).await
            }
            outcome => break outcome,
        }
    };
    println!("Redacted {redacted} events.");
    failures
        .iter()
        .for_each(|(event, cause)| eprintln!("{event:?} stays. {}", cause.escape_debug()));
    ensure!(
        failed == 0,
        "{failed} events could not be redacted. With --as, name a member who may redact in their \
         rooms"
    );
    Ok(())
}
