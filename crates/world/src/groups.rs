//! Disjoint sets (Tarjan, 1975), with path halving and union by size.

/// Things numbered from 0, joined into groups.
#[derive(Clone, Debug, Default)]
pub struct Groups {
    parents: Vec<u32>,
    /// Of the whole group, at its root.
    sizes: Vec<u32>,
}

impl Groups {
    /// Each of `count` things on its own.
    pub fn new(count: usize) -> Groups {
        Groups { parents: (0..count as u32).collect(), sizes: vec![1; count] }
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
    pub fn size(&mut self, member: u32) -> u32 {
        let root = self.root(member);
        self.sizes[root as usize]
    }

    pub fn join(&mut self, a: u32, b: u32) {
        self.join_up_to(u32::MAX, a, b);
    }

    /// Joins two groups unless that would make one of more than `most`.
    pub fn join_up_to(&mut self, most: u32, a: u32, b: u32) {
        let (a, b) = (self.root(a) as usize, self.root(b) as usize);
        let size = self.sizes[a] + self.sizes[b];
        if a != b && size <= most {
            let (root, other) = if self.sizes[a] >= self.sizes[b] { (a, b) } else { (b, a) };
            (self.parents[other], self.sizes[root]) = (root as u32, size);
        }
    }
}
