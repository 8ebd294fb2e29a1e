//! What a bridge is sent besides events.

use anyhow::Result;
use halyard_sim::{Bridge, Method, escape};
use serde_json::{Value, json};

use super::{local, with_ivy};
use crate::story::{Story, list};

/// That field of the first transaction which holds `text`.
async fn field(bridge: &Bridge, name: &str, text: &str) -> Result<Value> {
    let all = bridge.transactions_until(text).await?;
    Ok(all.into_iter().find(|it| it.to_string().contains(text)).unwrap_or_default()[name].take())
}

fn changed(transactions: &[Value]) -> Vec<Value> {
    let lists = transactions.iter().map(|it| &it["org.matrix.msc3202.device_lists"]);
    lists.flat_map(|it| list(&it["changed"])).cloned().collect()
}

#[tokio::test]
async fn a_bridge_that_begins_to_ask_for_keys_is_told_of_its_members_and_counts() -> Result<()> {
    let s = Story::once().await?;
    let (mut bridge, ivy) = with_ivy(&s, Value::Null).await?;
    bridge.bot.request(Method::PUT, &format!("/devices/D?{ivy}"), Some(&json!({}))).await?;
    let keys = json!({ "one_time_keys": { "signed_curve25519:A": "a" } });
    bridge.bot.post(&format!("/keys/upload?{ivy}&device_id=D"), keys).await?;
    bridge.registration["org.matrix.msc3202"] = true.into();
    bridge.register(&s.server).await?;
    assert!(
        changed(&bridge.transactions_until("changed").await?).contains(&json!(s.olive.user_id))
    );
    bridge.transactions_until(r#""D":{"signed_curve25519":1}"#).await.map(drop)
}

#[tokio::test]
async fn a_bridge_that_asks_is_sent_typing_and_the_receipts_that_it_may_see() -> Result<()> {
    let s = Story::once().await?;
    let (bridge, ivy) = with_ivy(&s, json!({ "receive_ephemeral": true })).await?;
    let plain = Bridge::add(&s.server, "plain", Value::Null).await?;
    plain.bot.join(&s.room).await?;
    let elsewhere = s.alice.create_room(json!({})).await?;
    let types = async |room: &str, ms: u32| {
        let path = format!("/rooms/{}/typing/{}", escape(room), escape(&s.alice.user_id));
        s.alice.put(&path, json!({ "typing": true, "timeout": ms })).await
    };
    types(&elsewhere, 100_000).await?;
    for (ms, users) in [(100_000, json!([s.alice.user_id])), (100, json!([]))] {
        types(&s.room, ms).await?;
        let expected =
            json!([{ "type": "m.typing", "room_id": s.room, "content": { "user_ids": users } }]);
        assert_eq!(field(&bridge, "ephemeral", &format!("\"user_ids\":{users}")).await?, expected);
    }

    let event = s.olive.say(&s.room, "hello").await?;
    for (device, kind) in
        [(&s.alice, "m.read.private"), (&s.olive, "m.read"), (&bridge.bot, "m.read.private")]
    {
        device
            .post(&s.path(&format!("receipt/{kind}/{}?{ivy}", escape(&event))), json!({}))
            .await?;
    }
    let last = s.olive.say(&s.room, "bye").await?;
    let transactions = bridge.transactions_until(&last).await?;
    let receipts = transactions
        .iter()
        .flat_map(|it| list(&it["ephemeral"]))
        .filter_map(|it| it["content"][&event].as_object());
    let readers = receipts
        .flat_map(|kinds| kinds.values())
        .filter_map(Value::as_object)
        .flat_map(|it| it.keys());
    assert!(readers.eq([&s.olive.user_id, &local(&s, "@irc_ivy")]));
    assert!(!json!(transactions).to_string().contains(&elsewhere));
    assert!(!json!(plain.transactions_until(&last).await?).to_string().contains("ephemeral"));
    Ok(())
}

#[tokio::test]
async fn a_bridges_device_gets_its_messages_key_counts_and_device_lists() -> Result<()> {
    let s = Story::once().await?;
    let (bridge, ivy) =
        with_ivy(&s, json!({ "receive_ephemeral": true, "org.matrix.msc3202": true })).await?;
    let (bot, user, device) = (&bridge.bot, local(&s, "@irc_ivy"), format!("/devices/D?{ivy}"));
    for status in [201, 200] {
        assert_eq!(bot.request(Method::PUT, &device, Some(&json!({}))).await?.status, status);
    }
    let keys =
        json!({ "one_time_keys": { "signed_curve25519:A": { "key": "a", "signatures": {} } } });
    bot.post(&format!("/keys/upload?{ivy}&org.matrix.msc3202.device_id=D"), keys).await?;
    for count in [1, 0] {
        let counts = json!({ "signed_curve25519": count });
        let sent =
            field(&bridge, "org.matrix.msc3202.device_one_time_keys_count", &counts.to_string())
                .await?;
        assert_eq!(sent, json!({ &user: { "D": counts } }));
        s.alice
            .post(
                "/keys/claim",
                json!({ "one_time_keys": { &user: { "D": "signed_curve25519" } } }),
            )
            .await?;
    }

    let keys = json!({ "user_id": s.alice.user_id, "device_id": s.alice.device_id, "algorithms": [], "keys": {}, "signatures": {} });
    let earlier = bridge.transactions_until(&s.olive.say(&s.room, "before").await?).await?;
    assert!(changed(&earlier).contains(&json!(s.olive.user_id)), "as Ivy joined");
    s.alice.post("/keys/upload", json!({ "device_keys": keys })).await?;
    let alone = format!("\"changed\":[\"{}\"]", s.alice.user_id);
    bridge.transactions_until(&alone).await?;
    let all = bridge.transactions_until(&s.olive.say(&s.room, "after").await?).await?;
    let mut later = all[earlier.len()..].iter().map(|it| &it["org.matrix.msc3202.device_lists"]);
    let lists = later.find(|it| it.to_string().contains(s.alice.user_id.as_str()));
    assert_eq!(lists, Some(&json!({ "changed": [s.alice.user_id], "left": [] })));

    let login = json!({ "type": "m.login.application_service", "user": user, "device_id": "C" });
    bot.post("/login", login).await?;
    let content = json!({ "text": "a room key" });
    s.alice
        .put("/sendToDevice/org.example.key/1", json!({ "messages": { &user: { "*": content } } }))
        .await?;
    let expected = ["C", "D"].map(|device| {
        json!({
            "type": "org.example.key", "sender": s.alice.user_id, "content": content,
            "to_user_id": user, "to_device_id": device,
        })
    });
    assert_eq!(
        field(&bridge, "de.sorunome.msc2409.to_device", "a room key").await?,
        json!(expected)
    );
    // Only a device that has a token of its own may yet sync for it.
    let has_mail = async |device| {
        let synced = bot.get(&format!("/sync?{ivy}&device_id={device}")).await?;
        anyhow::Ok(!list(&synced["to_device"]["events"]).is_empty())
    };
    let emptied = async {
        while has_mail("D").await? {}
        anyhow::Ok(())
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), emptied).await??;
    assert!(has_mail("C").await?);

    for key in ["A".repeat(43), "Q".repeat(43)] {
        let master = json!({ "user_id": user, "usage": ["master"], "keys": { format!("ed25519:{key}"): key } });
        bot.post(&format!("/keys/device_signing/upload?{ivy}"), json!({ "master_key": master }))
            .await?;
        let known = s.alice.post("/keys/query", json!({ "device_keys": { &user: [] } })).await?;
        assert_eq!(known["master_keys"][&user]["keys"], master["keys"]);
    }
    bot.call(Method::DELETE, &device, None).await?;
    assert_eq!(crate::story::refusal(has_mail("D").await), (400, "M_UNKNOWN_DEVICE".into()));
    Ok(())
}
