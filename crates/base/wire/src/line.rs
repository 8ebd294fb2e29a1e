//! Lines: messages in both directions, in order and without replies, until either end closes.
//!
//! They share the urgent lane's connection. A line to this node's own address uses no socket or
//! encoding.

use std::{any::Any, marker::PhantomData, sync::Arc};

use parking_lot::{Mutex, RwLock};
use rustc_hash::FxHashMap;
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    WireError,
    frame::{Header, Outbox, encode},
};

/// Names a kind of line, on which the opener says `Up` and hears `Down`.
pub struct Dialogue<Up, Down> {
    name: &'static str,
    /// A message is refused while this much waits to be written.
    queued_bytes: usize,
    types: PhantomData<fn(Up, Down)>,
}

impl<Up, Down> Dialogue<Up, Down> {
    pub const fn new(name: &'static str, queued_bytes: usize) -> Self {
        Self { name, queued_bytes, types: PhantomData }
    }

    pub(crate) fn method(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(self.name.as_bytes())
    }
}

pub trait Said: Serialize + DeserializeOwned + Send + 'static {}

impl<T: Serialize + DeserializeOwned + Send + 'static> Said for T {}

/// Is given each message, and `None` once the other end has closed or the connection has broken.
/// It must not block, nor use a line.
pub type Listener<T> = Box<dyn Fn(Option<T>) + Send + Sync>;

/// The speaking half of one end. Dropping it closes the line.
pub struct Line<T>(Way<T>);

enum Way<T> {
    Local(Listener<T>),
    Remote { lines: Arc<Lines>, id: u64, queued_bytes: usize },
}

impl<T: Said> Line<T> {
    pub fn say(&self, message: T) -> Result<(), WireError> {
        match &self.0 {
            Way::Local(listener) => listener(Some(message)),
            Way::Remote { lines, id, queued_bytes } => {
                lines
                    .outbox
                    .push_within(&encode(&Header::Say { id: *id }, &message)?, *queued_bytes)?;
                lines.outbox.hurry();
            }
        }
        Ok(())
    }
}

impl<T> Drop for Line<T> {
    fn drop(&mut self) {
        match &self.0 {
            Way::Local(listener) => listener(None),
            Way::Remote { lines, id, .. } => {
                // Even without a listener: an end that declines a line has none yet.
                let _listener = lines.listeners.lock().remove(id);
                _ = lines.outbox.signal(&Header::Close { id: *id });
            }
        }
    }
}

type Decoding = Box<dyn Fn(Option<&[u8]>) -> Result<(), WireError> + Send>;

/// The open lines of one connection.
pub struct Lines {
    outbox: Arc<Outbox>,
    listeners: Mutex<FxHashMap<u64, Decoding>>,
}

impl Lines {
    pub fn new(outbox: Arc<Outbox>) -> Arc<Self> {
        Arc::new(Self { outbox, listeners: Mutex::default() })
    }

    pub fn speak<T, Up, Down>(self: &Arc<Self>, id: u64, dialogue: &Dialogue<Up, Down>) -> Line<T> {
        Line(Way::Remote { lines: self.clone(), id, queued_bytes: dialogue.queued_bytes })
    }

    pub fn listen<T: Said>(&self, id: u64, listener: Listener<T>) {
        let decoding = move |encoded: Option<&[u8]>| {
            listener(encoded.map(postcard::from_bytes).transpose()?);
            Ok(())
        };
        self.listeners.lock().insert(id, Box::new(decoding));
    }

    pub fn are_open(&self) -> bool {
        !self.listeners.lock().is_empty()
    }

    pub fn hear(&self, id: u64, encoded: &[u8]) -> Result<(), WireError> {
        self.listeners.lock().get(&id).map_or(Ok(()), |listener| listener(Some(encoded)))
    }

    pub fn end(&self, id: u64) {
        let listener = self.listeners.lock().remove(&id);
        _ = listener.map(|listener| listener(None));
    }

    pub fn end_all(&self) {
        let listeners = std::mem::take(&mut *self.listeners.lock());
        listeners.into_values().for_each(|listener| drop(listener(None)));
    }
}

trait Accept: Any + Send + Sync {
    fn accept(&self, lines: &Arc<Lines>, id: u64);
}

type Accepting<Up, Down> = Box<dyn Fn(Line<Down>) -> Listener<Up> + Send + Sync>;

struct Typed<Up: 'static, Down: 'static>(&'static Dialogue<Up, Down>, Accepting<Up, Down>);

impl<Up: Said, Down: Said> Accept for Typed<Up, Down> {
    fn accept(&self, lines: &Arc<Lines>, id: u64) {
        lines.listen(id, self.1(lines.speak(id, self.0)));
    }
}

/// The dialogues that this node takes part in.
#[derive(Default)]
pub struct Dialogues(RwLock<FxHashMap<u64, Arc<dyn Accept>>>);

impl Dialogues {
    pub fn insert<Up: Said, Down: Said>(
        &self,
        dialogue: &'static Dialogue<Up, Down>,
        accept: Accepting<Up, Down>,
    ) {
        let replaced = self.0.write().insert(dialogue.method(), Arc::new(Typed(dialogue, accept)));
        assert!(replaced.is_none(), "two dialogues are named {}", dialogue.name);
    }

    pub fn clear(&self) {
        let all = std::mem::take(&mut *self.0.write());
        drop(all);
    }

    pub fn accept(&self, method: u64, lines: &Arc<Lines>, id: u64) -> Result<(), WireError> {
        self.get(method).map(|dialogue| dialogue.accept(lines, id))
    }

    pub fn accept_locally<Up: Said, Down: Said>(
        &self,
        dialogue: &Dialogue<Up, Down>,
        listener: Listener<Down>,
    ) -> Result<Line<Up>, WireError> {
        let found: Arc<dyn Any> = self.get(dialogue.method())?;
        let Typed(_, accept) = found.downcast_ref().expect("one name has one pair of types");
        Ok(Line(Way::Local(accept(Line::<Down>(Way::Local(listener))))))
    }

    fn get(&self, method: u64) -> Result<Arc<dyn Accept>, WireError> {
        self.0.read().get(&method).cloned().ok_or(WireError::Unhandled)
    }
}
