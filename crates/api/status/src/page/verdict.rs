//! What `halyard admin status` concludes, as the front page shows it.

use halyard_protocol::accounts::Space;
use maud::{Markup, html};

#[derive(Default)]
pub struct Verdict {
    pub problems: Vec<String>,
    /// Sentences on what is no problem, such as the last backup or an upgrade that has begun.
    pub remarks: Vec<String>,
    /// By node.
    pub disks: Vec<(String, Space)>,
}

impl Verdict {
    pub(super) fn head(&self) -> Markup {
        let fullest = self.disks.iter().min_by_key(|(_, space)| space.spare);
        html! {
            section #verdict {
                @if self.problems.is_empty() { h2.good { "Everything is in order" } }
                @else {
                    h2.bad { "Not in order" }
                    ul { @for problem in &self.problems { li { (problem) } } }
                }
                @for remark in &self.remarks { p { (remark) } }
                @if let Some((node, space)) = fullest {
                    p { "The disk with the least room is that of " (node) ", with " (size(space.spare)) " free." }
                }
            }
        }
    }

    pub(super) fn disks(&self) -> Markup {
        html! {
            h2 { "Disks" }
            table #disks {
                tr { th { "Node" } th { "Used" } th { "Free" } }
                @for (node, space) in &self.disks {
                    tr { td { b { (node) } } td { (size(space.taken)) } td { (size(space.spare)) } }
                }
            }
        }
    }
}

/// For people to read.
pub fn size(bytes: u64) -> String {
    let units = [(40, "TiB"), (30, "GiB"), (20, "MiB"), (10, "KiB")];
    match units.into_iter().find(|(bits, _)| bytes >> bits > 0) {
        Some((bits, unit)) => format!("{:.1} {unit}", bytes as f64 / (1_u64 << bits) as f64),
        None => format!("{bytes} B"),
    }
}
