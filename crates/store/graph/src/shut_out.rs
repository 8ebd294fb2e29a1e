//! Marks the messages of the servers that the operator has shut out.
//!
//! Such a message is judged, listed and served like any other. Only its copy for clients says that it is
//! [hidden](halyard_model::Event::is_hidden). So it keeps its place, and is there if its server is admitted again.

use halyard_model::Added;
use halyard_protocol::rooms::ReceiveEvents;
use ruma::{EventId, OwnedEventId, OwnedServerName};
use ruma_state_res::Event;

use crate::{Graph, Node, batch::Batch};

impl Graph<'_> {
    /// Those of a request's events that may have to be hidden, since our users have not had their content.
    pub(crate) fn unshown<'r>(&self, request: &'r ReceiveEvents) -> Vec<&'r EventId> {
        if request.shut_out.get().is_none_or(|servers| servers.is_empty()) {
            return Vec::new();
        }
        let ids = request.events.iter().chain(&request.outliers).map(|event| &*event.id);
        let is_shown = |it: &Node| it.is_established() && !it.is_stripped();
        ids.filter(|id| self.find(id).is_none_or(|held| !is_shown(&held))).collect()
    }

    /// For once the request is taken. In room versions 1 and 2 an id says nothing of the sender until then.
    pub(crate) fn hide_shut_out(&mut self, request: &ReceiveEvents, unshown: Vec<&EventId>) {
        let Some(servers) = request.shut_out.get() else { return };
        let is_due = |it: &Node| it.is_message() && servers.contains(it.sender().server_name());
        for id in unshown {
            if self.find(id).is_some_and(|event| is_due(&event)) {
                self.add_caveat(id, |caveats| caveats.is_hidden = Added::new(()));
            }
        }
    }

    /// Shows the hidden messages that a request brings again, now that their servers are admitted.
    pub(crate) fn show_repeated(&mut self, request: &ReceiveEvents, batch: &Batch) {
        let Some(servers) = request.shut_out.get() else { return };
        let ids = request.events.iter().map(|event| &event.id).filter(|id| batch.get(id).is_none());
        let ids =
            ids.filter(|id| self.author_if_hidden(id).is_some_and(|it| !servers.contains(&it)));
        self.show_hidden(&Vec::from_iter(ids.cloned()));
    }

    pub(crate) fn is_hidden(&self, event: &Node) -> bool {
        event.is_message()
            && !self.is_local(event.sender())
            && self.caveats(event.id()).is_hidden.get().is_some()
    }

    /// The server that wrote an event, if that is hidden.
    pub fn author_if_hidden(&self, id: &EventId) -> Option<OwnedServerName> {
        let event = self.find(id).filter(|event| self.is_hidden(event))?;
        Some(event.sender().server_name().to_owned())
    }

    /// They change as an event does that gets its content back, so they are not news.
    pub fn show_hidden(&mut self, ids: &[OwnedEventId]) {
        for id in ids {
            if let Some(event) = self.find(id).filter(|it| self.is_hidden(it) && !it.is_purged()) {
                self.add_caveat(id, |caveats| caveats.is_hidden = Added::default());
                self.redacted.push(event.no);
                self.store(Node::clone(&event));
            }
        }
    }
}
