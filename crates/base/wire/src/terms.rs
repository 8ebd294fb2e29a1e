//! The terms on which a node keeps a connection: a secret that it still has, and the cluster's format.
//!
//! A connection is made under one secret and one format, and ends when this node drops that secret
//! or learns of a later format. Its successor's greeting tells the peer. So:
//!
//! - a secret that was dropped admits nobody, not even on a connection that is open;
//! - a node knows the cluster's format before it reads anything of that format, however long it was
//!   down or cut off, and a build that does not know the format reads nothing of it.

use std::{io, sync::Arc};

use halyard_model::Format;
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use crate::{
    WireError,
    kin::{Kin, Side, may_talk},
    tls::{Key, SecretId},
};

type NoteFormat = Box<dyn Fn(Format) -> io::Result<()> + Send>;

pub struct Terms {
    state: Mutex<State>,
    /// `None` until a map, the disk or a peer has told it. Written only while `state` is locked.
    format: watch::Sender<Option<Format>>,
}

struct State {
    /// The newest first.
    keys: Vec<Arc<Key>>,
    kin: Option<Kin>,
    note_format: Option<NoteFormat>,
    connections: Vec<Kept>,
}

/// Dropping it ends its connection.
struct Kept {
    secret: SecretId,
    format: Format,
    ender: oneshot::Sender<()>,
}

/// Resolves when a connection's terms no longer hold.
pub struct Lapse(oneshot::Receiver<()>);

impl Lapse {
    pub async fn wait(self) -> Result<(), WireError> {
        _ = self.0.await;
        Err(WireError::Disconnected("the cluster's secret or format has changed".into()))
    }
}

impl Terms {
    pub fn new(secret: &[u8; 32]) -> Self {
        let keys = vec![Arc::new(Key::new(secret))];
        let state =
            Mutex::new(State { keys, kin: None, note_format: None, connections: Vec::new() });
        Self { state, format: watch::Sender::new(None) }
    }

    /// Those that admit a peer, with the one that is tried first at the front.
    pub fn secrets(&self) -> Vec<SecretId> {
        self.keys().iter().map(|key| key.id).collect()
    }

    pub fn set_secrets(&self, secrets: &[[u8; 32]]) {
        assert!(!secrets.is_empty(), "a node needs a secret");
        let keys = secrets.iter().map(Key::new).map(Arc::new).collect();
        let state = &mut *self.state.lock();
        state.keys = keys;
        state.connections.retain(|kept| state.keys.iter().any(|key| key.id == kept.secret));
    }

    pub fn kin(&self) -> Option<Kin> {
        self.state.lock().kin
    }

    /// For the connections that are made from now on.
    pub fn set_kin(&self, kin: Option<Kin>) {
        self.state.lock().kin = kin;
    }

    pub(crate) fn meet(&self, theirs: Option<Kin>, side: Side) -> io::Result<()> {
        let own = &mut self.state.lock().kin;
        let is_welcome = match side {
            Side::Caller => {
                *own = own.or(theirs);
                may_talk(*own, theirs)
            }
            Side::Callee => may_talk(theirs, *own),
        };
        let why = "the peer is of another cluster, and one of the two is a rehearsal";
        if is_welcome { Ok(()) } else { Err(io::Error::other(why)) }
    }

    /// The cluster's format, as far as this node knows. It may send and store nothing of a later one.
    pub fn format(&self) -> Format {
        self.known_format().unwrap_or(Format::OLDEST_WRITTEN)
    }

    pub async fn format_after(&self, earlier: Format) -> Format {
        drop(self.format.subscribe().wait_for(|known| *known > Some(earlier)).await);
        self.format()
    }

    /// `note` runs before this node acts on a format that it has learned. It may block.
    pub fn on_format(&self, note: impl Fn(Format) -> io::Result<()> + Send + 'static) {
        self.state.lock().note_format = Some(Box::new(note));
    }

    /// Takes note that the cluster has at least this format, which may be one that this build lacks.
    pub fn learn_format(&self, format: Format) -> io::Result<()> {
        let mut state = self.state.lock();
        if self.known_format() >= Some(format) {
            return Ok(());
        }
        state.note_format.iter().try_for_each(|note| note(format))?;
        state.connections.retain(|kept| kept.format >= format);
        self.format.send_replace(Some(format));
        Ok(())
    }

    pub(crate) fn known_format(&self) -> Option<Format> {
        *self.format.borrow()
    }

    pub(crate) fn keys(&self) -> Vec<Arc<Key>> {
        self.state.lock().keys.clone()
    }

    /// The terms may have changed during the handshake. The connection then lapses at once.
    pub(crate) fn keep(&self, secret: SecretId, format: Format) -> Lapse {
        let ((ender, lapse), mut state) = (oneshot::channel(), self.state.lock());
        state.connections.retain(|kept| !kept.ender.is_closed());
        if format >= self.format() && state.keys.iter().any(|key| key.id == secret) {
            state.connections.push(Kept { secret, format, ender });
        }
        Lapse(lapse)
    }
}
