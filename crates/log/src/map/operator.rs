//! The changes that an operator can make to the map.

use halyard_cluster::admin::Request;
use halyard_model::{ClusterMap, Error, Node, Result};

pub fn apply(map: &mut ClusterMap, request: &Request) -> Result<()> {
    match request {
        Request::Status => {}
        Request::Drain(name) => listed(map, name)?.draining = true,
        Request::Undrain(name) => listed(map, name)?.draining = false,
        Request::Remove(name) => remove(map, name)?,
    }
    Ok(())
}

fn listed<'a>(map: &'a mut ClusterMap, name: &str) -> Result<&'a mut Node> {
    map.nodes.get_mut(name).ok_or_else(|| Error::not_found(format!("no node is named {name}")))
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
    Ok(())
}
