//! To-device messages arrive once and in order, and repeat until a token acknowledges them.

use anyhow::Result;
use halyard_sim::{Device, Dialect};
use serde_json::{Value, json};

use crate::{
    story::{BOB, Story, list},
    watchers::LONG_POLL,
};

fn numbers(response: &Value) -> impl Iterator<Item = u64> {
    list(&response["to_device"]["events"]).iter().filter_map(|event| event["content"]["n"].as_u64())
}

async fn send(from: &Device, to: &Device, number: u64) -> Result<()> {
    let messages = json!({ "messages": { &to.user_id: { &to.device_id: { "n": number } } } });
    from.put(&format!("/sendToDevice/x.number/{number}"), messages).await.map(drop)
}

/// <https://github.com/matrix-org/synapse/issues/9533>
#[tokio::test]
async fn none_is_lost_or_doubled_as_workers_alternate_and_responses_are_dropped() -> Result<()> {
    const MESSAGES: u64 = 10_000;
    let s = Story::on_cluster().await?;
    let mut alice = s.alice.syncer(Dialect::Classic, false);
    alice.sync().await?;

    let write = async {
        for number in 0..MESSAGES {
            send(&s.olive.via(number as usize % 2), &s.alice, number).await?;
        }
        anyhow::Ok(())
    };
    let read = async {
        let mut kept = Vec::new();
        for nth in 0.. {
            if kept.len() as u64 >= MESSAGES {
                break;
            }
            alice.device = s.alice.via(nth % 2);
            if nth % 3 == 0 {
                alice.clone().poll(LONG_POLL).await?;
            } else {
                kept.extend(numbers(&alice.poll(LONG_POLL).await?));
            }
        }
        Ok(kept)
    };
    let ((), kept) = futures::try_join!(write, read)?;
    assert!(kept.into_iter().eq(0..MESSAGES));
    Ok(())
}

/// One transaction carries more messages than one response holds, and is then sent again.
/// <https://github.com/element-hq/synapse/issues/19795>
#[tokio::test]
async fn a_backlog_from_another_server_is_not_deleted_before_it_is_sent() -> Result<()> {
    let s = Story::on_cluster().await?;
    let devices = [s.alice.clone(), s.server.homeserver.login("alice").await?];
    let edu = |number: u64| {
        json!({ "edu_type": "m.direct_to_device", "content": {
            "sender": BOB,
            "type": "x.number",
            "message_id": format!("m{number}"),
            "messages": { &s.alice.user_id: { "*": { "n": number } } },
        }})
    };
    for batch in [0..75, 75..150, 0..75] {
        s.far.transaction(Vec::new(), batch.map(edu).collect()).await?;
        s.chatter(3).await?;
    }

    for device in devices {
        let mut syncer = device.syncer(Dialect::StateAfter, true);
        let mut kept = Vec::new();
        for _ in 0..4 {
            kept.extend(numbers(&syncer.sync().await?));
        }
        assert!(kept.iter().copied().eq(0..150), "{kept:?}");
    }
    Ok(())
}

#[tokio::test]
async fn a_repeated_transaction_id_sends_nothing_more() -> Result<()> {
    let s = Story::once().await?;
    send(&s.olive, &s.alice, 1).await?;
    send(&s.olive, &s.alice, 1).await?;
    let response = s.alice.syncer(Dialect::Classic, false).sync().await?;
    assert_eq!(numbers(&response).collect::<Vec<_>>(), [1]);
    Ok(())
}
