//! Lays a graph out in lanes, one row for each event, as `git log --graph` does. No IO happens here.

/// What crosses one event's row. Lanes count from 0, on the left.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Row {
    pub lane: usize,
    /// Lanes that come down from this event's children, and end at it.
    pub from_children: Vec<usize>,
    /// Lanes that start at this event, and go down to its parents.
    pub to_parents: Vec<usize>,
    pub passing: Vec<usize>,
    /// Some parent is not among the rows below.
    pub has_hidden_parent: bool,
}

/// Takes each event's id and parents, children first. Also returns the number of lanes.
pub fn lay_out<Id: PartialEq>(events: &[(&Id, &[Id])]) -> (Vec<Row>, usize) {
    let mut awaited: Vec<Option<&Id>> = Vec::new();
    let mut rows = Vec::new();
    for (index, &(id, parents)) in events.iter().enumerate() {
        let busy = (0..awaited.len()).filter(|lane| awaited[*lane].is_some());
        let (from_children, passing): (Vec<_>, Vec<_>) =
            busy.partition(|lane| awaited[*lane] == Some(id));
        from_children.iter().for_each(|lane| awaited[*lane] = None);
        let lane = from_children.first().copied().unwrap_or_else(|| free_lane(&mut awaited));
        let mut row = Row { lane, from_children, passing, ..Row::default() };
        for parent in parents {
            if !events[index + 1..].iter().any(|(below, _)| *below == parent) {
                row.has_hidden_parent = true;
                continue;
            }
            let next = if row.to_parents.is_empty() {
                lane
            } else {
                let shared = awaited.iter().position(|it| *it == Some(parent));
                shared.unwrap_or_else(|| free_lane(&mut awaited))
            };
            awaited[next] = Some(parent);
            row.to_parents.push(next);
        }
        rows.push(row);
    }
    (rows, awaited.len())
}

fn free_lane<Id>(awaited: &mut Vec<Option<&Id>>) -> usize {
    awaited.iter().position(Option::is_none).unwrap_or_else(|| {
        awaited.push(None);
        awaited.len() - 1
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fork_opens_a_lane_and_the_common_parent_closes_it() {
        let (rows, lanes) = lay_out(&[
            (&"merge", &["left", "right"]),
            (&"right", &["base"]),
            (&"left", &["base"]),
            (&"base", &["older"]),
        ]);
        assert_eq!(lanes, 2);
        assert_eq!(rows.iter().map(|row| row.lane).collect::<Vec<_>>(), [0, 1, 0, 0]);
        assert_eq!(rows[0].to_parents, [0, 1]);
        assert_eq!(rows[2].passing, [1]);
        let base = Row { from_children: vec![0, 1], has_hidden_parent: true, ..Row::default() };
        assert_eq!(rows[3], base);
    }
}
