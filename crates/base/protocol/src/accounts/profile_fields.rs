//! A profile's [further fields](https://spec.matrix.org/v1.16/client-server-api/#profiles), such as a time
//! zone. Unlike the name and the avatar, they are in no room.

use std::collections::BTreeMap;

use halyard_model::Json;
use ruma::OwnedUserId;
use serde::{Deserialize, Serialize};

use crate::{ordered, request};

pub type ProfileFields = BTreeMap<String, Json>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetProfileField {
    pub user: OwnedUserId,
    pub name: String,
    /// `None` deletes it.
    pub value: Option<Json>,
}
request!(Command SetProfileField by user -> ());
ordered!(ByKey: SetProfileField);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadProfileFields {
    pub user: OwnedUserId,
}
request!(Query ReadProfileFields by user -> ProfileFields);
