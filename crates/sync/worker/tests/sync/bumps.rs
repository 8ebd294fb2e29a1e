//! `bump_stamp`, when much has happened since the last message.

use halyard_model::{Position, Visibility};
use serde_json::json;

use crate::{slider::Slider, sliding::*, world::*};

fn crowd_joins(world: &World) {
    for batch in 0..30 {
        world.send("0", (0..100).map(|nth| member(&format!("u{batch}-{nth}"), "join")));
    }
}

async fn first_stamp(world: &World) -> Position {
    let response = Slider::new(world, "ann").sync(&world.worker(), &room_list(0)).await;
    Position(entry(&response, "0")["bump_stamp"].as_u64().unwrap())
}

#[tokio::test(start_paused = true)]
async fn any_number_of_joins_leave_the_stamp_alone() {
    let (world, mut ann) = with_rooms(1);
    world.send("0", [message("bob", "last")]);
    let (said, worker) = (world.position(), world.worker());
    ann.sync(&worker, &room_list(0)).await;
    crowd_joins(&world);
    assert!(entry(&ann.sync(&worker, &room_list(0)).await, "0")["bump_stamp"].is_null());
    world.lock().reads.clear();
    assert_eq!(first_stamp(&world).await, said);
    assert_eq!(world.lock().reads.iter().filter(|name| name.contains("Timeline")).count(), 3);
}

#[tokio::test(start_paused = true)]
async fn an_ignored_users_messages_leave_it_alone() {
    let (world, _) = with_rooms(1);
    world.send("0", [message("bob", "last")]);
    let said = world.position();
    world.set_data("ann", None, "m.ignored_user_list", json!({"ignored_users": {user("dan"): {}}}));
    world.send("0", (0..300).map(|_| message("dan", "spam")));
    world.send("0", [member("cara", "join")]);
    assert_eq!(first_stamp(&world).await, said);
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_who_can_see_no_message_gets_the_stamp_of_their_join() {
    let world = World::new();
    let unseen = Change::of((0..300).map(|_| message("bob", "secret")));
    world.commit("0", Change { visibility: Visibility::Joined, ..unseen }, |_| {});
    world.send("0", [member("ann", "join")]);
    let joined = world.position();
    crowd_joins(&world);
    assert_eq!(first_stamp(&world).await, joined);
}
