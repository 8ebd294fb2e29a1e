//! The changes that an operator can make to the map.

use halyard_cluster::admin::Request;
use halyard_model::{ClusterMap, Error, Format, Node, Result, Role};

use super::{liveness::Liveness, splits};

pub fn apply(map: &mut ClusterMap, request: &Request, liveness: &Liveness) -> Result<()> {
    match request {
        Request::Status => {}
        Request::Drain(name) => drain(map, name)?,
        Request::Undrain(name) => listed(map, name)?.draining = false,
        Request::Remove(name) => remove(map, name)?,
        Request::RaiseFormat(format) => raise_format(map, *format, liveness)?,
        Request::Split { after, parents } => splits::ask(map, *after, parents)?,
        Request::CancelSplits => map.edit_splits(|splits| splits.due.clear()),
    }
    Ok(())
}

fn listed<'a>(map: &'a mut ClusterMap, name: &str) -> Result<&'a mut Node> {
    map.nodes.get_mut(name).ok_or_else(|| Error::not_found(format!("no node is named {name}")))
}

fn drain(map: &mut ClusterMap, name: &str) -> Result<()> {
    let has_successor =
        map.nodes.iter().any(|(other, node)| other != name && node.serves(Role::Sync));
    if listed(map, name)?.roles.contains(&Role::Sync) && !has_successor {
        return Err(Error::forbidden(format!(
            "{name} is the only sync node, so none would take over its clients; add one first"
        )));
    }
    listed(map, name)?.draining = true;
    Ok(())
}

fn remove(map: &mut ClusterMap, name: &str) -> Result<()> {
    let groups = map.partitions.iter().chain([&map.log]);
    let held = groups.filter(|placement| placement.holders().any(|holder| holder == name)).count();
    if held > 0 {
        return Err(Error::forbidden(format!(
            "{name} still holds {held} replicas. Drain it and wait for them to move; \
             they need a live node of the same role that does not already hold them"
        )));
    }
    if listed(map, name)?.live {
        return Err(Error::forbidden(format!("{name} is running and would join again; stop it")));
    }
    map.nodes.remove(name);
    map.set_zone(name, None);
    Ok(())
}

/// A node that is down holds nothing up. If it returns with an earlier release, no peer talks to it.
fn raise_format(map: &mut ClusterMap, format: Format, liveness: &Liveness) -> Result<()> {
    let mut running = map.nodes.iter().filter(|(_, node)| node.live);
    if let Some((name, _)) = running.find(|(name, _)| liveness.format_of(name) < Some(format)) {
        return Err(match liveness.format_of(name) {
            None => Error::unavailable(format!("{name} has yet to say which release it runs")),
            Some(_) => Error::forbidden(format!(
                "{name} is not running a release that knows format {format}; upgrade it or stop it"
            )),
        });
    }
    map.raise_format(format);
    Ok(())
}

#[cfg(test)]
mod tests {
    use halyard_cluster::calls::Report;

    use super::*;

    fn apply(map: &mut ClusterMap, request: &Request) -> Result<()> {
        super::apply(map, request, &Liveness::default())
    }

    #[test]
    fn the_format_rises_only_while_every_live_node_is_heard_to_know_it_and_never_falls() {
        let (old, new) = (Format::NEWEST, Format(Format::NEWEST.0 + 1));
        let node = Node::new("", [Role::Store]);
        let nodes = ["a", "b"].map(|name| (name.into(), node.clone())).into();
        let (mut map, mut liveness) =
            (ClusterMap { nodes, ..ClusterMap::default() }, Liveness::default());
        map.raise_format(old);
        let mut raise_after = |heard: &[(&str, Format)], to| {
            liveness.tick(std::time::Duration::from_secs(60));
            for &(name, format) in heard {
                let (name, node, (zone, leading, is_full, strain, licensing)) =
                    (name.into(), node.clone(), Default::default());
                liveness.hear(
                    &map,
                    Report { name, node, zone, format, leading, is_full, strain, licensing },
                );
            }
            (super::apply(&mut map, &Request::RaiseFormat(to), &liveness).is_ok(), map.format())
        };
        assert_eq!(raise_after(&[("a", old), ("b", new)], new), (false, old));
        assert_eq!(raise_after(&[("a", new)], new), (false, old));
        assert_eq!(raise_after(&[("a", new), ("b", new)], new), (true, new));
        assert_eq!(raise_after(&[("a", new), ("b", new)], old), (true, new));
    }

    #[test]
    fn a_new_leader_does_not_take_a_node_that_it_has_yet_to_hear_for_an_old_one() {
        let nodes = [("a".into(), Node::new("", [Role::Store]))].into();
        let mut map = ClusterMap { nodes, ..ClusterMap::default() };
        assert!(!apply(&mut map, &Request::RaiseFormat(Format::NEWEST)).unwrap_err().is_refusal());
    }

    #[test]
    fn the_last_sync_node_cannot_be_drained() {
        let nodes = ["a", "b"].map(|name| (name.into(), Node::new(name, [Role::Sync]))).into();
        let mut map = ClusterMap { nodes, ..ClusterMap::default() };
        let drained = ["a", "a", "b"].map(|it| apply(&mut map, &Request::Drain(it.into())).is_ok());
        assert_eq!(drained, [true, true, false]);

        map.nodes.get_mut("b").unwrap().live = false;
        assert!(apply(&mut map, &Request::Drain("b".into())).is_err(), "nor while it is down");
    }

    #[test]
    fn a_drained_sync_node_does_the_work_for_as_long_as_no_other_can() {
        let nodes = ["a", "b"].map(|name| (name.into(), Node::new(name, [Role::Sync]))).into();
        let mut map = ClusterMap { nodes, ..ClusterMap::default() };
        let owns_all = |map: &ClusterMap, name| {
            (0..20).all(|key| map.owner_among(Role::Sync, &key.to_string()).unzip().0 == Some(name))
        };
        apply(&mut map, &Request::Drain("a".into())).unwrap();
        assert!(owns_all(&map, "b"));
        map.nodes.get_mut("b").unwrap().live = false;
        assert!(owns_all(&map, "a"));
        apply(&mut map, &Request::Remove("b".into())).unwrap();
        assert!(owns_all(&map, "a"));
    }
}
