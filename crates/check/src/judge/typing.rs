//! Judges that a typing notice is shown to a poll that starts after it, however long it may wait
//! for a parked one. A worker that restarts forgets notices, so only calm times count.

use super::{Promise, Verdict};
use crate::record::{Record, Span, TYPING_LASTS};

pub fn judge(record: &Record, verdict: &mut Verdict) {
    for (notice, reader) in itertools::iproduct!(&record.notices, &record.readers) {
        let answers = reader.polls.iter().filter_map(|poll| Some((poll.span, poll.answer()?)));
        let mut unaware = answers.take_while(|(_, answer)| !answer.typists.contains(&notice.user));
        let Some((poll, _)) = unaware.find(|(poll, _)| notice.span.end < poll.start) else {
            continue;
        };
        let span = Span { start: notice.span.start, end: poll.end };
        if reader.rooms.contains(&notice.room)
            && span.end - span.start < TYPING_LASTS
            && record.is_calm(span)
        {
            verdict.broken(Promise::Fresh, format!("{} lacks {notice:?} in {poll:?}", reader.user));
        }
    }
}
