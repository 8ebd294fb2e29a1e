//! Sends the mails for resets, for which no client waits. A store keeps each request, and has one worker send it.

use std::time::Duration;

use halyard_account_api::mailed::{Leave, Reset, Validation};
use halyard_http::{Ctx, Services};
use halyard_model::{Result, agreed_ms};
use halyard_protocol::email::{Address, KEEPS_RESETS_SINCE, KeepReset, MailReset};
use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

use crate::{Post, Purpose, letters};

const TRIED_FOR: Duration = Duration::from_secs(300);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// The store then asks again.
const LONGEST_CALL: Duration = Duration::from_secs(5);
/// More than the limits let begin while one is tried.
const REMEMBERED: usize = 20_000;
const SEALED_AS: &str = "reset to mail";

type Wish = (Address, Option<Validation>);

impl Post {
    /// From now on this worker sends the resets that stores hand it.
    pub fn serve_stores(&'static self, ctx: &Ctx) {
        let (network, ctx) = (ctx.cluster.network(), ctx.clone());
        // Each closes once its mail is done with. A store may ask twice.
        let begun = Mutex::new(Cache::<u128, watch::Receiver<()>>::new(REMEMBERED));
        network.on(move |MailReset { id, sealed, .. }| {
            let mut begun = begun.lock();
            let mut sending = begun.get(&id).cloned().unwrap_or_else(|| {
                let ((going_on, sending), own) = (watch::channel(()), ctx.clone());
                ctx.cluster.network().spawn(async move {
                    if let Some(wish) = own.brief_seal().open(SEALED_AS, &sealed) {
                        self.keep_sending(own, wish, Some(going_on)).await;
                    }
                });
                begun.insert(id, sending.clone());
                sending
            });
            async move { timeout(LONGEST_CALL, sending.changed()).await.is_ok() }
        });
    }

    /// It takes the same time whether or not the address has an account.
    pub(crate) async fn take_reset(&'static self, ctx: &Ctx, wish: Wish) -> Result<()> {
        if ctx.cluster.format() < KEEPS_RESETS_SINCE {
            ctx.cluster.network().spawn(self.keep_sending(ctx.clone(), wish, None));
            return Ok(());
        }
        let sealed = ctx.brief_seal().close(SEALED_AS, &wish);
        let expires_ts = agreed_ms() + TRIED_FOR.as_millis() as u64;
        let mail = MailReset { id: rand::random(), sealed, expires_ts };
        ctx.cluster.write(KeepReset { address: wish.0.id(), mail }).await
    }

    /// Nobody can be told of a failure, so this outlasts a failover or a restart of the mail server.
    /// The address's next request waits for `going_on`.
    async fn keep_sending(&self, ctx: Ctx, wish: Wish, mut going_on: Option<watch::Sender<()>>) {
        let (began, mut pause) = (Instant::now(), FIRST_PAUSE);
        while let Err(error) = self.send_reset(&ctx, &wish, || drop(going_on.take())).await
            && !error.is_refusal()
        {
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
            if began.elapsed() >= TRIED_FOR {
                return tracing::warn!("a mail to reset a password was given up");
            }
        }
    }

    async fn send_reset(
        &self,
        services: &Services,
        (address, client): &Wish,
        overdue: impl FnOnce(),
    ) -> Result<()> {
        let Some((to, reset)) = Reset::for_address(services, address).await? else {
            return Ok(());
        };
        let user = reset.user.clone();
        let url = self.url(services, *client, Leave::ToReset(reset));
        let letter = letters::to_reset(&services.server_name, &user, &url);
        self.send(services, Purpose::Reset, &to, &letter, overdue).await
    }
}
