//! What the runbook has an operator do, with `halyard admin` and the plan.

use std::{fs, io, mem::replace, process::Output, time::Duration};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tokio::{
    process::Command,
    time::{Instant, sleep},
};

use super::{Rig, node::Node};
use crate::{schedule::Role, workload::PATIENCE};

const ASK_AGAIN: Duration = Duration::from_millis(250);

impl Rig {
    pub fn members(&self) -> Vec<(String, Role)> {
        self.nodes.iter().map(|node| (node.name.clone(), node.role)).collect()
    }

    /// For the log, rank zero is its leader.
    pub fn pick(&self, role: Role, rank: usize) -> String {
        self.nodes[self.targets(role, rank)[0]].name.clone()
    }

    pub fn node(&mut self, name: &str) -> &mut Node {
        self.nodes.iter_mut().find(|node| node.name == name).expect("the name is a member's")
    }

    pub fn add(&mut self, role: Role) -> Result<()> {
        let spare = self.spares.iter().position(|node| node.role == role).context("no spare")?;
        self.nodes.push(self.spares.remove(spare));
        self.write_configs()?;
        self.nodes.last_mut().expect("one was pushed").start()
    }

    /// Takes stopped nodes out of the map, once that is allowed, and out of the plan.
    pub async fn remove(&mut self, names: &[String]) -> Result<()> {
        for name in names {
            self.admin_until(&["remove", name], |output| output.status.success()).await?;
        }
        self.spares.extend(self.nodes.extract_if(.., |node| names.contains(&node.name)));
        self.write_configs()?;
        self.until_in_order().await
    }

    /// Starts a stopped node with the newest build.
    pub fn upgrade(&mut self, name: &str) -> Result<()> {
        self.node(name).executable = self.setup.executable.clone();
        self.node(name).start()
    }

    pub async fn kill_all(&mut self) -> Result<()> {
        for node in &mut self.nodes {
            node.kill().await?;
        }
        Ok(())
    }

    /// Leaves the log nodes and stores stopped. Restoring `elsewhere` puts the spares in their place.
    pub async fn restore(&mut self, backup: &str, elsewhere: bool) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.has_disk()) {
            node.kill().await?;
            fs::remove_dir_all(node.path("data"))?;
        }
        if elsewhere {
            let former = self.nodes.extract_if(.., |node| node.has_disk()).collect();
            self.nodes.extend(replace(&mut self.spares, former));
            self.write_configs()?;
        }
        let mut command = vec!["restore", backup];
        command.extend(elsewhere.then_some("--take-over"));
        for node in self.nodes.iter().filter(|node| node.has_disk()) {
            let output = self.admin_on(node, &command).await?;
            ensure!(output.status.success(), "restoring {}: {output:?}", node.name);
        }
        Ok(())
    }

    pub fn start_all(&mut self) -> Result<()> {
        self.nodes.iter_mut().try_for_each(Node::start)
    }

    pub async fn until_in_order(&self) -> Result<()> {
        self.until_healthy().await?;
        self.admin(&["status", "--wait", &PATIENCE.as_secs().to_string()]).await
    }

    /// Until every group has a leader, and every replica on a node that runs is ready.
    pub async fn until_served(&self) -> Result<()> {
        let runs = |name: &str| {
            self.nodes.iter().any(|node| node.name == name && node.pid().borrow().is_some())
        };
        let is_served = |group: &Value| {
            let mut replicas = group["replicas"].as_object().into_iter().flatten();
            group["leader"].is_string()
                && replicas.all(|(name, it)| it["phase"] == "ready" || !runs(name))
        };
        self.until_healthy().await?;
        self.admin_until(&["status", "--json"], |output| {
            let status: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
            status["groups"].as_array().is_some_and(|groups| groups.iter().all(is_served))
        })
        .await
    }

    /// For any of these.
    pub async fn until_waiting_for(&self, names: &[String]) -> Result<()> {
        self.admin_until(&["status"], |output| {
            let status = String::from_utf8_lossy(&output.stdout);
            names.iter().any(|name| status.contains(&format!("waiting for {name}")))
        })
        .await
    }

    /// Dropping the future kills the command.
    pub fn admin(&self, arguments: &[&str]) -> impl Future<Output = Result<()>> + use<> {
        let (running, name) = (self.admin_on(self.worker(), arguments), arguments.join(" "));
        async move {
            let output = running.await?;
            ensure!(output.status.success(), "admin {name}: {output:?}");
            Ok(())
        }
    }

    pub async fn add_bridge(&self, id: &str, registration: &Value) -> Result<()> {
        let file = format!("bridge-{id}.yaml");
        fs::write(self.setup.dir.join(&file), registration.to_string())?;
        self.admin(&["bridges", "add", &file]).await
    }

    pub async fn admin_password(&self) -> Result<String> {
        let page = String::from_utf8(self.admin_on(self.worker(), &["page"]).await?.stdout)?;
        let password = page.lines().find_map(|line| line.strip_prefix("password: "));
        Ok(password.context("`admin page` prints no password")?.into())
    }

    pub(super) async fn admin_until(
        &self,
        arguments: &[&str],
        done: impl Fn(&Output) -> bool,
    ) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let output = self.admin_on(self.worker(), arguments).await?;
            if done(&output) {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "admin {arguments:?} stays at {output:?}");
            sleep(ASK_AGAIN).await;
        }
    }

    fn admin_on(
        &self,
        node: &Node,
        arguments: &[&str],
    ) -> impl Future<Output = io::Result<Output>> + use<> {
        let mut command = Command::new(&node.executable);
        match &self.whole {
            Some(dir) => command.args(["admin", "--dir"]).arg(dir),
            None => command.args(["admin", "--config"]).arg(node.config()),
        };
        command
            .args(arguments)
            .envs(&self.settings)
            .current_dir(&self.setup.dir)
            .kill_on_drop(true);
        async move { command.output().await }
    }

    fn worker(&self) -> &Node {
        &self.nodes[self.targets(Role::Sync, 0)[0]]
    }
}
