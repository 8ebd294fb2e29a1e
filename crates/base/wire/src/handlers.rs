//! The calls that this node serves, by name.

use std::{any::Any, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use tokio::task::JoinHandle;

use crate::{
    Message, WireError,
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
pub enum LocalCall<Reply> {
    InTask(JoinHandle<Reply>),
    Direct(Replying),
}

trait Route: Any + Send + Sync {
    /// `None` if the handler has taken a [`Replier`].
    fn answer(
        &self,
        id: u64,
        body: &[u8],
        outbox: Arc<Outbox>,
    ) -> Result<Option<Answer>, WireError>;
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

    pub fn answer_locally<M: Message>(&self, message: M) -> Result<LocalCall<M::Reply>, WireError> {
        let route: Arc<dyn Any> = self.route(method_of::<M>())?;
        let typed = route.downcast_ref::<Typed<M>>();
        Ok(match typed.unwrap_or_else(|| panic!("two messages are named {}", M::NAME)) {
            Typed::InTask(handler) => LocalCall::InTask(tokio::spawn(handler(message))),
            Typed::Direct(handler) => {
                let (replier, replying) = Replier::local();
                handler(message, replier);
                LocalCall::Direct(replying)
            }
        })
    }

    fn route(&self, method: u64) -> Result<Arc<dyn Route>, WireError> {
        self.0.read().get(&method).cloned().ok_or(WireError::Unhandled)
    }
}
