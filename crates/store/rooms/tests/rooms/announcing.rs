//! What changes behind a device makes its next sync `limited`.

use halyard_model::{Membership, Visibility};
use halyard_protocol::{
    gaps::{HOLES_A_WALK, PassHoles, ReadPassable},
    history::AdmitReader,
    rooms::Source,
};
use ruma::RoomVersionId::V11;

use crate::{waiting::visibility, *};

impl Scene {
    fn finalized() -> Self {
        let (mut scene, _) = Scene::joined(V11);
        scene.partition.finalize();
        scene.commit();
        scene
    }

    /// As when a reader's page has asked for it.
    fn offer(&mut self, event: &OwnedEventId) -> Option<Arc<RoomCommit>> {
        let empty = ReceiveEvents::new(self.history.room.clone(), Source::Transaction);
        self.receive(ReceiveEvents { outliers: vec![self.history.signed(event)], ..empty })
    }

    /// `Ben joins <- {he leaves <- he is back, lost <- first <- crossing}`, where the last two come on a
    /// claim after he is back. Returns the last.
    fn crossing_behind_a_gap(&mut self) -> OwnedEventId {
        self.remote(visibility(Visibility::Joined));
        let join = self.remote(member(BEN, BEN, "join"));
        let leave = self.remote(member(BEN, BEN, "leave"));
        self.history.add(&[&join], message(BOB, "lost"));
        let first = self.history.append(message(BOB, "first"));
        let crossing = self.history.append(message(ADMIN, "crossing"));
        let back = self.history.add(&[&leave], member(BEN, BEN, "join"));
        self.push(&[&back]);
        self.receive(self.claiming(&first, &first));
        let shown = &self.push(&[&crossing]).unwrap().timeline[0];
        assert_eq!(Vec::from_iter(shown.audience.shuts_out()), [BEN]);
        crossing
    }
}

fn announcements(commit: Option<Arc<RoomCommit>>) -> u32 {
    commit.unwrap().totals.late_listings
}

#[test]
fn content_that_comes_back_is_announced_unless_a_page_has_completed_history() {
    for (is_history, is_sent, expected) in
        [(false, false, 1), (false, true, 1), (true, true, 1), (true, false, 0)]
    {
        let mut scene = Scene::finalized();
        let said = scene.history.append(message(BOB, "hello"));
        let stripped = scene.stripped(scene.history.push(&[&said]), &said);
        if is_history {
            let child = scene.history.append(message(BOB, "child"));
            scene.receive(scene.claiming(&child, &child));
            scene.backfill(stripped);
        } else {
            scene.receive(stripped);
        }
        let commit = if is_sent { scene.push(&[&said]) } else { scene.offer(&said) };
        assert_eq!(announcements(commit), expected, "history {is_history}, sent {is_sent}");
    }
}

#[test]
fn a_message_that_its_author_opens_to_a_member_is_announced_once() {
    let mut scene = Scene::finalized();
    let events = vec![(scene.crossing_behind_a_gap(), Membership::Join)];
    let admit =
        AdmitReader { room: scene.history.room.clone(), user: BEN.try_into().unwrap(), events };
    scene.partition.write(admit.clone()).unwrap();
    assert_eq!(announcements(scene.commit()), 1);
    scene.partition.write(admit).unwrap();
    assert_eq!(scene.commit(), None);
}

/// `Ben joins <- {he leaves <- he is back, unseen <- Bob leaves <- crossing}`
#[test]
fn a_message_that_the_end_of_a_loan_opens_to_a_member_is_announced() {
    let mut scene = Scene::finalized();
    scene.remote(visibility(Visibility::Joined));
    let join = scene.remote(member(BEN, BEN, "join"));
    let leave = scene.remote(member(BEN, BEN, "leave"));
    let unseen = scene.history.add(&[&join], message(BOB, "unseen"));
    let farewell = scene.history.append(member(BOB, BOB, "leave"));
    let crossing = scene.history.append(message(ADMIN, "crossing"));
    scene.receive(scene.borrowing(&farewell));
    scene.push(&[&crossing]);
    let back = scene.history.add(&[&leave], member(BEN, BEN, "join"));
    assert_eq!(announcements(scene.push(&[&back])), 0);
    scene.backfill(scene.history.push(&[&unseen]));
    scene.finish_review();
    let next = scene.history.add(&[&back], message(ADMIN, "next"));
    assert_eq!(announcements(scene.push(&[&next])), 1);
}

#[test]
fn a_reader_who_passes_more_holes_than_it_can_name_has_passed_them_all() {
    let mut scene = Scene::finalized();
    let fork = scene.history.last();
    let mut request = ReceiveEvents::new(scene.history.room.clone(), Source::Transaction);
    let mut holes = Vec::new();
    for child in 0..=HOLES_A_WALK / 20 {
        let said = |nth| scene.history.add(&[&fork], message(BOB, &format!("{child}.{nth}")));
        let parents = Vec::from_iter((0..20).map(said));
        let child = scene.history.add(&Vec::from_iter(&parents), message(BOB, "merge"));
        let claim = scene.claiming(&child, &child);
        request.events.extend(claim.events);
        request.state_before.extend(claim.state_before);
        holes.extend(parents);
    }
    scene.receive(request);
    let (room, named) = (scene.history.room.clone(), holes[..HOLES_A_WALK].to_vec());
    scene.partition.write(PassHoles { room: room.clone(), holes: named }).unwrap();
    scene.commit();
    let passable = scene.partition.read(ReadPassable { room, holes: holes.clone() }).unwrap();
    assert_eq!(passable.len(), holes.len());
    scene.backfill(scene.history.push(&[&holes[holes.len() - 1]]));
    let next = scene.history.add(&[&fork], message(BOB, "next"));
    assert_eq!(announcements(scene.push(&[&next])), 1);
}

/// `fork <- {side, first <- middle <- last} <- merge <- Ann joins`, where a reader has paged back from `middle`. A
/// known issue. This fails once it is fixed.
#[test]
fn a_side_that_is_listed_behind_a_reader_in_the_middle_of_a_gap_is_not_announced() {
    let mut scene = Scene::outside(V11);
    let fork = scene.history.last();
    let [first, middle, last] =
        ["first", "middle", "last"].map(|it| scene.history.append(message(BOB, it)));
    let side = scene.history.add(&[&fork], message(BOB, "side"));
    let merge = scene.history.add(&[&last, &side], message(BOB, "merge"));
    scene.enter();
    let mut earlier = scene.claiming(&first, &first);
    earlier.events.push(scene.history.signed(&middle));
    scene.backfill(earlier);
    let mut later = scene.claiming(&side, &side);
    later.events.extend([&last, &merge].map(|it| scene.history.signed(it)));
    scene.backfill(later);
    let mut listed = scene.all_listed();
    listed.retain(|it| [&side, &middle].contains(&it));
    assert_eq!(listed, [side, middle]);
    let next = scene.history.append(message(BOB, "next"));
    assert_eq!(announcements(scene.push(&[&next])), 0);
}
