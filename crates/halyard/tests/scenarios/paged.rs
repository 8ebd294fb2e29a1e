//! Other stories again, on a server that sends every state in pages, as it does one that is too large.

use anyhow::Result;

#[test]
fn stories_hold_when_state_comes_in_pages() -> Result<()> {
    let stories = ["between_tokens::", "device_lists::", "sliding::"];
    let mut again = std::process::Command::new(std::env::current_exe()?);
    again.env("FAILPOINTS", "answers.streamed=return").arg("--test-threads=2").args(stories);
    assert!(again.status()?.success());
    Ok(())
}
