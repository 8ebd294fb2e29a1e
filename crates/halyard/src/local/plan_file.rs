//! A folder's `plan.toml`. It is the operator's: a start adds to it, and keeps their edits and
//! comments.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use toml_edit::{DocumentMut, Item, value};

use super::config_file;
use crate::config::{Clients, Config, Federation, Node, plan::Plan, read_text, secrets};

const HEADING: &str = "\
# Edit this, and restart. A flag such as --open-registration overrides it for that one run.
# Relative paths start from the config folder beside this file.
";

pub struct PlanFile {
    path: PathBuf,
    /// The document as it is on disk.
    saved: String,
    document: DocumentMut,
}

impl PlanFile {
    pub fn path_in(folder: &Path) -> PathBuf {
        folder.join("plan.toml")
    }

    /// `new` is the plan, with no nodes, of a folder that has none. `is_of_first_release` is for a
    /// folder that lacks the nodes' files, which otherwise show that.
    pub fn open(folder: &Path, new: Plan, is_of_first_release: bool) -> Result<(Self, Plan)> {
        let path = Self::path_in(folder);
        if !path.exists() {
            let document = format!("{HEADING}{}", toml::to_string(&new)?).parse()?;
            return Ok((Self { path, saved: String::new(), document }, new));
        }
        let plan = Plan::load(&path)?;
        let document: DocumentMut = read_text(&path)?.parse()?;
        for (nth, Node { name, data_dir, .. }) in plan.nodes.iter().enumerate() {
            // The default lies outside the folder, and an earlier start may have put data there.
            ensure!(
                document["nodes"][nth].get("data_dir").is_some(),
                "node {name} in {} has no `data_dir`. Add `data_dir = \"../data/{name}\"` to keep its \
                 data in this folder, or `data_dir = {data_dir:?}` if it has run with this plan before",
                path.display()
            );
        }
        let mut file = Self { path, saved: document.to_string(), document };
        if let Some(last_run) = Config::of_first_release(&config_file(folder, &plan.nodes[0])) {
            file.drop_saved_flags(&plan, &last_run.clients, &last_run.federation);
        } else if is_of_first_release && !file.saved.starts_with(HEADING) {
            file.drop_saved_flags(&plan, &plan.clients, &plan.federation);
        }
        let plan = toml::from_str(&file.document.to_string())?;
        Ok((file, plan))
    }

    /// Version 0.1.0 saved each run's flags in the plan. Left there, they would keep registration
    /// open for an operator who has dropped the flag. What differs from its last run is an edit.
    fn drop_saved_flags(&mut self, plan: &Plan, clients: &Clients, federation: &Federation) {
        tracing::warn!(
            "the flags that 0.1.0 saved in plan.toml are dropped: pass those that you want"
        );
        for (table, key, is_unedited) in [
            (
                "clients",
                "open_registration",
                plan.clients.open_registration == clients.open_registration,
            ),
            ("clients", "rate_limits", plan.clients.rate_limits == clients.rate_limits),
            ("federation", "peers", plan.federation.peers == federation.peers),
            ("federation", "ca_file", plan.federation.ca_file == federation.ca_file),
        ] {
            if is_unedited && self.document.contains_key(table) {
                self.document[table].as_table_like_mut().map(|table| table.remove(key));
            }
        }
    }

    pub fn add_node(&mut self, node: &Node) -> Result<()> {
        let listed = self.document.remove("nodes").unwrap_or_default();
        let mut listed = listed.into_array_of_tables().unwrap_or_default();
        let new: DocumentMut = toml::to_string(node)?.parse()?;
        listed.push(new.iter().map(|(key, item)| (key, item.clone())).collect());
        self.document["nodes"] = Item::ArrayOfTables(listed);
        Ok(())
    }

    pub fn set_first_admin_listen(&mut self, address: impl ToString) {
        self.document["nodes"][0]["admin_listen"] = value(address.to_string());
    }

    pub fn set_zone(&mut self, nth: usize, zone: &str) {
        self.document["nodes"][nth]["zone"] = value(zone);
    }

    pub fn save(&self) -> Result<()> {
        let text = self.document.to_string();
        if text == self.saved { Ok(()) } else { secrets::write_private(&self.path, &text) }
    }
}
