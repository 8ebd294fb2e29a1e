//! The calls that this node serves, by name.

use std::{any::Any, sync::Arc};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

use crate::{Message, WireError, frame::Outbox, reply};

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

trait Route: Any + Send + Sync {
    fn answer(&self, id: u64, body: &[u8], outbox: Arc<Outbox>) -> Result<Answer, WireError>;
}

struct Typed<M: Message>(Box<dyn Fn(M) -> BoxFuture<'static, M::Reply> + Send + Sync>);

impl<M: Message> Route for Typed<M> {
    fn answer(&self, id: u64, body: &[u8], outbox: Arc<Outbox>) -> Result<Answer, WireError> {
        let reply = self.0(postcard::from_bytes(body)?);
        Ok(async move { reply::send(&outbox, id, reply.await).await }.boxed())
    }
}

pub fn method_of<M: Message>() -> u64 {
    xxhash_rust::xxh3::xxh3_64(M::NAME.as_bytes())
}

#[derive(Default)]
pub struct Handlers(RwLock<FxHashMap<u64, Arc<dyn Route>>>);

impl Handlers {
    pub fn insert<M: Message>(&self, handler: impl Handler<M>) {
        let route = Typed::<M>(Box::new(move |message| handler(message).boxed()));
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
    ) -> Result<Answer, WireError> {
        self.route(method)?.answer(id, body, outbox)
    }

    pub fn answer_locally<M: Message>(
        &self,
        message: M,
    ) -> Result<BoxFuture<'static, M::Reply>, WireError> {
        let route: Arc<dyn Any> = self.route(method_of::<M>())?;
        let typed = route.downcast_ref::<Typed<M>>();
        Ok(typed.unwrap_or_else(|| panic!("two messages are named {}", M::NAME)).0(message))
    }

    fn route(&self, method: u64) -> Result<Arc<dyn Route>, WireError> {
        self.0.read().get(&method).cloned().ok_or(WireError::Unhandled)
    }
}
