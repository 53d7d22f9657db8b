//! How many lots a crowd is spread over. Smaller lots step sooner, but more of each is halo, and a tick
//! waits for the slowest of more machines.

/// A lot's size when nodes are plentiful. `journal/what-a-sim-node-costs.md` has what others cost.
const USUAL_LOT: usize = 3_000;
/// While there are few lots, one is added for each 4/15 of a usual one, so that a small show uses its nodes too.
const SMALL_LOT: [usize; 2] = [4, 15];
/// They are few while they could hold no more than this many bodies, and are no more than eight.
const FEW_HOLD: usize = 12_000;
const FEW_LOTS: usize = 8;
/// Any node can step an island of this size, or of a usual lot if that is less, however little the others have to do.
const LEAST_BUDGET: usize = 1_500;

/// The rules for lots. They scale with `usual_lot`, so that a simulated show of a hundred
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
        lots_now.clamp(self.lots_for(3 * bodies, healthy_nodes), self.lots_for(4 * bodies, healthy_nodes))
    }

    /// The largest island that fits a node: one lot's share of the crowd, unless that is small. It makes no
    /// difference whether `nodes` counts all healthy nodes or only the lots that are wanted of them.
    pub fn budget(self, bodies: usize, nodes: usize) -> usize {
        (bodies / self.lots_for(3 * bodies, nodes)).max(LEAST_BUDGET.min(self.usual_lot))
    }

    /// The largest [throng](super::throngs) that one node is given. By default that is a usual lot and a half, which a full house's
    /// islands may come to with those who approach them.
    pub(crate) fn largest_throng(self, bodies: usize, nodes: usize) -> usize {
        (self.budget(bodies, nodes) * 3 / 2).max(3 * LEAST_BUDGET.min(self.usual_lot))
    }

    /// The crowd is counted in thirds of a body.
    fn lots_for(self, thirds: usize, nodes: usize) -> usize {
        let (usual, few) = (3 * self.usual_lot, (FEW_HOLD / self.usual_lot).min(FEW_LOTS));
        let small = (thirds * SMALL_LOT[1]).div_ceil(usual * SMALL_LOT[0]);
        thirds.div_ceil(usual).max(small.min(few)).min(nodes).max(1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_show_uses_the_nodes_that_it_needs_of_those_that_it_has() {
        let shows = [(0, 0), (300, 8), (2_000, 8), (8_500, 16), (40_000, 400), (40_000, 8)];
        let lots = |sizing: Sizing| shows.map(|(bodies, nodes)| sizing.lots_wanted(bodies, nodes, 0));
        assert_eq!(lots(Sizing::default()), [1, 1, 3, 4, 14, 8]);
        assert_eq!(lots(Sizing { usual_lot: 1_500 }), [1, 1, 5, 8, 27, 8]);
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
