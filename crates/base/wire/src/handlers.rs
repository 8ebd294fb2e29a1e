//! The calls that this node serves, by name.

use std::sync::Arc;

use futures::{FutureExt, future::BoxFuture};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::{
    Erased, Message, WireError,
    frame::Outbox,
    reply::{self, Replier, Replying},
};

/// Any closure from a message to a future of its reply.
pub trait Handler<M: Message>: Fn(M) -> Self::Future + Send + Sync + 'static {
    type Future: Future<Output = M::Reply> + Send + 'static;
}

impl<M: Message, F, Fut> Handler<M> for F
where
    F: Fn(M) -> Fut + Send + Sync + 'static,
    Fut: Future<Output = M::Reply> + Send + 'static,
{
    type Future = Fut;
}

/// Ends when the reply is in the outbox.
pub type Answer = BoxFuture<'static, Result<(), WireError>>;

/// A call to this node's own address.
pub enum LocalCall {
    InTask(JoinHandle<Erased>),
    Direct(Replying),
}

trait Route: Send + Sync {
    /// `None` if the handler has taken a [`Replier`].
    fn answer(
        &self,
        id: u64,
        body: &[u8],
        outbox: Arc<Outbox>,
    ) -> Result<Option<Answer>, WireError>;

    fn answer_locally(&self, message: Erased) -> LocalCall;
}

pub enum Typed<M: Message> {
    InTask(Box<dyn Fn(M) -> BoxFuture<'static, M::Reply> + Send + Sync>),
    Direct(Box<dyn Fn(M, Replier) + Send + Sync>),
}

impl<M: Message> Route for Typed<M> {
    fn answer(
        &self,
        id: u64,
        body: &[u8],
        outbox: Arc<Outbox>,
    ) -> Result<Option<Answer>, WireError> {
        let message = postcard::from_bytes(body)?;
        Ok(match self {
            Self::InTask(handler) => {
                let reply = handler(message);
                Some(async move { reply::send(&outbox, id, reply.await).await }.boxed())
            }
            Self::Direct(handler) => {
                handler(message, Replier::remote(outbox, id));
                None
            }
        })
    }

    fn answer_locally(&self, message: Erased) -> LocalCall {
        match self {
            Self::InTask(handler) => in_task(handler(message.take()).map(Erased::new).boxed()),
            Self::Direct(handler) => {
                let (replier, replying) = Replier::local();
                handler(message.take(), replier);
                LocalCall::Direct(replying)
            }
        }
    }
}

#[inline(never)]
fn in_task(answer: BoxFuture<'static, Erased>) -> LocalCall {
    LocalCall::InTask(tokio::spawn(answer))
}

pub fn method_of<M: Message>() -> u64 {
    xxhash_rust::xxh3::xxh3_64(M::NAME.as_bytes())
}

#[derive(Default)]
pub struct Handlers(RwLock<FxHashMap<u64, Arc<dyn Route>>>);

impl Handlers {
    pub fn insert<M: Message>(&self, route: Typed<M>) {
        let replaced = self.0.write().insert(method_of::<M>(), Arc::new(route));
        assert!(replaced.is_none(), "two handlers are named {}", M::NAME);
    }

    pub fn clear(&self) {
        let routes = std::mem::take(&mut *self.0.write());
        drop(routes);
    }

    pub fn answer(
        &self,
        method: u64,
        id: u64,
        body: &[u8],
        outbox: Arc<Outbox>,
    ) -> Result<Option<Answer>, WireError> {
        self.route(method)?.answer(id, body, outbox)
    }

    pub fn answer_locally(&self, method: u64, message: Erased) -> Result<LocalCall, WireError> {
        Ok(self.route(method)?.answer_locally(message))
    }

    fn route(&self, method: u64) -> Result<Arc<dyn Route>, WireError> {
        self.0.read().get(&method).cloned().ok_or(WireError::Unhandled)
    }
}
