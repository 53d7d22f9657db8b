//! Disjoint sets (Tarjan, 1975), with path halving and union by weight.

/// Things numbered from 0, each with a weight, joined into groups.
#[derive(Clone, Debug, Default)]
pub struct Groups {
    parents: Vec<u32>,
    /// Of the whole group, at its root.
    weights: Vec<u32>,
}

impl Groups {
    /// Starts again, with each thing on its own.
    pub fn reset(&mut self, weights: impl IntoIterator<Item = u32>) {
        self.weights.clear();
        self.weights.extend(weights);
        self.parents.clear();
        self.parents.extend(0..self.weights.len() as u32);
    }

    /// The member that stands for the group.
    pub fn root(&mut self, mut member: u32) -> u32 {
        loop {
            let parent = self.parents[member as usize];
            if parent == member {
                return member;
            }
            self.parents[member as usize] = self.parents[parent as usize];
            member = self.parents[member as usize];
        }
    }

    /// Of the member's whole group.
    pub fn weight(&mut self, member: u32) -> u32 {
        let root = self.root(member);
        self.weights[root as usize]
    }

    pub fn join(&mut self, a: u32, b: u32) {
        self.join_up_to(u32::MAX, a, b);
    }

    /// Joins two groups unless that would make one that weighs more than `most`.
    pub fn join_up_to(&mut self, most: u32, a: u32, b: u32) {
        let (a, b) = (self.root(a) as usize, self.root(b) as usize);
        let weight = self.weights[a].saturating_add(self.weights[b]);
        if a != b && weight <= most {
            let (root, other) = if self.weights[a] >= self.weights[b] { (a, b) } else { (b, a) };
            (self.parents[other], self.weights[root]) = (root as u32, weight);
        }
    }
}
