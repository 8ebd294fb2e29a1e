//! A server started with no flags.

use super::*;

#[tokio::test]
async fn registration_is_closed_and_password_guesses_are_limited() -> Result<()> {
    let launch = Launch::new(env!("CARGO_BIN_EXE_halyard"), Topology::Serve);
    let launched =
        Launch { is_open: false, ..launch }.start(&Remotes::start(&[] as &[&str]).await?).await?;
    let server = &launched.homeserver;
    let post = async |path: &str, body: Value| {
        let path = format!("/_matrix/client/v3{path}");
        server.request(Method::POST, &path, Some(&body)).await.map(|reply| outcome(&reply))
    };

    let registration = json!({ "username": "ann", "auth": { "type": "m.login.dummy" } });
    assert_eq!(post("/register", registration).await?, "403 M_FORBIDDEN");

    let guesses = (0..100).map(|guess| post("/login", password_of("ann", &guess.to_string())));
    let outcomes = futures::future::try_join_all(guesses).await?;
    let limited = outcomes.iter().filter(|outcome| *outcome == "429 M_LIMIT_EXCEEDED").count();
    assert!(limited >= 50, "{outcomes:?}");
    Ok(())
}
