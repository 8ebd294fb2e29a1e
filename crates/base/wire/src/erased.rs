//! Lets hundreds of types of message share one compiled copy of the code that carries them.
//!
//! A task, or a search for a node, is tens of kilobytes of code for each type that it is generic over.

use std::any::Any;

use tokio::task::{JoinError, JoinHandle, spawn_blocking};

/// A value whose type only those know who make and take it.
pub struct Erased(Box<dyn Any + Send>);

impl Erased {
    pub fn new(value: impl Any + Send) -> Self {
        Self(Box::new(value))
    }

    pub fn take<T: Any>(self) -> T {
        *self.0.downcast().expect("it is taken as the type that it was made of")
    }
}

/// [`spawn_blocking`], for a caller that is generic over many types.
pub async fn off_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    Ok(start(Box::new(|| Erased::new(work()))).await?.take())
}

#[inline(never)]
fn start(work: Box<dyn FnOnce() -> Erased + Send>) -> JoinHandle<Erased> {
    spawn_blocking(work)
}
