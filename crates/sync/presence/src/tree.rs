//! Says which worker talks to which. Each calls one parent, so none has more than a few dozen peers.

/// Three levels then hold 421 workers.
const CHILDREN: usize = 20;
/// Of each kind, for when the first do not answer.
const SPARES: usize = 3;

/// The workers that the one at `own` may call, the best first. Empty for the top of the tree.
///
/// `are_live` has every worker of the map in the order of their names. Dead ones keep their places, so a
/// death moves only their children. Each parent is earlier than its child, so no choice makes a ring.
pub fn parents(are_live: &[bool], own: usize) -> Vec<usize> {
    let Some(parent) = own.checked_sub(1).map(|before| before / CHILDREN) else {
        return Vec::new();
    };
    let mut level = 0..1;
    while !level.contains(&parent) {
        level = level.end..level.end * CHILDREN + 1;
    }
    let is_live = |worker: &usize| are_live[*worker];
    let beside = (parent..level.end).chain(level.start..parent).filter(is_live).take(SPARES);
    let mut all = Vec::from_iter(beside);
    let first =
        Vec::from_iter((0..own).filter(is_live).take(SPARES).filter(|it| !all.contains(it)));
    all.extend(first);
    all
}

/// Further workers to call, for one that reaches none of its parents or has no table. They come after it, so
/// they are likely to have other parents.
pub fn neighbours(are_live: &[bool], own: usize) -> Vec<usize> {
    (own + 1..are_live.len()).filter(|worker| are_live[*worker]).take(SPARES).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many workers have no parent, the most children of one, and the most steps to the top.
    fn shape(are_live: &[bool]) -> [usize; 3] {
        let (mut children, mut depths) = (vec![0; are_live.len()], vec![0; are_live.len()]);
        let mut tops = 0;
        for own in (0..are_live.len()).filter(|it| are_live[*it]) {
            match parents(are_live, own).first() {
                Some(&parent) => {
                    assert!(parent < own && are_live[parent]);
                    children[parent] += 1;
                    depths[own] = depths[parent] + 1;
                }
                None => tops += 1,
            }
        }
        [tops, children.into_iter().max().unwrap(), depths.into_iter().max().unwrap()]
    }

    #[test]
    fn four_hundred_workers_form_one_shallow_tree_whichever_zone_is_dead() {
        assert_eq!(shape(&[true; 400]), [1, 20, 2]);
        assert_eq!(shape(&[true; 1000]), [1, 20, 3]);
        for zone in 0..3 {
            let [tops, children, depth] = shape(&Vec::from_iter((0..400).map(|it| it % 3 != zone)));
            assert!(tops == 1 && children <= 2 * CHILDREN && depth <= 3, "{children} {depth}");
        }
    }
}
