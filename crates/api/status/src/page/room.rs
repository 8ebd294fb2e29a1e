//! The room page: the graph's forks beside the deltas that they caused.

use halyard_model::{Delta, Membership, Position};
use halyard_protocol::forks::{OutlineEvent, Standing};
use maud::{Markup, html};
use ruma::EventId;

use super::{
    inquiry::{Findings, Member, Question},
    lanes::{self, Row},
};

const DELTAS_A_COMMIT: usize = 12;
const LANE_PIXELS: usize = 16;
/// From the top of a row to its dot.
const DOT_PIXELS: usize = 16;
const ID_CHARACTERS: usize = 9;

pub fn show(question: &Question, findings: &Findings) -> Markup {
    let page = Page { question, findings };
    let tips = findings.outline.tip_count;
    html! {
        h2 { "Room " code { (question.room) } }
        p {
            "Current state is the resolution of " b { (tips) @if tips == 1 { " extremity" } @else { " extremities" } }
            ". Clients are sent each change of state, in the order of the log."
            @if let Some(since) = findings.since {
                " This client has been told up to position " b { (since) } "; later rows are shaded."
            }
        }
        @if let Some(member) = &findings.member { (page.member(member)) }
        h2 { "Events and changes of state, newest first" }
        (page.graph())
    }
}

struct Page<'a> {
    question: &'a Question,
    findings: &'a Findings,
}

impl Page<'_> {
    fn member(&self, member: &Member) -> Markup {
        let now = member.membership_at(Position(u64::MAX));
        html! {
            p #verdict {
                "The membership of " code { (member.user) } " is " b { (word(now)) } "."
                @if let Some(since) = self.findings.since {
                    @let then = member.membership_at(since);
                    " At this client's token it was " b { (word(then)) }
                    @if then == now {
                        " too, so a client that shows otherwise has not applied a change. One \
                         that does not ask for " code { "state_after" } " can misread a forked room."
                    } @else {
                        ": the client has not yet synced the change."
                    }
                }
            }
            table #member {
                tr { th { "Position" } th { "Change of membership" } }
                @for change in &member.changes {
                    tr.untold[self.is_untold(change.position)] {
                        td { (change.position) }
                        td { (self.delta(change.position, &change.value)) }
                    }
                }
            }
        }
    }

    fn graph(&self) -> Markup {
        let Findings { outline, positions, deltas, .. } = self.findings;
        let events: Vec<_> = outline.events.iter().chain(&outline.older_tips).collect();
        let shape: Vec<_> = events.iter().map(|event| (&event.id, &event.parents[..])).collect();
        let (rows, lanes) = lanes::lay_out(&shape);
        // A commit's deltas stand beside its newest event.
        let mut unplaced: Vec<_> = deltas.keys().rev().copied().collect();
        html! {
            table #graph {
                tr { th { "Graph" } th { "Event" } th { "Position" } th { "Changes of state" } }
                @for (event, row) in events.iter().zip(&rows) {
                    @let position = positions.get(&event.id).copied();
                    tr.untold[position.is_some_and(|at| self.is_untold(at))]
                        .chosen[event.id == self.question.around] {
                        td.lanes { (picture(row, lanes, &event.standing)) }
                        td { (self.event(event)) }
                        td { @if let Some(position) = position { (position) } }
                        td { @for at in unplaced.extract_if(.., |at| Some(*at) == position) {
                            (self.deltas(at))
                        } }
                    }
                }
                @for at in unplaced {
                    tr.untold[self.is_untold(at)] {
                        td {} td.note { "A commit with no event in this stretch" }
                        td { (at) } td { (self.deltas(at)) }
                    }
                }
            }
            p.note {
                "Follow an event's id to see the graph around it. A dotted line leads to a parent \
                 that is not drawn. Extremities that are older than these events come last."
            }
        }
    }

    fn event(&self, event: &OutlineEvent) -> Markup {
        html! {
            (self.link(&event.id)) " " b { (event.kind) } " "
            @if let Some(key) = event.state_key.as_ref().filter(|key| !key.is_empty()) {
                code { (key) } " "
            }
            @if event.membership.is_some() { b { (word(event.membership)) } " " }
            span.note { "from " (event.sender) } " "
            @match &event.standing {
                Standing::Accepted => {}
                Standing::Tip => span.tag.good { "extremity" }
                Standing::SoftFailed => span.tag.warn { "soft-failed" }
                Standing::Unchecked => span.tag.warn { "waits for a key" }
                Standing::Outlier => span.tag.plain { "outlier" }
                Standing::Rejected(reason) => span.tag.bad { "rejected: " (reason) }
            }
        }
    }

    fn deltas(&self, position: Position) -> Markup {
        let mut deltas: Vec<_> = self.findings.deltas[&position].iter().collect();
        deltas.sort_by_key(|delta| delta.key.key != self.question.user);
        html! {
            @for delta in deltas.iter().take(DELTAS_A_COMMIT) { (self.delta(position, delta)) }
            @if deltas.len() > DELTAS_A_COMMIT {
                div.note { "and " (deltas.len() - DELTAS_A_COMMIT) " more" }
            }
        }
    }

    fn delta(&self, position: Position, Delta { key, old, new }: &Delta) -> Markup {
        let arrived = new.as_ref().and_then(|new| self.findings.positions.get(&new.id));
        html! {
            div.delta {
                @if !key.is_member() { b { (key.kind) } @if !key.key.is_empty() { " " } }
                code { (key.key) }
                ": " (self.side(old.as_ref().map(|old| (&*old.id, old.membership))))
                " → " (self.side(new.as_ref().map(|new| (&*new.id, new.membership)))) " "
                @if new.is_none() {
                    span.tag.bad { "removed by resolution" }
                } @else if arrived.is_some_and(|arrived| *arrived < position) {
                    span.tag.warn { "an earlier event wins by resolution" }
                }
            }
        }
    }

    fn side(&self, event: Option<(&EventId, Option<Membership>)>) -> Markup {
        html! {
            @if let Some((id, membership)) = event {
                @if membership.is_some() { b { (word(membership)) } " " }
                (self.link(id))
            } @else {
                "none"
            }
        }
    }

    fn link(&self, id: &EventId) -> Markup {
        let Question { room, user, since, .. } = self.question;
        let query = form_urlencoded::Serializer::new(String::new())
            .extend_pairs([("room", &**room), ("user", user), ("since", since)])
            .append_pair("around", id.as_str())
            .finish();
        let short: String = id.as_str().chars().take(ID_CHARACTERS).collect();
        html! { a href={ "room?" (query) } title=(id) { code { (short) } } }
    }

    fn is_untold(&self, position: Position) -> bool {
        self.findings.since.is_some_and(|since| position > since)
    }
}

fn word(membership: Option<Membership>) -> String {
    membership.map_or("none".into(), |membership| format!("{membership:?}").to_lowercase())
}

/// One row's slice of the graph. It stretches to the row's height, so that the lanes join up.
fn picture(row: &Row, lanes: usize, standing: &Standing) -> Markup {
    let x = |lane: &usize| lane * LANE_PIXELS + LANE_PIXELS / 2;
    let (own, dot) = (x(&row.lane), DOT_PIXELS);
    let class = match standing {
        Standing::Tip => "tip",
        Standing::Accepted => "accepted",
        _ => "failed",
    };
    html! {
        svg width=(lanes * LANE_PIXELS) height="1" {}
        svg.slice width=(lanes * LANE_PIXELS) {
            @for lane in &row.passing { line x1=(x(lane)) y1="0" x2=(x(lane)) y2="100%" {} }
            @for lane in &row.from_children { line x1=(x(lane)) y1="0" x2=(own) y2=(dot) {} }
            @for lane in &row.to_parents { line x1=(own) y1=(dot) x2=(x(lane)) y2="100%" {} }
            @if row.has_hidden_parent {
                line.hidden x1=(own) y1=(dot) x2=(own + LANE_PIXELS / 2) y2=(2 * dot - 2) {}
            }
            circle.(class) cx=(own) cy=(dot) r="5" {}
        }
    }
}
