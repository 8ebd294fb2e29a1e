//! Push rules. They are the account data `m.push_rules`, which exists once a user edits them:
//! until then the defaults apply, and cost no storage.

use halyard_http::{ApiResult, Client, Ctx, JsonReply, Routes, Services};
use halyard_model::{Error, Json, Result};
use halyard_protocol::accounts::GetAccountData;
use halyard_rules::MOST_ACTIONS_BYTES;
use ruma::{
    OwnedUserId, UserId,
    api::client::push::{
        PushRule, delete_pushrule, get_pushrule, get_pushrule_actions, get_pushrule_enabled,
        get_pushrules_all, get_pushrules_global_scope, set_pushrule, set_pushrule_actions,
        set_pushrule_enabled,
    },
    events::push_rules::PushRulesEventContent,
    push::{Action, InsertPushRuleError, RemovePushRuleError, RuleKind, Ruleset},
};

use crate::account_data;

pub fn routes() -> Routes {
    Routes::new()
        .ruma(get_all)
        .ruma(get_global)
        .ruma(get_rule)
        .ruma(set_rule)
        .ruma(delete_rule)
        .ruma(get_enabled)
        .ruma(set_enabled)
        .ruma(get_actions)
        .ruma(set_actions)
}

fn slot(user: &UserId) -> GetAccountData {
    GetAccountData { user: user.to_owned(), room: None, kind: "m.push_rules".into() }
}

fn rules_in(user: &UserId, content: Option<&Json>) -> Result<Ruleset> {
    let Some(content) = content else { return Ok(Ruleset::server_default(user)) };
    Ok(content.parse::<PushRulesEventContent>().map_err(Error::bad_json)?.global)
}

async fn read(services: &Services, user: &UserId) -> Result<Ruleset> {
    let content = services.read(slot(user)).await?;
    account_data::parsing(content.as_ref(), |content| rules_in(user, content)).await
}

async fn find(services: &Services, user: &UserId, kind: RuleKind, id: &str) -> Result<PushRule> {
    let rules = read(services, user).await?;
    rules.get(kind, id).map(Into::into).ok_or_else(|| Error::not_found("There is no such rule"))
}

async fn edit(
    services: &Services,
    user: OwnedUserId,
    change: impl Fn(&mut Ruleset) -> Result<()> + Sync,
) -> Result<()> {
    let rewrite = |content: Option<&Json>| {
        let mut rules = rules_in(&user, content)?;
        change(&mut rules)?;
        Ok(Json::of(&PushRulesEventContent::new(rules)))
    };
    account_data::edit(services, slot(&user), rewrite).await
}

fn check_actions(actions: &[Action]) -> Result<()> {
    if Json::of(actions).as_str().len() > MOST_ACTIONS_BYTES {
        let message = format!("A push rule's actions have at most {MOST_ACTIONS_BYTES} bytes");
        return Err(Error::too_large(message));
    }
    Ok(())
}

async fn get_all(
    ctx: Ctx,
    Client { user, .. }: Client<get_pushrules_all::v3::Request>,
) -> ApiResult<get_pushrules_all::v3::Response> {
    Ok(get_pushrules_all::v3::Response::new(read(&ctx, &user).await?))
}

async fn get_global(
    ctx: Ctx,
    Client { user, .. }: Client<get_pushrules_global_scope::v3::Request>,
) -> ApiResult<JsonReply<Ruleset>> {
    Ok(JsonReply(read(&ctx, &user).await?))
}

async fn get_rule(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_pushrule::v3::Request>,
) -> ApiResult<get_pushrule::v3::Response> {
    Ok(get_pushrule::v3::Response::new(find(&ctx, &user, body.kind, &body.rule_id).await?))
}

async fn get_enabled(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_pushrule_enabled::v3::Request>,
) -> ApiResult<get_pushrule_enabled::v3::Response> {
    let rule = find(&ctx, &user, body.kind, &body.rule_id).await?;
    Ok(get_pushrule_enabled::v3::Response::new(rule.enabled))
}

async fn get_actions(
    ctx: Ctx,
    Client { user, body, .. }: Client<get_pushrule_actions::v3::Request>,
) -> ApiResult<get_pushrule_actions::v3::Response> {
    let rule = find(&ctx, &user, body.kind, &body.rule_id).await?;
    Ok(get_pushrule_actions::v3::Response::new(rule.actions))
}

async fn set_rule(
    ctx: Ctx,
    Client { user, body, .. }: Client<set_pushrule::v3::Request>,
) -> ApiResult<set_pushrule::v3::Response> {
    let insert = |rules: &mut Ruleset| {
        let (after, before) = (body.after.as_deref(), body.before.as_deref());
        let (kind, id) = (body.rule.kind(), body.rule.rule_id());
        let enabled = rules.get(kind.clone(), id).is_none_or(|rule| rule.enabled());
        // `ruma` finds the new place while the rule is still in its old one. That is one too far
        // when it moves down, and a panic at the end of the list.
        if after.is_some() || before.is_some() {
            _ = rules.remove(kind.clone(), id);
        }
        let placed = match after == Some(id) || before == Some(id) {
            true => Err(InsertPushRuleError::UnknownRuleId),
            false => rules.insert(body.rule.clone(), after, before),
        };
        placed.map_err(|error| match error {
            InsertPushRuleError::UnknownRuleId => Error::not_found(error),
            _ => Error::invalid_param(error),
        })?;
        check_actions(rules.get(kind.clone(), id).map_or(&[], |rule| rule.actions()))?;
        rules.set_enabled(kind, id, enabled).map_err(Error::not_found)
    };
    edit(&ctx, user, insert).await?;
    Ok(set_pushrule::v3::Response::new())
}

async fn delete_rule(
    ctx: Ctx,
    Client { user, body, .. }: Client<delete_pushrule::v3::Request>,
) -> ApiResult<delete_pushrule::v3::Response> {
    let remove = |rules: &mut Ruleset| {
        rules.remove(body.kind.clone(), &body.rule_id).map_err(|error| match error {
            RemovePushRuleError::NotFound => Error::not_found(error),
            _ => Error::invalid_param(error),
        })
    };
    edit(&ctx, user, remove).await?;
    Ok(delete_pushrule::v3::Response::new())
}

async fn set_enabled(
    ctx: Ctx,
    Client { user, body, .. }: Client<set_pushrule_enabled::v3::Request>,
) -> ApiResult<set_pushrule_enabled::v3::Response> {
    let switch = |rules: &mut Ruleset| {
        rules.set_enabled(body.kind.clone(), &body.rule_id, body.enabled).map_err(Error::not_found)
    };
    edit(&ctx, user, switch).await?;
    Ok(set_pushrule_enabled::v3::Response::new())
}

async fn set_actions(
    ctx: Ctx,
    Client { user, body, .. }: Client<set_pushrule_actions::v3::Request>,
) -> ApiResult<set_pushrule_actions::v3::Response> {
    check_actions(&body.actions)?;
    let replace = |rules: &mut Ruleset| {
        let actions = body.actions.clone();
        rules.set_actions(body.kind.clone(), &body.rule_id, actions).map_err(Error::not_found)
    };
    edit(&ctx, user, replace).await?;
    Ok(set_pushrule_actions::v3::Response::new())
}
