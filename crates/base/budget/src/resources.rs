//! The queue and the budgets that one node shares out. Nodes in one process share none of them.

use std::{fmt, sync::Arc};

use halyard_health::Meter;

use crate::{Answering, Gate, bodies::Bodies, drawn::Answers, principal::Allotments};

/// Requests a second that any worker manages.
const FIRST_RATE: u32 = 800;

/// A handle that is free to copy, since each connection has one. What it points to is never freed.
#[derive(Clone, Copy)]
pub struct Resources(pub(crate) &'static Shared);

pub(crate) struct Shared {
    /// For the requests of clients and other servers.
    pub gate: Gate,
    pub allotments: Allotments,
    pub answers: Answers,
    pub bodies: Bodies,
}

impl Default for Resources {
    fn default() -> Self {
        Self::new(Arc::default())
    }
}

impl Resources {
    pub fn new(meter: Arc<Meter>) -> Self {
        let (allotments, answers, bodies) = Default::default();
        let gate = Gate::new(FIRST_RATE, Some(meter));
        Self(Box::leak(Box::new(Shared { gate, allotments, answers, bodies })))
    }

    /// The gate holds requests back while woken polls wait for long.
    pub fn note_answering(self, answering: Answering) {
        self.0.gate.note_answering(answering);
    }
}

impl fmt::Debug for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Resources")
    }
}
