//! A retry has no second effect, however late it comes.

#![cfg(target_os = "linux")]

use std::{fs, process::Command};

use super::*;

const TWO_DAYS_LATER: &str = "
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t which, struct timespec *time) {
    long failed = syscall(SYS_clock_gettime, which, time);
    time->tv_sec += which == CLOCK_REALTIME ? 2 * 86400 : 0;
    return failed;
}";

#[tokio::test]
async fn a_to_device_retry_is_recognised_after_days_and_thousands_of_others() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (source, library) = (folder.path().join("clock.c"), folder.path().join("clock.so"));
    let preload = r#"[ -f "$0" ] && export LD_PRELOAD="$0"; exec "$@""#;
    let mut launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    launch.wrapper = vec!["sh".into(), "-c".into(), preload.into(), library.display().to_string()];
    let mut stage = Stage::launch(launch).await?;
    let (ann, bob) = (stage.ann.clone(), stage.bob.clone());
    let messages = json!({ &bob.user_id: { "*": {} } });
    let mail = async |kind: &str| {
        ann.put(&format!("/sendToDevice/{kind}/1"), json!({ "messages": messages })).await
    };

    mail("first").await?;
    for batch in 0..50 {
        let edu = |number| {
            let id = format!("{batch}.{number}");
            let content = json!({ "sender": "@fay:far.test", "type": "other", "message_id": id, "messages": messages });
            json!({ "edu_type": "m.direct_to_device", "content": content })
        };
        stage.far.transaction(Vec::new(), (0..100).map(edu).collect()).await?;
    }
    fs::write(&source, TWO_DAYS_LATER)?;
    let built =
        Command::new("cc").args(["-shared", "-fPIC", "-o"]).args([&library, &source]).status()?;
    ensure!(built.success(), "cc failed");
    stage.server.restart().await?;
    for kind in ["later", "first", "last"] {
        mail(kind).await?;
    }

    let (mut answer, mut kinds) = (Value::Null, Vec::<String>::new());
    while kinds.last().is_none_or(|kind| kind != "last") {
        answer = sync(&bob, &answer).await?;
        let page = column(&answer["to_device"]["events"], "type");
        ensure!(!page.is_empty(), "the last message never came");
        kinds.extend(page.into_iter().map(Into::into));
    }
    assert_eq!(kinds.extract_if(.., |kind| kind == "other").count(), 5000);
    assert_eq!(kinds, ["first", "later", "last"]);
    Ok(())
}
