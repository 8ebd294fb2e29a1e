//! How much memory a response will take, before it is rendered.

use halyard_model::AccountData;

use crate::{
    Contents, Filter, Section, Update,
    list::{Item, Styles},
    sliding::Dialect,
};

const ROOM_BYTES: usize = 4000;
const RECEIPT_BYTES: usize = 200;
/// Events are taken apart one at a time, but slowly. Counting up to this much more moves all but a
/// short response off the async threads.
const TAKING_APART_BYTES: usize = 8 << 20;
const TAKING_APART_FACTOR: usize = 16;

impl Update<'_> {
    /// Roughly. Blocks that responses share are not counted.
    pub fn weight(&self, filter: &Filter, accepts_gzip: bool) -> usize {
        self.weight_in(filter.styles(), filter.keeps_events_whole(), accepts_gzip)
    }

    pub fn sliding_weight(&self, dialect: Dialect, accepts_gzip: bool) -> usize {
        self.weight_in(Styles::of_sliding(dialect), true, accepts_gzip)
    }

    fn weight_in(&self, style: Styles, is_whole: bool, accepts_gzip: bool) -> usize {
        let of_contents =
            |Contents { timeline, sticky, state, state_at_start, account_data, .. }: &Contents| {
                let state = state.unshared_bytes(style) + state_at_start.unshared_bytes(style);
                let sticky: usize = sticky.iter().map(|event| event.bytes()).sum();
                timeline.bytes + sticky + state + of_data(account_data)
            };
        let rooms = self.rooms.iter().map(|room| match &room.section {
            Section::Join(contents, joined) => {
                of_contents(contents) + RECEIPT_BYTES * joined.receipts.len()
            }
            Section::Leave(contents) => of_contents(contents),
            Section::Invite(preview) | Section::Knock(preview) => {
                preview.state.iter().chain([&preview.own_member]).map(Item::bytes).sum()
            }
        });
        let (rooms, lists) = (rooms.sum::<usize>(), &self.device_lists);
        let users = lists.changed.unshared_bytes(Styles::default())
            + lists.left.unshared_bytes(Styles::default());
        let to_device: usize = self.to_device.iter().map(|event| event.as_str().len()).sum();
        let besides = of_data(&self.account_data) + to_device + users;
        let taking_apart =
            if is_whole { 0 } else { TAKING_APART_BYTES.min(TAKING_APART_FACTOR * rooms) };
        // As text, and deflated.
        let copies = 1 + usize::from(accepts_gzip);
        taking_apart + copies * (rooms + besides + ROOM_BYTES * self.rooms.len())
    }
}

fn of_data(data: &[AccountData]) -> usize {
    data.iter().map(|data| data.kind.len() + data.content.as_str().len()).sum()
}
