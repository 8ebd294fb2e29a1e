//! Works out a new room's first events from a `createRoom` request, in the order of the spec.
//!
//! No IO happens here.

use halyard_http::check_choice;
use halyard_model::{Error, Json, MEMBER, Result};
use halyard_protocol::rooms::Draft;
use ruma::{
    OwnedRoomAliasId, OwnedUserId, RoomAliasId, RoomVersionId, ServerName, UserId,
    api::client::room::{
        Visibility,
        create_room::v3::{Request, RoomPreset},
    },
    room_version_rules::RoomVersionRules,
    serde::{JsonObject, Raw},
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{canonical_alias, membership::no_third_parties, send::invitee};

pub const DEFAULT_VERSION: RoomVersionId = RoomVersionId::V12;
/// Above an admin's, where creators outrank every level.
pub const CREATORS_TOMBSTONE_LEVEL: i64 = 150;
/// The whole room is one commit, and its partition signs each event.
const MAX_LISTED: usize = 1000;

pub struct NewRoom<'a> {
    pub request: &'a Request,
    pub creator: &'a UserId,
    pub version: RoomVersionId,
    pub rules: RoomVersionRules,
}

#[derive(Deserialize)]
struct InitialState {
    #[serde(rename = "type")]
    kind: String,
    #[serde(default)]
    state_key: String,
    content: JsonObject,
}

impl<'a> NewRoom<'a> {
    pub fn new(request: &'a Request, creator: &'a UserId) -> Result<Self> {
        let version = request.room_version.clone().unwrap_or(DEFAULT_VERSION);
        let rules = halyard_identity::rules_of(&version)?;
        let presets = ["private_chat", "public_chat", "trusted_private_chat"];
        check_choice("preset", request.preset.as_ref(), &presets)?;
        check_choice("visibility", Some(&request.visibility), &["public", "private"])?;
        if !request.invite_3pid.is_empty() {
            return Err(no_third_parties());
        }
        if request.invite.len().max(request.initial_state.len()) > MAX_LISTED {
            let message = format!("`invite` and `initial_state` may each list {MAX_LISTED}");
            return Err(Error::too_large(message));
        }
        Ok(Self { request, creator, version, rules })
    }

    pub fn alias(&self, server: &ServerName) -> Result<Option<OwnedRoomAliasId>> {
        let name = self.request.room_alias_name.as_ref();
        let alias = name.map(|name| OwnedRoomAliasId::try_from(format!("#{name}:{server}")));
        alias.transpose().map_err(|error| Error::invalid_param(format!("room_alias_name: {error}")))
    }

    pub fn create_content(&self) -> Result<JsonObject> {
        let mut content = object(self.request.creation_content.as_ref())?;
        content.insert("room_version".into(), json!(self.version));
        content.remove("creator");
        if !self.rules.authorization.use_room_create_sender {
            content.insert("creator".into(), json!(self.creator));
        }
        if self.creators_outrank_all() && !self.trusted().is_empty() {
            let creators = content.entry("additional_creators").or_insert(json!([]));
            let creators = creators
                .as_array_mut()
                .ok_or_else(|| Error::bad_json("additional_creators must be a list"))?;
            for user in self.trusted().iter().map(|user| json!(user)) {
                if !creators.contains(&user) {
                    creators.push(user);
                }
            }
        }
        Ok(content)
    }

    /// Everything after the create event and before the invites.
    pub fn drafts(&self, join: Json, alias: Option<&RoomAliasId>) -> Result<Vec<Draft>> {
        let mut drafts = vec![
            Draft { content: join, ..self.state(MEMBER, self.creator.as_str(), Value::Null) },
            self.state("m.room.power_levels", "", self.power_levels()?.into()),
        ];
        let canonical = alias.map(|alias| json!({ "alias": alias }));
        drafts.extend(canonical.map(|content| self.state("m.room.canonical_alias", "", content)));

        let mut initial = Vec::new();
        for raw in &self.request.initial_state {
            let event: InitialState = raw.deserialize_as_unchecked().map_err(Error::bad_json)?;
            let draft = self.state(&event.kind, &event.state_key, event.content.into());
            invitee(&draft)?;
            if draft.kind == "m.room.canonical_alias" {
                canonical_alias::check_initial(&draft.content, alias)?;
            }
            initial.push(draft);
        }
        let overridden = |preset: &Draft| {
            initial
                .iter()
                .any(|own| (&own.kind, &own.state_key) == (&preset.kind, &preset.state_key))
        };
        drafts.extend(self.preset_state().into_iter().filter(|preset| !overridden(preset)));
        drafts.extend(initial);

        if let Some(name) = &self.request.name {
            drafts.push(self.state("m.room.name", "", json!({ "name": name })));
        }
        if let Some(topic) = &self.request.topic {
            let content = json!({ "topic": topic, "m.topic": { "m.text": [{ "body": topic }] } });
            drafts.push(self.state("m.room.topic", "", content));
        }
        Ok(drafts)
    }

    fn preset(&self) -> RoomPreset {
        self.request.preset.clone().unwrap_or(match self.request.visibility {
            Visibility::Public => RoomPreset::PublicChat,
            _ => RoomPreset::PrivateChat,
        })
    }

    fn is_public(&self) -> bool {
        matches!(self.preset(), RoomPreset::PublicChat)
    }

    /// The invitees who get the creator's power.
    fn trusted(&self) -> &[OwnedUserId] {
        match self.preset() {
            RoomPreset::TrustedPrivateChat => &self.request.invite,
            _ => &[],
        }
    }

    fn creators_outrank_all(&self) -> bool {
        self.rules.authorization.explicitly_privilege_room_creators
    }

    fn preset_state(&self) -> [Draft; 3] {
        let (join_rule, guests) =
            if self.is_public() { ("public", "forbidden") } else { ("invite", "can_join") };
        [
            self.state("m.room.join_rules", "", json!({ "join_rule": join_rule })),
            self.state("m.room.history_visibility", "", json!({ "history_visibility": "shared" })),
            self.state("m.room.guest_access", "", json!({ "guest_access": guests })),
        ]
    }

    fn power_levels(&self) -> Result<JsonObject> {
        let mut users = JsonObject::new();
        if !self.creators_outrank_all() {
            let admins = self.trusted().iter().map(|user| user.as_str());
            users.extend(admins.chain([self.creator.as_str()]).map(|id| (id.into(), json!(100))));
        }
        let Value::Object(mut levels) = json!({
            "users": users,
            "users_default": 0,
            "events": {
                "m.room.avatar": 50,
                "m.room.canonical_alias": 50,
                "m.room.encryption": 100,
                "m.room.history_visibility": 100,
                "m.room.name": 50,
                "m.room.power_levels": 100,
                "m.room.server_acl": 100,
                "m.room.tombstone": if self.creators_outrank_all() { CREATORS_TOMBSTONE_LEVEL } else { 100 },
            },
            "events_default": 0,
            "state_default": 50,
            "ban": 50,
            "kick": 50,
            "redact": 50,
            "invite": if self.is_public() { 50 } else { 0 },
        }) else {
            unreachable!("the literal is an object")
        };
        levels.extend(object(self.request.power_level_content_override.as_ref())?);
        Ok(levels)
    }

    fn state(&self, kind: &str, state_key: &str, content: Value) -> Draft {
        Draft {
            sender: self.creator.to_owned(),
            kind: kind.to_owned(),
            state_key: Some(state_key.to_owned()),
            content: Json::of(&content),
        }
    }
}

fn object<T>(raw: Option<&Raw<T>>) -> Result<JsonObject> {
    let parsed = raw.map(Raw::deserialize_as_unchecked).transpose().map_err(Error::bad_json)?;
    Ok(parsed.unwrap_or_default())
}
