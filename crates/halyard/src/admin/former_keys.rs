//! The signing keys of the homeserver whose name this one has taken over.
//!
//! They come in the document that it published, which is signed. A bare key could be mistyped, and
//! its secret half, which looks the same, would be published.

use std::path::Path;

use anyhow::{Context, Result};

use super::remote::Remote;
use crate::config::read_text;

pub async fn adopt(remote: &Remote, file: &Path) -> Result<()> {
    let name = &remote.config.server_name;
    let wanted =
        || format!("{} must hold what {name} gave at /_matrix/key/v2/server", file.display());
    let document = serde_json::from_str(&read_text(file)?).with_context(wanted)?;
    let former = halyard_peers::former_keys(name, &document).with_context(wanted)?;
    let cluster = remote.visit().await?;
    halyard_peers::adopt_keys(&cluster, name, &former).await?;
    for id in former.iter().map(|key| &key.id) {
        println!("{id} is now accepted for {name}'s past events, and is published as an old key.");
    }
    Ok(())
}
