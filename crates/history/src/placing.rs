//! Finds the line to which a course adds, and opens a branch where it has none.
//!
//! Before a file is written, its place after the file before it is reserved by a conditional write. So of two courses that
//! come to one place at once, one gets it and the other branches, and they never share a name.

use quayside_cluster::protocol::history::{Head, Link};
use quayside_cluster::protocol::lineage::Lineage;
use quayside_world::Tick;

use crate::{Branch, BranchId, Line, Tree};

/// A segment or an opening: what it is named for, and its hash, which stands for all history up to there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Point {
    pub tick: Tick,
    pub link: Link,
}

impl From<Head> for Point {
    fn from(head: Head) -> Point {
        Point { tick: head.stored(), link: head.link }
    }
}

/// What a line has in the place of a course's last file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holding {
    That,
    Nothing,
    /// It is shown to be of another course.
    Another,
}

/// What the decisions need of a store. A failure to read is an error, and never an answer.
pub trait Store {
    type Error;

    fn holds(&mut self, line: &Line, head: Point) -> Result<Holding, Self::Error>;

    /// How many of the files `next`, which follow `from` in turn, have their places in the line's tip. If it `may_add`, it
    /// reserves those places that are free. If not, only files that are there count.
    fn take(&mut self, line: &Line, from: Point, next: &[Point], may_add: bool)
    -> Result<usize, Self::Error>;

    /// Unless it is there. Gives the one that is there then.
    fn open(&mut self, branch: Branch) -> Result<Branch, Self::Error>;
}

/// Where a course stands in a store.
#[derive(Clone, Debug, PartialEq)]
pub enum Start {
    /// This line holds its last file.
    Found(Line),
    /// None does, and this is the one to which it has been adding.
    Lacking(Line),
    Nowhere,
}

/// One cluster's archive, at one look at a store.
pub struct Writer<'a> {
    pub tree: &'a mut Tree,
    pub ours: &'a Lineage,
    /// Whether it may add to the live line.
    pub is_admitted: bool,
}

impl Writer<'_> {
    /// Whether it may add to that line's tip, where a place is free.
    pub fn may_add_to(&self, line: &Line) -> bool {
        let live = self.tree.live();
        match live.has(line.tip()) {
            true => self.is_admitted && live.tip() == line.tip(),
            false => self.tree.branch(line.tip()).is_some_and(|it| it.cluster == self.ours.cluster),
        }
    }

    /// Its own first, and among those the one to which it has `last` added.
    fn lines(&self, last: Option<&Line>) -> Vec<Line> {
        let mut lines = self.tree.lines();
        lines.sort_by_key(|it| (!self.may_add_to(it), last.is_none_or(|last| last.tip() != it.tip())));
        lines
    }

    /// Only reads.
    pub fn find<S: Store>(&self, store: &mut S, head: Point, last: Option<&Line>) -> Result<Start, S::Error> {
        let mut lacking = None;
        for line in self.lines(last) {
            // One that it has opened for want of that very file.
            let begins_here = self.tree.branch(line.tip()).is_some_and(|it| it.after == head.tick);
            match store.holds(&line, head)? {
                Holding::That => return Ok(Start::Found(line)),
                Holding::Nothing if self.may_add_to(&line) && (lacking.is_none() || begins_here) => {
                    lacking = Some(line)
                }
                _ => {}
            }
        }
        Ok(lacking.map_or(Start::Nowhere, Start::Lacking))
    }

    /// The line in which the files `next`, which follow `head`, now have their places. With no files, one to which it may add.
    pub fn go_on<S: Store>(
        &mut self,
        store: &mut S,
        start: Start,
        mut head: Point,
        mut next: &[Point],
    ) -> Result<Line, S::Error> {
        let mut line = match start {
            Start::Found(line) | Start::Lacking(line) => line,
            Start::Nowhere => self.branch_off(store, None, head.tick, &[])?,
        };
        if next.is_empty() && !self.may_add_to(&line) {
            return self.branch_off(store, Some(&line), head.tick, &[]);
        }
        while !next.is_empty() {
            let (holder, mut tried) = (line.holder_of(head.tick), Vec::new());
            let mut ways = self.ways_on(holder, head.tick).into_iter();
            // It chooses again wherever there is a fork.
            let forks_at =
                |it: &Point| self.tree.lines().iter().any(|line| line.last_fork() == Some(it.tick));
            let run = &next[..next.iter().position(forks_at).map_or(next.len(), |nth| nth + 1)];
            let taken = loop {
                let way = match ways.next() {
                    Some(way) => way,
                    None => self.branch_off(store, Some(&line), head.tick, &tried)?,
                };
                match store.take(&way, head, run, self.may_add_to(&way))? {
                    0 => tried.push(way.tip()),
                    taken => {
                        line = way;
                        break taken;
                    }
                }
            };
            (head, next) = (next[taken - 1], &next[taken..]);
        }
        Ok(line)
    }

    /// The lines whose tips may hold what follows the file that `holder` has for this tick.
    fn ways_on(&self, holder: BranchId, tick: Tick) -> Vec<Line> {
        let mut ways = self.lines(None);
        ways.retain(|it| it.holder_of(tick) == holder && it.last_fork().is_none_or(|fork| fork <= tick));
        // A copy may have stored the same first. Its branch is no place for others.
        ways.retain(|it| it.tip() == holder || self.may_add_to(it) || self.tree.live().has(it.tip()));
        ways
    }

    /// Opens this cluster's branch after that tick of `parent`, or finds it. It is none of those that have been `tried`.
    pub fn branch_off<S: Store>(
        &mut self,
        store: &mut S,
        parent: Option<&Line>,
        after: Tick,
        tried: &[BranchId],
    ) -> Result<Line, S::Error> {
        let (holder, live) = (parent.map(|it| it.holder_of(after)), self.tree.live());
        let is_open_to_it = |id: &BranchId| !live.has(*id) || (self.is_admitted && live.tip() == *id);
        let mut ids = (0..).map(|nth| BranchId::derived(holder, self.ours.cluster, after, nth));
        let id = ids.find(|id| !tried.contains(id) && is_open_to_it(id)).expect("there is no end to them");
        if let Some(known) = self.tree.line_to(id) {
            return Ok(known);
        }
        let branch = store.open(Branch {
            line: parent.map_or(Line::of_only(id), |it| it.forking(after, id)),
            after,
            generation: self.ours.generation,
            cluster: self.ours.cluster,
            standing: self.tree.standing_of(self.ours, parent, after),
            choices: self.tree.choices(),
        })?;
        self.tree.branches.push(branch.clone());
        Ok(branch.line)
    }
}
