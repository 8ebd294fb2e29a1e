//! Takes in `m.presence`. It needs no partition, and so never holds up its transaction.

use halyard_answer::may_be_named;
use halyard_http::Services;
use ruma::{OwnedUserId, ServerName, api::federation::transactions::edu::Edu, serde::Raw};
use serde::Deserialize;
use serde_json::value::RawValue;

/// In one transaction. Synapse sends 50 in each of up to 100 EDUs.
const MAX_UPDATES: usize = 5000;

#[derive(Deserialize)]
pub struct Update {
    user_id: OwnedUserId,
    presence: String,
    status_msg: Option<String>,
    last_active_ago: Option<u64>,
}

/// None while presence is off. One that is malformed spoils no other.
pub fn among(services: &Services, edus: &[Raw<Edu>]) -> Vec<Update> {
    #[derive(Deserialize)]
    struct Content<'a> {
        #[serde(borrow)]
        push: Vec<&'a RawValue>,
    }

    let is_presence = |edu: &&Raw<Edu>| {
        services.worker.presence().is_some()
            && edu
                .get_field::<String>("edu_type")
                .is_ok_and(|it| it.as_deref() == Some("m.presence"))
    };
    let contents =
        edus.iter().filter(is_presence).filter_map(|it| it.get_field::<Content>("content").ok()?);
    let updates = contents.flat_map(|content| content.push).take(MAX_UPDATES);
    updates.filter_map(|update| serde_json::from_str(update.get()).ok()).collect()
}

pub fn receive(services: &Services, origin: &ServerName, updates: Vec<Update>) {
    let Some(presence) = services.worker.presence() else { return };
    for Update { user_id, presence: state, status_msg, last_active_ago } in updates {
        if user_id.server_name() == origin
            && !services.is_local(&user_id)
            && may_be_named(&user_id, &services.server_name)
            && let Ok(state) = state.parse()
        {
            presence.receive(user_id, state, status_msg.as_deref(), last_active_ago);
        }
    }
}
