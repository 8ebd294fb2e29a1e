//! Whom the current task works for, in which class, until when, and on which node's [`Resources`].
//!
//! The context goes with the task, so that no call can forget it. A task without one belongs to the
//! node itself: it waits at no gate and is charged nothing.

use std::{
    cell::{Cell, RefCell},
    future::poll_fn,
    pin::{Pin, pin},
    task::{self, Poll},
};

use tokio::{
    runtime::{Handle, RuntimeFlavor},
    task::block_in_place,
    time::Instant,
};

use crate::{
    Class, Principal, Resources, Turns,
    admission::{Admitted, leave_gate},
    requeue,
    tab::{Tab, clear_tab},
    turns::{InLine, Turn},
};

tokio::task_local! {
    pub(crate) static CONTEXT: Context;
}

pub(crate) struct Context {
    pub resources: Resources,
    /// Known once the request is authenticated.
    pub principal: Cell<Option<Principal>>,
    pub class: Cell<Class>,
    /// Until when it may wait at gates, once it has come to the first.
    pub deadline: Cell<Option<Instant>>,
    pub admitted: Cell<Option<Box<Admitted>>>,
    /// The node's [intake](crate::Intake) has counted it.
    pub has_room: Cell<bool>,
    pub tab: Tab,
    in_line: RefCell<Option<Box<InLine>>>,
}

impl Resources {
    fn context(self, class: Class, tab: Tab) -> Context {
        let (principal, deadline, admitted, has_room, in_line) = Default::default();
        Context {
            resources: self,
            principal,
            class: class.into(),
            deadline,
            admitted,
            has_room,
            tab,
            in_line,
        }
    }

    /// Runs `work`, which serves requests, with a tab of its own. During a heavy step, other tasks
    /// move to another thread.
    pub fn serve<F: Future>(
        self,
        class: Class,
        mut work: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        let step = poll_fn(move |cx| {
            let mut polled = Poll::Pending;
            take_step(cx, &mut |cx| polled = work.as_mut().poll(cx));
            polled
        });
        CONTEXT.scope(self.context(class, Tab::open()), step)
    }

    /// Runs a background task whose reads and commands are of this class at the stores.
    pub fn in_class<F: Future>(self, class: Class, work: F) -> impl Future<Output = F::Output> {
        CONTEXT.scope(self.context(class, Tab::default()), work)
    }

    /// Runs `work` on the request's tab or, in a background task, on one that ends with it.
    pub async fn on_a_tab<F: Future>(self, work: F) -> F::Output {
        let work = pin!(work);
        if crate::has_tab() { work.await } else { self.serve(class(), work).await }
    }
}

/// Runs a part of the request's work on a tab that ends with it.
pub async fn with_tab<F: Future>(work: Pin<&mut F>) -> F::Output {
    match CONTEXT.try_with(|context| context.resources) {
        Ok(resources) => resources.serve(class(), work).await,
        Err(_) => work.await,
    }
}

pub fn class() -> Class {
    CONTEXT.try_with(|context| context.class.get()).unwrap_or(Class::Delivery)
}

/// Names whose shares the request draws on.
pub fn answer_for(principal: Principal) {
    _ = CONTEXT.try_with(|context| context.principal.set(Some(principal)));
}

/// Whom the request is answered for, once that is known.
pub fn principal() -> Option<Principal> {
    CONTEXT.try_with(|context| context.principal.get()).ok()?
}

/// The request holds nothing any more.
pub fn release() {
    leave_gate();
    clear_tab();
}

/// Does nothing until it is the request's turn. It is not generic, since `block_in_place` is much code.
#[inline(never)]
fn take_step(cx: &mut task::Context<'_>, step: &mut dyn FnMut(&mut task::Context<'_>)) {
    let Poll::Ready(_turn) = poll_turn(cx) else { return };
    let may_block = || Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread;
    match CONTEXT.with(|context| context.tab.begin_step()) && may_block() {
        true => block_in_place(|| step(cx)),
        false => step(cx),
    }
}

fn poll_turn(cx: &mut task::Context<'_>) -> Poll<Option<Turn>> {
    CONTEXT.with(|context| match &mut *context.in_line.borrow_mut() {
        Some(in_line) => in_line.poll_turn(cx).map(Some),
        None => Poll::Ready(None),
    })
}

/// From now until its tab is [cleared](clear_tab), each step of the request waits for one of `turns`.
pub async fn take_turns(turns: &Turns) {
    let has_turn = |context: &Context| {
        let mut in_line = context.in_line.borrow_mut();
        in_line.get_or_insert_with(|| Box::new(InLine::new(turns))).has_begun
    };
    while crate::has_tab() && !CONTEXT.with(has_turn) {
        requeue().await;
    }
}

pub fn is_taking_turns() -> bool {
    CONTEXT.try_with(|context| context.in_line.borrow().is_some()).unwrap_or(false)
}

pub(crate) fn stop_taking_turns() {
    _ = CONTEXT.try_with(|context| context.in_line.take());
}
