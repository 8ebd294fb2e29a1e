//! Keeps asking the directory and each provider whether they still [back](halyard_protocol::backing)
//! those who logged in through them.
//!
//! Only a clear no ends anything. After any other failure the next round asks again.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use halyard_http::{Ctx, Services, sign_on::Directory};
use halyard_model::{Error, PartitionId, Result, now_ms};
use halyard_protocol::{
    backing::{Backing, Inquiry, ListBacked, SwapBacking},
    sign_on::ReadLink,
    tasks::Duty,
};
use halyard_runner::{in_shifts, persist};
use ruma::{OwnedUserId, UserId};
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;

use crate::{
    Site,
    providers::{PATIENCE_WITH_RENEWAL, Provider, Renewed},
};

const DUTY: Duty = Duty { name: "inquiries", slots: |_| 1 };
/// A round is followed by a rest that is four times as long, within these bounds.
const SHORTEST_REST: Duration = Duration::from_secs(5);
const LONGEST_REST: Duration = Duration::from_secs(60);
const REST_AFTER_PAGE: Duration = Duration::from_millis(50);
const AT_ONCE: usize = 8;
const CLAIMED_FOR_MS: u64 = PATIENCE_WITH_RENEWAL.as_millis() as u64 + 45_000;

type Accounts = Vec<(OwnedUserId, Option<Backing>)>;

/// Each has rounds of its own, so that one which hangs holds up no other.
enum Asked {
    Directory,
    Provider(Arc<Provider>, TaskTracker),
    /// Ends the logins that brought no way to ask. A backing does not name its provider, so this runs
    /// only if every provider now requires one.
    Nobody,
}

/// A node that stops waits for `unfinished`, and no token is spent once that is closed.
pub fn keep_asking(ctx: &Ctx, site: Option<&Site>, unfinished: &TaskTracker) {
    let providers = site.into_iter().flat_map(|it| it.providers.clone());
    let is_strict = site.is_some_and(|it| {
        !it.providers.is_empty() && it.providers.iter().all(|it| it.needs_offline())
    });
    let providers = providers.map(|it| Asked::Provider(it, unfinished.clone()));
    for asked in providers
        .chain(is_strict.then_some(Asked::Nobody))
        .chain(ctx.sign_on.directory.as_ref().map(|_| Asked::Directory))
    {
        let (network, ctx) = (ctx.cluster.network(), ctx.clone());
        network.spawn(
            async move { in_shifts(ctx.cluster.clone(), DUTY, |_| asked.round(&ctx)).await },
        );
    }
}

impl Asked {
    async fn round(&self, ctx: &Ctx) {
        let began = Instant::now();
        for partition in Vec::from_iter(ctx.cluster.map().partition_ids()) {
            if let Err(error) = self.go_through(ctx, partition).await {
                tracing::debug!(%error, "a check of a user at their provider or directory will be tried again");
            }
        }
        sleep((4 * began.elapsed()).clamp(SHORTEST_REST, LONGEST_REST)).await;
    }

    async fn go_through(&self, ctx: &Ctx, partition: PartitionId) -> Result<()> {
        let (mut next, mut outcome) = (Some(None), Ok(()));
        while let Some(after) = next {
            let log = ctx.feed.fresh().await?;
            let page = ctx.cluster.read_partition(&log, partition, ListBacked { after }).await?;
            outcome = outcome.and(match (self, ctx.sign_on.directory.as_deref()) {
                (Self::Provider(provider, unfinished), _) => {
                    ask_provider(ctx, provider, unfinished, page.accounts).await
                }
                (Self::Directory, Some(directory)) => {
                    ask_directory(ctx, directory, page.accounts).await
                }
                (Self::Directory, None) => Ok(()),
                (Self::Nobody, _) => end_unchecked(ctx, page.accounts).await,
            });
            next = page.next.map(Some);
            if next.is_some() {
                sleep(REST_AFTER_PAGE).await;
            }
        }
        outcome
    }
}

async fn swap(
    services: &Services,
    user: &UserId,
    expected: Option<&Backing>,
    next: Option<Backing>,
) -> Result<bool> {
    let (ends, expected) = (next.is_none(), expected.cloned());
    let is_done = services.cluster.write(SwapBacking { user: user.into(), expected, next }).await?;
    if is_done && ends {
        tracing::info!(%user, "logging a user out, because their provider or directory no longer knows them");
    }
    Ok(is_done)
}

async fn end_unchecked(services: &Services, accounts: Accounts) -> Result<()> {
    for (user, backing) in accounts {
        if let Some(backing) = backing.filter(|it| it.inquiry == Inquiry::Impossible) {
            swap(services, &user, Some(&backing), None).await?;
        }
    }
    Ok(())
}

async fn ask_directory(
    services: &Services,
    directory: &dyn Directory,
    mut accounts: Accounts,
) -> Result<()> {
    accounts.retain(|(_, it)| it.as_ref().is_none_or(|it| it.inquiry == Inquiry::Directory));
    if accounts.is_empty() {
        return Ok(());
    }
    let names = Vec::from_iter(accounts.iter().map(|(user, _)| user.localpart()));
    let mut found = directory.find(names).await?;
    for (user, backing) in &accounts {
        // A directory that misreads a question about several must not end anything by that.
        if let Some(backing) = backing
            && !found.contains(&backing.id)
            && !directory.find(vec![user.localpart()]).await?.contains(&backing.id)
        {
            swap(services, user, Some(backing), None).await?;
        }
    }
    // Sessions from Synapse, or from before format 6, have no backing yet.
    found.retain(|id| accounts.iter().all(|(_, it)| it.as_ref().is_none_or(|it| it.id != *id)));
    for id in found {
        let linked = services.read(ReadLink { id: id.clone() }).await?;
        if let Some(user) = linked.filter(|user| accounts.iter().any(|it| it.0 == *user)) {
            let backing = Backing { id, inquiry: Inquiry::Directory, due_ts: now_ms() };
            swap(services, &user, None, Some(backing)).await?;
        }
    }
    Ok(())
}

async fn ask_provider(
    ctx: &Ctx,
    provider: &Arc<Provider>,
    unfinished: &TaskTracker,
    accounts: Accounts,
) -> Result<()> {
    let due = Vec::from_iter(accounts.into_iter().filter_map(|(user, backing)| {
        let backing = backing.filter(|it| Renewed::is_due(it.due_ts))?;
        let token = provider.token_in(ctx, &backing.inquiry)?;
        Some(renew(ctx.clone(), provider.clone(), unfinished.clone(), user, backing, token))
    }));
    if !due.is_empty() {
        provider.require_up().await?;
    }
    // Each is finished even if the duty moves, since the provider may have replaced its token.
    let begun =
        due.into_iter().take_while(|_| !unfinished.is_closed()).map(|it| unfinished.spawn(it));
    let done: Vec<_> = stream::iter(begun).boxed().buffer_unordered(AT_ONCE).collect().await;
    done.into_iter().try_for_each(|it| it.map_err(Error::unavailable)?)
}

/// Claims the token first, since a provider takes a second use for a theft.
async fn renew(
    ctx: Ctx,
    provider: Arc<Provider>,
    unfinished: TaskTracker,
    user: OwnedUserId,
    backing: Backing,
    token: (String, bool),
) -> Result<()> {
    let claimed = Backing { due_ts: now_ms() + CLAIMED_FOR_MS, ..backing.clone() };
    if swap(&ctx, &user, Some(&backing), Some(claimed.clone())).await? {
        let next = match provider.renew(&ctx, token).await {
            Ok(renewed) => {
                renewed.map(|Renewed { inquiry, due_ts }| Backing { inquiry, due_ts, ..backing })
            }
            Err(_) => Some(backing),
        };
        // The round does not wait for a partition that has failed meanwhile.
        unfinished.spawn(async move {
            persist(|| swap(&ctx, &user, Some(&claimed), next.clone())).await
        });
    }
    Ok(())
}
