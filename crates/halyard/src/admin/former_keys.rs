//! The signing keys of the homeserver whose name this one has taken over.
//!
//! They come in the document that it published, which is signed. A bare key could be mistyped, and
//! its secret half, which looks the same, would be published.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use halyard_cluster::Cluster;

use super::remote::Remote;
use crate::config::read_text;

pub async fn adopt(Remote { config, network }: &Remote, file: &Path) -> Result<()> {
    let name = &config.server_name;
    let wanted =
        || format!("{} must hold what {name} gave at /_matrix/key/v2/server", file.display());
    let document = serde_json::from_str(&read_text(file)?).with_context(wanted)?;
    let cluster = Cluster::visit(network.clone(), config.log_addresses()).await?;
    let ids = match halyard_peers::adopt_keys(&cluster, name, &document).await {
        Err(error) if error.is_refusal() => Err(anyhow!(error).context(wanted())),
        adopted => adopted.map_err(Into::into),
    }?;
    for id in ids {
        println!("{id} vouches for {name}'s past events, and is published as an old key.");
    }
    Ok(())
}
