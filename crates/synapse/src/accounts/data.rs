//! Account data, filters and profiles' further fields. Tags and push rules have tables of their own in Synapse.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use halyard_model::{AccountData, Json};
use halyard_protocol::{accounts::ProfileFields, moving::AccountPart};
use halyard_rules::PUSH_RULES;
use itertools::Itertools;
use ruma::{OwnedRoomId, OwnedUserId, UserId, push::Ruleset};
use serde_json::{Value, json};

use super::Batch;
use crate::Report;

const DATA_NAME: &str = "pieces of account data";
const FILTERS_NAME: &str = "filters";
const RULES_NAME: &str = "sets of push rules";
const FIELDS_NAME: &str = "profiles' further fields";
pub const NAMES: [&str; 4] = [DATA_NAME, FIELDS_NAME, FILTERS_NAME, RULES_NAME];

const DATA: &str = "SELECT user_id, room_id, account_data_type, content FROM room_account_data
    WHERE user_id = ANY($1)
    UNION ALL SELECT user_id, NULL, account_data_type, content FROM account_data
    WHERE user_id = ANY($1) AND account_data_type <> 'm.push_rules' ORDER BY 1, 2, 3";
/// A room whose last tag has gone still has a revision.
const TAGS: &str = "SELECT r.user_id, r.room_id, t.tag, t.content FROM room_tags_revisions r
    LEFT JOIN room_tags t USING (user_id, room_id) WHERE r.user_id = ANY($1)";
const RULES: &str = "SELECT user_name, rule_id, conditions, actions FROM push_rules
    WHERE user_name = ANY($1) ORDER BY priority, id";
const SWITCHES: &str =
    "SELECT user_name, rule_id, enabled FROM push_rules_enable WHERE user_name = ANY($1)";
const FILTERS: &str = "SELECT full_user_id, filter_id, filter_json FROM user_filters
    WHERE full_user_id = ANY($1) ORDER BY filter_id";

const FIELDS: &str = "SELECT p.full_user_id, CAST(p.fields AS TEXT) FROM profiles p
    JOIN users u ON u.name = p.full_user_id
    WHERE p.full_user_id = ANY($1) AND p.fields IS NOT NULL AND u.deactivated = 0";

/// A user's change to a push rule, whose id is `global/<kind>/<name>`.
enum Edit {
    /// A rule of their own, which outranks their earlier ones, or new actions for a default one.
    Set {
        conditions: Value,
        actions: Value,
    },
    Switch(bool),
}

impl Batch<'_> {
    pub(super) async fn add_data(&mut self) -> Result<()> {
        let mut all: Vec<(OwnedUserId, _, String, _)> =
            self.pass.database.rows(DATA, &self.users).await?;
        let mut tags = BTreeMap::<(OwnedUserId, OwnedRoomId), BTreeMap<String, Value>>::new();
        for (user, room, tag, content) in self.pass.database.rows(TAGS, &self.users).await? {
            tags.entry((user, room)).or_default().extend(Option::zip(tag, content));
        }
        all.retain(|(_, room, kind, _): &(_, Option<_>, _, _)| room.is_none() || kind != "m.tag");
        all.extend(tags.into_iter().map(|((user, room), tags)| {
            (user, Some(room), "m.tag".into(), Json::of(&json!({ "tags": tags })))
        }));
        let mut kept =
            all.iter().map(|it| (it.0.clone(), (it.1.clone(), it.2.clone()))).into_group_map();
        for account in self.accounts.values().filter(|it| it.notes.contains_key(DATA_NAME)) {
            kept.entry(account.user.clone()).or_default();
        }
        let removals = kept.into_iter().map(|(user, kept)| (user, AccountPart::NoOtherData(kept)));
        let parts = all.into_iter().map(|(user, room, kind, content)| {
            (user, AccountPart::Data(AccountData { room, kind, content }))
        });
        self.set_each(DATA_NAME, removals.chain(parts));
        Ok(())
    }

    pub(super) async fn add_filters(&mut self) -> Result<()> {
        let rows: Vec<(_, i64, _)> = self.pass.database.rows(FILTERS, &self.users).await?;
        let parts =
            rows.into_iter().map(|(user, id, it)| (user, AccountPart::Filter(id.to_string(), it)));
        self.set_each(FILTERS_NAME, parts);
        Ok(())
    }

    pub(super) async fn add_profile_fields(&mut self) -> Result<()> {
        let rows: Vec<(OwnedUserId, Value)> = self.pass.database.rows(FIELDS, &self.users).await?;
        let mut all = BTreeMap::<_, ProfileFields>::new();
        for account in self.accounts.values().filter(|it| it.notes.contains_key(FIELDS_NAME)) {
            all.entry(account.user.clone()).or_default();
        }
        for (user, fields) in &rows {
            for (name, value) in fields.as_object().into_iter().flatten() {
                all.entry(user.clone()).or_default().insert(name.clone(), Json::of(value));
            }
        }
        let parts =
            all.into_iter().map(|(user, fields)| (user, AccountPart::ProfileFields(fields)));
        self.set_each(FIELDS_NAME, parts);
        Ok(())
    }

    pub(super) async fn add_push_rules(&mut self) -> Result<()> {
        let rules = self.pass.database.rows(RULES, &self.users).await?;
        let switches = self.pass.database.rows(SWITCHES, &self.users).await?;
        let rules = rules
            .into_iter()
            .map(|(user, id, conditions, actions)| (user, (id, Edit::Set { conditions, actions })));
        let switches =
            switches.into_iter().map(|(user, id, is_on)| (user, (id, Edit::Switch(is_on))));
        let mut edits = rules.chain(switches).into_group_map();
        for account in self.accounts.values().filter(|it| it.notes.contains_key(RULES_NAME)) {
            edits.entry(account.user.clone()).or_default();
        }
        let report = &self.pass.report;
        let parts = edits.into_iter().map(|(user, edits)| {
            let content = Json::of(&json!({ "global": push_rules(&user, edits, report) }));
            (user, AccountPart::Data(AccountData { room: None, kind: PUSH_RULES.into(), content }))
        });
        self.set_each(RULES_NAME, parts);
        Ok(())
    }

    fn set_each(
        &mut self,
        name: &'static str,
        parts: impl Iterator<Item = (OwnedUserId, AccountPart)>,
    ) {
        for (user, parts) in parts.into_group_map() {
            let count =
                parts.iter().filter(|it| !matches!(it, AccountPart::NoOtherData(_))).count();
            let account = self.accounts.get_mut(&user);
            if account.is_some_and(|account| !account.is_erased && account.set(name, parts)) {
                self.pass.report.brought(name, count);
            }
        }
    }
}

fn push_rules(user: &UserId, edits: Vec<(String, Edit)>, report: &Report) -> Value {
    let mut rules = json!(Ruleset::server_default(user));
    for (id, edit) in edits {
        if report.sound(format!("{user}, push rule {id}"), apply(&mut rules, &id, edit))
            == Some(false)
        {
            report.left_behind("changes to default push rules that Matrix no longer has", 1);
        }
    }
    rules
}

/// Says whether there is such a rule.
fn apply(rules: &mut Value, id: &str, edit: Edit) -> Result<bool> {
    let [_, kind, name] = id.splitn(3, '/').collect_array().context("its id names no kind")?;
    if rules[kind].is_null() {
        rules[kind] = json!([]);
    }
    let list = rules[kind].as_array_mut().expect("each kind is a list");
    match (list.iter_mut().find(|rule| rule["rule_id"] == name), edit) {
        (Some(rule), Edit::Switch(is_on)) => rule["enabled"] = is_on.into(),
        (Some(rule), Edit::Set { actions, .. }) => {
            let mut changed = rule.clone();
            changed["actions"] = actions;
            *rule = checked(kind, changed)?;
        }
        (None, Edit::Set { conditions, actions }) if !name.starts_with('.') => {
            let mut rule =
                json!({ "rule_id": name, "default": false, "enabled": true, "actions": actions });
            match kind {
                "content" => rule["pattern"] = conditions[0]["pattern"].clone(),
                "override" | "underride" => rule["conditions"] = conditions,
                _ => {}
            }
            let place = list.iter().take_while(|it| it["rule_id"] == ".m.rule.master").count();
            list.insert(place, checked(kind, rule)?);
        }
        (None, _) => return Ok(false),
    }
    Ok(true)
}

/// One rule that cannot be read would cost its user all the others.
fn checked(kind: &str, rule: Value) -> Result<Value> {
    serde_json::from_str::<Ruleset>(&json!({ kind: [rule] }).to_string())?;
    Ok(rule)
}
