//! How many lots a crowd is spread over. Smaller lots step sooner, but more of each is halo, and a tick
//! waits for the slowest of more machines.

/// A lot's size when nodes are plentiful.
const USUAL_LOT: usize = 1_500;
/// While there are few lots, one is added for this many bodies, so that a small show uses its nodes too.
const SMALL_LOT: usize = 400;
const FEW_LOTS: usize = 8;
/// Any node can step an island of this size, however little the others have to do.
const LEAST_BUDGET: usize = 1_500;

/// The rules for lots. The sizes above are scaled to `usual_lot`, so that a simulated show of a hundred
/// bodies has as many lots and cuts as a real one of thousands.
#[derive(Clone, Copy, Debug)]
pub struct Sizing {
    pub usual_lot: usize,
}

impl Default for Sizing {
    fn default() -> Sizing {
        Sizing { usual_lot: USUAL_LOT }
    }
}

impl Sizing {
    /// How many lots to spread `bodies` over: at least one, and at most one for each healthy node. Lots are
    /// added as the crowd grows, but not dropped until it has shrunk by a quarter.
    pub fn lots_wanted(self, bodies: usize, healthy_nodes: usize, lots_now: usize) -> usize {
        let bodies = self.at_full_scale(bodies);
        lots_now.clamp(lots_for(bodies, healthy_nodes), lots_for(bodies + bodies / 3, healthy_nodes))
    }

    /// The largest island that fits a node: one lot's share of the crowd, unless that is small. It makes no
    /// difference whether `nodes` counts all healthy nodes or only the lots that are wanted of them.
    pub fn budget(self, bodies: usize, nodes: usize) -> usize {
        let bodies = self.at_full_scale(bodies);
        bodies.div_ceil(lots_for(bodies, nodes)).max(LEAST_BUDGET) * self.usual_lot / USUAL_LOT
    }

    fn at_full_scale(self, bodies: usize) -> usize {
        bodies * USUAL_LOT / self.usual_lot
    }
}

fn lots_for(bodies: usize, nodes: usize) -> usize {
    bodies.div_ceil(USUAL_LOT).max(bodies.div_ceil(SMALL_LOT).min(FEW_LOTS)).min(nodes).max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_show_uses_the_nodes_that_it_needs_of_those_that_it_has() {
        let sizing = Sizing::default();
        let shows = [(0, 0), (300, 8), (2_000, 8), (8_500, 16), (40_000, 400), (40_000, 8)];
        assert_eq!(shows.map(|(bodies, nodes)| sizing.lots_wanted(bodies, nodes, 0)), [1, 1, 5, 8, 27, 8]);
    }

    #[test]
    fn one_player_who_comes_and_goes_does_not_add_and_drop_a_lot() {
        let sizing = Sizing::default();
        for bodies in 3..50_000 {
            let lots = sizing.lots_wanted(bodies + 1, 400, 0);
            assert_eq!(sizing.lots_wanted(bodies, 400, lots), lots);
            assert_eq!(sizing.budget(bodies, lots), sizing.budget(bodies, 400));
        }
    }
}
