//! A node's handle for making and serving calls.

use std::{
    hash::{BuildHasher, RandomState},
    io,
    sync::Arc,
    time::Duration,
};

use bytes::BytesMut;
use futures::{FutureExt, future::BoxFuture};
use halyard_budget::Resources;
use halyard_files::Visit;
use halyard_health::Meter;
use halyard_schedule::Schedule;
use parking_lot::RwLock;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::{net::TcpListener, sync::watch, time::Instant};
use tokio_util::sync::CancellationToken;

use crate::{
    Erased, Handler, Lane, Message, Replier, Terms, WireError,
    forward::{Forward, Verbatim},
    handlers::{Handlers, LocalCall, Typed, method_of},
    inbound,
    line::{Dialogue, Dialogues, Line, Listener, Said},
    outbound::{Connection, Pending, SILENCE_LIMIT},
    reply,
};

#[derive(Clone)]
pub struct Network(Arc<Shared>);

struct Shared {
    address: String,
    listening_at: std::sync::OnceLock<std::net::SocketAddr>,
    terms: Terms,
    resources: Resources,
    handlers: Handlers,
    dialogues: Dialogues,
    urgent: Connections,
    quick: Connections,
    bulk: Connections,
    may_reach: RwLock<Reach>,
    closed: CancellationToken,
    is_cut_off: watch::Sender<bool>,
    schedule: Arc<Schedule>,
    meter: Arc<Meter>,
    meter_started: std::sync::Once,
}

type Reach = Box<dyn Fn(&str) -> bool + Send + Sync>;
type Connections = RwLock<FxHashMap<String, Arc<Connection>>>;

/// Only has a packet sent back. The refusal of a release that does not know it does that too.
#[derive(Serialize, Deserialize)]
struct Echo;

impl Message for Echo {
    const NAME: &'static str = "wire.Echo";
    const LANE: Lane = Lane::Urgent;
    type Reply = ();
}

enum Started {
    Local(LocalCall),
    Remote(Pending),
    /// With the callee's reply, once the node between has passed it on.
    Forwarded(BoxFuture<'static, Result<BytesMut, WireError>>),
}

enum Replied {
    Value(Erased),
    Encoded(BytesMut),
}

impl Started {
    async fn reply(self) -> Result<Replied, WireError> {
        let encoded = match self {
            Self::Local(LocalCall::InTask(task)) => {
                return Ok(Replied::Value(task.await.map_err(io::Error::from)?));
            }
            Self::Local(LocalCall::Direct(reply)) => reply.await.map_err(|_| reply::stopping())?,
            Self::Remote(pending) => pending.encoded_reply().await,
            Self::Forwarded(reply) => reply.await,
        };
        encoded.map(Replied::Encoded)
    }
}

impl Network {
    /// `own_address` is where other nodes reach this one. Calls to it use no socket or encoding.
    pub fn new(secret: &[u8; 32], own_address: impl Into<String>) -> Self {
        let meter = Arc::<Meter>::default();
        let network = Self(Arc::new(Shared {
            address: own_address.into(),
            listening_at: Default::default(),
            terms: Terms::new(secret),
            resources: Resources::new(meter.clone(), RandomState::new().hash_one(())),
            handlers: Handlers::default(),
            dialogues: Dialogues::default(),
            urgent: Connections::default(),
            quick: Connections::default(),
            bulk: Connections::default(),
            may_reach: RwLock::new(Box::new(|_| true)),
            closed: CancellationToken::new(),
            is_cut_off: watch::Sender::new(false),
            meter,
            meter_started: std::sync::Once::new(),
            schedule: Arc::new(Schedule::new(
                std::time::UNIX_EPOCH.elapsed().unwrap_or_default(),
                Instant::now().into_std(),
            )),
        }));
        network.forward_for_others();
        network.on(|Echo| async {});
        network
    }

    pub fn address(&self) -> &str {
        &self.0.address
    }

    /// The socket's own address, which it holds until the network closes.
    pub fn listening_at(&self) -> Option<std::net::SocketAddr> {
        self.0.listening_at.get().copied()
    }

    /// What all of this node's roles share out.
    pub fn resources(&self) -> Resources {
        self.0.resources
    }

    pub fn terms(&self) -> &Terms {
        &self.0.terms
    }

    /// The one that all of this node's roles keep to.
    pub fn schedule(&self) -> &Arc<Schedule> {
        &self.0.schedule
    }

    /// The one that measures this node. The first call starts it, on the caller's runtime.
    pub fn meter(&self) -> &Arc<Meter> {
        let Shared { meter, schedule, meter_started, .. } = &*self.0;
        meter_started.call_once(|| self.spawn(meter.clone().run(schedule.clone())));
        meter
    }

    /// From now on, connections are opened only to the addresses that pass. Calls to others fail.
    pub fn confine(&self, may_reach: impl Fn(&str) -> bool + Send + Sync + 'static) {
        *self.0.may_reach.write() = Box::new(may_reach);
    }

    /// Serves `M`. The closure is called in the order in which one connection's calls were made,
    /// and must not block; the futures that it returns run side by side.
    pub fn on<M: Message>(&self, handler: impl Handler<M>) {
        self.0.handlers.insert(Typed::InTask(Box::new(move |message| handler(message).boxed())));
    }

    /// The same without a task for each call, for a handler that passes the work on to a loop.
    pub fn on_directly<M: Message>(&self, handler: impl Fn(M, Replier) + Send + Sync + 'static) {
        self.0.handlers.insert(Typed::Direct(Box::new(handler)));
    }

    /// Takes part in each line of this kind that is opened to this node.
    pub fn on_line<Up: Said, Down: Said>(
        &self,
        dialogue: &'static Dialogue<Up, Down>,
        accept: impl Fn(Line<Down>) -> Listener<Up> + Send + Sync + 'static,
    ) {
        self.0.dialogues.insert(dialogue, Box::new(accept));
    }

    /// The line can be spoken on at once. Only its opening is watched for silence.
    pub fn open_line<Up: Said, Down: Said>(
        &self,
        address: &str,
        dialogue: &Dialogue<Up, Down>,
        listener: Listener<Down>,
    ) -> Result<Line<Up>, WireError> {
        match address == self.0.address {
            true => self.0.dialogues.accept_locally(dialogue, listener),
            false => self.connection(address, Lane::Urgent).open_line(dialogue, listener),
        }
    }

    /// Queues the call at once, and waits for as long as the peer shows signs of life.
    pub fn call<M: Message>(
        &self,
        address: &str,
        message: M,
    ) -> impl Future<Output = Result<M::Reply, WireError>> + Send + use<M> {
        self.call_unless_silent(address, message, SILENCE_LIMIT)
    }

    /// Like [`Self::call`], for a caller that has somewhere else to turn: fails once the peer has
    /// answered nothing, not even a ping, for `patience`. If that is so already, it fails at once.
    pub fn call_unless_silent<M: Message>(
        &self,
        address: &str,
        message: M,
        patience: Duration,
    ) -> impl Future<Output = Result<M::Reply, WireError>> + Send + use<M> {
        self.call_by(None, address, message, patience)
    }

    /// [`Self::call_via`] or, with no node to go through, [`Self::call_unless_silent`].
    pub fn call_by<M: Message>(
        &self,
        via: Option<&str>,
        address: &str,
        message: M,
        patience: Duration,
    ) -> impl Future<Output = Result<M::Reply, WireError>> + Send + use<M> {
        let method = method_of::<M>();
        let started = match via {
            Some(via) => Forward::of(address, &message, patience).map(|it| self.forward(via, it)),
            None if address == self.0.address => {
                self.0.handlers.answer_locally(method, Erased::new(message)).map(Started::Local)
            }
            None => (self.connection(address, message.lane()))
                .send(method, M::IS_QUESTION, &message, patience)
                .map(Started::Remote),
        };
        async move {
            match started?.reply().await? {
                Replied::Value(reply) => Ok(reply.take()),
                Replied::Encoded(encoded) => reply::decode::<M>(encoded).await,
            }
        }
    }

    fn forward(&self, via: &str, forward: Forward) -> Started {
        let patience = forward.patience;
        let call = self.call_unless_silent(via, forward, patience);
        Started::Forwarded(async { Ok(call.await??.into()) }.boxed())
    }

    /// Whether a connection to `address` is open in this lane, and no ping on it is unanswered.
    pub fn hears(&self, address: &str, lane: Lane) -> bool {
        self.0.connections(lane).read().get(address).is_some_and(|open| open.is_heard())
    }

    /// The last one to `address` in this lane, without the time that calls take, if it was lately heard.
    pub fn round_trip(&self, address: &str, lane: Lane) -> Option<Duration> {
        self.0.connections(lane).read().get(address)?.round_trip()
    }

    /// When a peer whose address passes last showed that it hears this node. Its just being heard is
    /// not enough.
    pub fn echoed_at(&self, counts: impl Fn(&str) -> bool) -> Option<Instant> {
        let latest_in = |lane| {
            let open = self.0.connections(lane).read();
            open.iter().filter(|(to, _)| counts(to)).filter_map(|(_, it)| it.echoed_at()).max()
        };
        [Lane::Urgent, Lane::Quick, Lane::Bulk].into_iter().filter_map(latest_in).max()
    }

    /// Gives the node at `address` a reason to [show that](Self::echoed_at), which it may do after `patience`.
    pub async fn echo(&self, address: &str, patience: Duration) {
        _ = self.call_unless_silent(address, Echo, patience).await;
    }

    /// For whoever judges that no peer hears this node. Calls go on as ever.
    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.0.is_cut_off.send_replace(is_cut_off);
    }

    pub fn is_cut_off(&self) -> bool {
        *self.0.is_cut_off.borrow()
    }

    pub async fn until_cut_off(&self) {
        drop(self.0.is_cut_off.subscribe().wait_for(|is_cut_off| *is_cut_off).await);
    }

    /// Has the node at `via` make [`Self::call_unless_silent`] on this one's behalf.
    pub fn call_via<M: Message>(
        &self,
        via: &str,
        address: &str,
        message: M,
        patience: Duration,
    ) -> impl Future<Output = Result<M::Reply, WireError>> + Send + use<M> {
        self.call_by(Some(via), address, message, patience)
    }

    fn forward_for_others(&self) {
        let shared = Arc::downgrade(&self.0);
        self.on(move |Forward { address, lane, patience, method, body }| {
            let network = Self(shared.upgrade().expect("a network outlives its calls' dispatch"));
            metrics::counter!("halyard_wire_forwarded_calls_total").increment(1);
            let sent =
                network.connection(&address, lane).send(method, false, &Verbatim(&body), patience);
            async { Ok(sent?.encoded_reply().await?.freeze()) }
        });
    }

    /// Accepts other nodes' connections until [`Self::close`].
    pub fn serve(&self, listener: TcpListener) -> impl Future<Output = ()> + Send + use<> {
        _ = listener.local_addr().map(|at| self.0.listening_at.set(at));
        let (network, port) = (self.clone(), Arc::default());
        async move {
            while let Some(accepted) = network.0.closed.run_until_cancelled(listener.accept()).await
            {
                match accepted {
                    Ok((socket, peer)) => {
                        let Some(visit) = Visit::admit(&port) else { continue };
                        let shared = network.0.clone();
                        network.spawn(async move {
                            let ended = inbound::serve(
                                (socket, visit),
                                &shared.terms,
                                &shared.handlers,
                                &shared.dialogues,
                            )
                            .await;
                            tracing::debug!(%peer, ?ended, "an inbound connection ended");
                        });
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a connection from another node");
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                }
            }
        }
    }

    /// Runs a background task of this node, which ends at [`Self::close`].
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        tokio::spawn(self.0.closed.clone().run_until_cancelled_owned(task));
    }

    /// Drops every connection, handler and background task. Later calls fail.
    pub fn close(&self) {
        self.0.closed.cancel();
        self.0.handlers.clear();
        self.0.dialogues.clear();
        self.0.terms.on_format(|_| Err(io::Error::other("this node is stopping")));
    }

    fn connection(&self, address: &str, lane: Lane) -> Arc<Connection> {
        let connections = self.0.connections(lane);
        if let Some(connection) = connections.read().get(address) {
            return connection.clone();
        }
        let mut connections = connections.write();
        let entry = connections.entry(address.to_owned()).or_insert_with(|| {
            let connection = Arc::new(Connection::new(lane));
            tokio::spawn(self.0.clone().maintain(address.to_owned(), lane, connection.clone()));
            connection
        });
        entry.clone()
    }
}

impl Shared {
    fn connections(&self, lane: Lane) -> &Connections {
        match lane {
            Lane::Urgent => &self.urgent,
            Lane::Quick => &self.quick,
            Lane::Bulk => &self.bulk,
        }
    }

    /// When the connection ends its calls fail, and the next call opens a new one.
    async fn maintain(self: Arc<Self>, address: String, lane: Lane, connection: Arc<Connection>) {
        let may_reach = self.may_reach.read()(&address);
        let ended = if may_reach {
            let run = connection.run(&address, &self.terms, &self.schedule);
            self.closed.run_until_cancelled(run).await
        } else {
            Some(Err(WireError::Disconnected("the address is another cluster's".into())))
        };
        self.connections(lane).write().remove(&address);
        let Some(Err(error)) = ended else {
            return connection.close(WireError::Disconnected("closed by this node".into()));
        };
        metrics::counter!("halyard_wire_connection_failures_total").increment(1);
        tracing::debug!(address, %error, "an outbound connection failed");
        connection.close(error);
    }
}
