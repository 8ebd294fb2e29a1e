//! A request's way into this node: the node's gate, the cluster's room, and then its sender's window.
//!
//! The gate comes before the fence and the check of the token, so that a refusal costs little.

use std::time::Duration;

use halyard_model::Result;
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{Instant, sleep},
};

use crate::{
    Claim, Class, LONGEST_WAIT, Principal, Resources, answer_for, charged, class::BYTES_PER_WORK,
    context::CONTEXT, gate::count_refusal, principal::Present, work_of,
};

pub(crate) struct Admitted {
    claim: Claim,
    _window: Option<(Option<OwnedSemaphorePermit>, Present)>,
}

#[derive(Clone, Copy)]
pub enum Access {
    Read,
    Write,
}

fn resources() -> Option<Resources> {
    CONTEXT.try_with(|context| context.resources).ok()
}

fn hold(admitted: Admitted) {
    CONTEXT.with(|context| {
        context.class.set(admitted.claim.class);
        context.admitted.set(Some(Box::new(admitted)));
    });
}

fn take_admitted() -> Option<(Resources, Box<Admitted>)> {
    CONTEXT.try_with(|context| Some((context.resources, context.admitted.take()?))).ok()?
}

/// Gives the request its class until [`leave_gate`], and returns whether it had to wait.
/// The claim's principal must be one that nobody else can name, or they could spend its share.
pub async fn admit(claim: Claim) -> Result<bool> {
    let Some(resources) = resources() else { return Ok(false) };
    CONTEXT.with(|context| context.deadline.set(Some(Instant::now() + LONGEST_WAIT)));
    let has_waited = resources.0.gate.enter(claim).await?;
    hold(Admitted { claim, _window: None });
    Ok(has_waited)
}

/// Refuses a message or a signal at once if the cluster has [no room](crate::Intake) for anybody's.
pub fn check_room(class: Class) -> Result<()> {
    let Some(resources) = resources() else { return Ok(()) };
    let checked = resources.0.intake.lock().check(Instant::now(), class);
    checked.inspect_err(|_| count_refusal(class, "cluster"))
}

/// Waits for that room once the sender is authenticated, and returns whether it had to.
pub async fn take_room(sender: Principal, class: Class) -> Result<bool> {
    let Some(resources) = resources() else { return Ok(false) };
    let claim = Claim { principal: sender, class, work: 1 };
    let taken = resources.0.intake.lock().take(Instant::now(), claim);
    let wait = taken.inspect_err(|_| count_refusal(class, "cluster"))?;
    CONTEXT.with(|context| context.has_room.set(true));
    if !wait.is_zero() {
        Box::pin(sleep(wait)).await;
    }
    Ok(!wait.is_zero())
}

/// For a request that a partition has refused.
pub fn return_room() {
    _ = CONTEXT.try_with(|context| {
        if context.has_room.take() {
            context.resources.0.intake.lock().note_refused_later();
        }
    });
}

/// How long the request may yet wait at a partition's gate.
pub fn patience() -> Duration {
    let deadline = CONTEXT.try_with(|context| context.deadline.get()).ok().flatten();
    deadline.map_or(LONGEST_WAIT, |it| it.saturating_duration_since(Instant::now()))
}

/// For a request that has had an effect, and so had better wait than be refused halfway.
pub fn renew_deadline() {
    _ = CONTEXT.try_with(|context| context.deadline.set(None));
}

/// Like [`admit`], for a poll that turns out to need work of a lower class. It is never refused.
pub async fn wait_for_turn(class: Class, work: u32) {
    let unadmitted = CONTEXT.try_with(|context| {
        let principal = context.principal.get().filter(|_| context.class.get() == Class::Delivery);
        Some((context.resources, Claim { principal: principal?, class, work }))
    });
    if let Ok(Some((resources, claim))) = unadmitted {
        resources.0.gate.wait_for_turn(claim).await;
        hold(Admitted { claim, _window: None });
    }
}

/// Counts an admitted request against its authenticated sender, and returns whether it had to wait.
pub async fn take_share(sender: Principal, access: Access) -> Result<bool> {
    answer_for(sender);
    let Some((resources, admitted)) = take_admitted() else { return Ok(false) };
    let (claim, sender) = (admitted.claim, resources.0.allotments.of(sender));
    let window = match access {
        Access::Read => &sender.allotment().reads,
        Access::Write => &sender.allotment().writes,
    };
    let mut room = window.try_enter(claim.work);
    let must_wait = room.is_none();
    if must_wait {
        drop(admitted);
        room = Box::pin(window.enter(claim.work)).await?;
        // It has waited for its own sender, which says nothing about the gates.
        renew_deadline();
    }
    hold(Admitted { claim, _window: Some((room, sender)) });
    Ok(must_wait)
}

/// The work that was [admitted](admit) is done, though its answer may be unsent.
pub fn leave_gate() {
    _ = CONTEXT.try_with(|context| {
        context.class.set(Class::Delivery);
        context.has_room.set(false);
    });
    if let Some((resources, admitted)) = take_admitted()
        && charged() >= BYTES_PER_WORK
    {
        resources.0.gate.charge(admitted.claim, work_of(charged()));
    }
}
