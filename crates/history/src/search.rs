//! Searches, by seed, sequences of uploads, copies, snapshots, restores, upgrades, claims, prunes, crashes, rot and bad reads.
//!
//! The decisions are the product's. The store is a model, in which another archive may act between any two requests. Each
//! course's true history is kept beside it, and whatever is stored and read is held against that.

mod undoing;

use std::collections::{BTreeMap, BTreeSet};

use quayside_cluster::protocol::history::{Link, SEGMENT_TICKS};
use quayside_cluster::protocol::lineage::{Lineage, Start as Boot, StartId, WorldId};
use quayside_world::Tick;

use crate::{Branch, BranchId, Holding, Line, Point, Pointer, Standing, Start, Store, Tree, Writer};

const SEEDS: u64 = 10_000;
const STEPS: usize = 70;
const MOST_CLUSTERS: usize = 5;

/// Mistakes that an implementation could make. The search must find each.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    ReservesNothing,
    AdmitsCopies,
    TakesABadReadForAnotherCourse,
    ReadsWithoutAsking,
    UpgradeSettlesForks,
    PrunesBesideAnOpenQuestion,
    TrustsAStandingForEver,
    UndoingSettlesAll,
}

#[derive(Debug)]
enum Fault {
    /// A crash, or a request that has failed. The archive tries again later.
    Stopped,
    Broken(String),
}

fn broken(step: Result<(), Fault>) -> Result<(), String> {
    if let Err(Fault::Broken(why)) = step { Err(why) } else { Ok(()) }
}

fn name_of(lineage: &Lineage) -> String {
    format!("{} of generation {}, start {}", lineage.cluster, lineage.generation, lineage.last_start())
}

fn require(holds: bool, promise: &str) -> Result<(), Fault> {
    if holds { Ok(()) } else { Err(Fault::Broken(promise.into())) }
}

#[derive(Clone)]
struct Cluster {
    lineage: Lineage,
    /// Every file of its course, from the empty beginning.
    course: Vec<Point>,
    /// Which of them its log knows to be stored.
    logged: usize,
    /// Each of its two archives may be further, or may have been overtaken.
    shipped: [usize; 2],
    /// It is the cluster that an operator last chose, or has been made from that since, and is not marked as a copy.
    is_an_heir: bool,
}

struct World {
    random: fastrand::Rng,
    bug: Option<Bug>,
    tree: Tree,
    /// All that it has had, oldest first.
    pointers: Vec<Pointer>,
    /// An operator is about to claim this branch again, between any two requests.
    undoes_to: Option<BranchId>,
    files: BTreeMap<(BranchId, Tick), Link>,
    manifests: BTreeMap<(BranchId, Tick, [u8; 16]), Point>,
    /// What has been pruned or has rotted. No promise covers it.
    lost: BTreeSet<(BranchId, Tick)>,
    clusters: Vec<Cluster>,
    /// The course that an operator last chose, as far as it went then.
    chosen: Vec<Point>,
    chosen_cluster: Lineage,
    /// The stored courses that have gone on from that one since, and that no copy's mark is on.
    heirs: Vec<Vec<Point>>,
    /// Whether requests may fail, and whether others may come between them.
    is_rough: bool,
    is_interrupted: bool,
    /// What has happened, to be shown if a promise is broken.
    story: Vec<String>,
}

impl World {
    fn new(seed: u64, bug: Option<Bug>) -> World {
        let lineage = Lineage::of_generation(WorldId(1), 1, StartId(1));
        let first =
            Cluster { lineage, course: vec![Point::default()], logged: 0, shipped: [0; 2], is_an_heir: true };
        let pointer = Pointer::passed_on(None, &lineage);
        World {
            random: fastrand::Rng::with_seed(seed),
            bug,
            tree: Tree { pointer: Some(pointer.clone()), branches: Vec::new() },
            pointers: vec![pointer],
            undoes_to: None,
            files: BTreeMap::new(),
            manifests: BTreeMap::new(),
            lost: BTreeSet::new(),
            chosen: first.course.clone(),
            chosen_cluster: lineage,
            clusters: vec![first],
            heirs: Vec::new(),
            is_rough: true,
            is_interrupted: false,
            story: Vec::new(),
        }
    }

    fn has(&self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }

    /// Comes before each request.
    fn request(&mut self) -> Result<(), Fault> {
        if let Some(branch) = self.undoes_to.take_if(|_| self.random.u8(..6) == 0) {
            self.undo(branch)?;
        }
        if self.is_rough && !self.is_interrupted && self.random.u8(..6) == 0 {
            self.is_interrupted = true;
            let other = self.any_cluster();
            let shipped = self.ship(other);
            self.is_interrupted = false;
            if let Err(Fault::Broken(_)) = shipped {
                return shipped;
            }
        }
        if self.is_rough && self.random.u8(..25) == 0 { Err(Fault::Stopped) } else { Ok(()) }
    }

    fn any_cluster(&mut self) -> usize {
        self.random.usize(..self.clusters.len())
    }

    /// An idle venue stores nothing, so its next file may lie further on.
    fn next_point(&mut self, last: Point) -> Point {
        let segments = if self.random.u8(..4) == 0 { self.random.u64(2..5) } else { 1 };
        Point { tick: last.tick + segments * SEGMENT_TICKS, link: Link(self.random.u128(1..).to_le_bytes()) }
    }

    fn play(&mut self, nth: usize) {
        let next = self.next_point(*self.clusters[nth].course.last().expect("it has a beginning"));
        self.clusters[nth].course.push(next);
    }

    fn read(&self, line: &Line) -> Vec<Point> {
        let files = self.files.iter().filter(|((branch, tick), _)| line.holder_of(*tick) == *branch);
        let mut points = Vec::from_iter(files.map(|(&(_, tick), &link)| Point { tick, link }));
        points.sort_by_key(|it| it.tick);
        [vec![Point::default()], points].concat()
    }

    fn is_reserved(&self, line: &Line, point: &Point) -> bool {
        self.manifests.iter().any(|(at, next)| at.0 == line.holder_of(point.tick) && next == point)
    }

    /// As `restore`, `replay` and `prune` do when no branch is named.
    fn read_live(&self) -> Option<Vec<Point>> {
        let points = self.read(&self.tree.live());
        let mut tree = self.tree.clone();
        if self.has(Bug::TrustsAStandingForEver) {
            tree.branches.iter_mut().for_each(|it| it.choices = self.tree.choices());
        }
        let is_in_question = tree.in_question(points[points.len() - 1].tick).next().is_some();
        (!is_in_question || self.has(Bug::ReadsWithoutAsking)).then_some(points)
    }

    fn place(&mut self, ours: &Lineage, head: Point, next: &[Point]) -> Result<Line, Fault> {
        self.request()?;
        let (mut tree, seen) = (self.tree.clone(), self.tree.pointer.clone());
        let is_admitted = seen.as_ref().is_some_and(|it| it.admits(ours)) || self.has(Bug::AdmitsCopies);
        let mut writer = Writer { tree: &mut tree, ours, is_admitted };
        let start = writer.find(self, head, None)?;
        // It is mended, or an operator accepts the hole.
        if matches!(start, Start::Lacking(_)) && self.is_rough {
            return Err(Fault::Stopped);
        }
        let line = writer.go_on(self, start, head, next)?;
        if is_admitted && line == writer.tree.live() && !seen.as_ref().is_some_and(|it| it.is_of(ours)) {
            self.request()?;
            if self.tree.pointer != seen {
                return Err(Fault::Stopped);
            }
            self.point(match self.has(Bug::UpgradeSettlesForks) {
                true => self.tree.chosen(line.clone(), ours.world, (ours.generation, ours.cluster)),
                false => Pointer::passed_on(seen.as_ref(), ours),
            });
        }
        Ok(line)
    }

    fn ship(&mut self, nth: usize) -> Result<(), Fault> {
        let (archive, Cluster { lineage, course, logged, shipped, is_an_heir }) =
            (self.random.usize(..2), self.clusters[nth].clone());
        let from = if self.is_rough && self.random.u8(..5) == 0 {
            shipped[archive]
        } else {
            shipped[archive].max(logged)
        };
        let through = (from + self.random.usize(1..4)).min(course.len() - 1);
        let mut next = course[from + 1..=through].to_vec();
        if next.is_empty() {
            self.clusters[nth].logged = through;
            return Ok(());
        }
        let (is_a_copy, live_before) = (self.is_a_copy(&lineage), self.tree.live());
        let line = self.place(&lineage, course[from], &next)?;
        self.story.push(format!(
            "{} writes after {} through {} in {}",
            name_of(&lineage),
            course[from].tick,
            course[through].tick,
            line.tip()
        ));
        self.random.shuffle(&mut next);
        for Point { tick, link } in next {
            self.request()?;
            let name = (line.holder_of(tick), tick);
            let is_new = !self.files.contains_key(&name);
            require(*self.files.entry(name).or_insert(link) == link, "no two courses share a file name")?;
            require(
                !(is_new && is_a_copy && live_before.holder_of(tick) == name.0),
                "a known copy adds nothing to the live line",
            )?;
        }
        let stored = self.read(&line);
        let is_lost = |it: &Point| self.lost.contains(&(line.holder_of(it.tick), it.tick));
        let own = stored.iter().filter(|it| it.tick <= course[through].tick);
        require(own.clone().all(|it| course.contains(it)), "a line holds one course")?;
        // It may have gone on from its last file in the branch of another, who died with half of an upload stored.
        let is_anothers_half = |it: &Point| it.tick < course[from].tick && self.is_reserved(&line, it);
        let is_whole =
            course[..=through].iter().all(|it| is_lost(it) || stored.contains(it) || is_anothers_half(it));
        require(is_whole || !line.has(BranchId::ROOT), "a line holds all that its course has stored")?;
        if is_an_heir {
            self.heirs.push(course[..=through].to_vec());
        }
        let cluster = &mut self.clusters[nth];
        cluster.shipped[archive] = through;
        // It may die before its log hears of it.
        if !self.is_rough || self.random.u8(..4) > 0 {
            cluster.logged = cluster.logged.max(through);
        }
        Ok(())
    }

    fn point(&mut self, pointer: Pointer) {
        self.pointers.push(self.tree.pointer.insert(pointer).clone());
    }

    fn pointer(&self) -> &Pointer {
        self.tree.pointer.as_ref().expect("it is claimed from the start")
    }

    /// Whether it knows that it is not the one that has the store.
    fn is_a_copy(&self, lineage: &Lineage) -> bool {
        let chosen = &self.chosen_cluster;
        let is_passed_over = lineage.generation <= chosen.generation && lineage.cluster != chosen.cluster;
        !self.pointer().is_of(lineage)
            && lineage.cluster != chosen.cluster
            && (lineage.may_be_a_trial() || is_passed_over)
    }

    fn add(&mut self, cluster: Cluster) {
        if self.clusters.len() == MOST_CLUSTERS {
            let gone = self.any_cluster();
            self.clusters.remove(gone);
        }
        self.clusters.push(cluster);
    }

    /// The next generation, whose opening follows that course.
    fn successor(
        &mut self,
        generation: u32,
        mut course: Vec<Point>,
        logged: usize,
        is_a_trial: bool,
    ) -> Cluster {
        let first = if is_a_trial { StartId::of_a_trial } else { StartId }(self.random.u64(..));
        course.push(self.next_point(course[course.len() - 1]));
        Cluster {
            lineage: Lineage::of_generation(WorldId(1), generation + 1, first),
            course,
            logged,
            shipped: [logged; 2],
            is_an_heir: false,
        }
    }

    fn claim(&mut self, nth: usize) -> Result<(), Fault> {
        let Cluster { lineage, course, logged, .. } = self.clusters[nth].clone();
        if lineage.generation < self.pointer().generation || logged + 1 == course.len() {
            return Ok(());
        }
        // Its archives get on first, so that it has a branch if it needs one.
        self.is_rough = false;
        while self.clusters[nth].logged + 1 < course.len() {
            self.ship(nth)?;
        }
        let mut tree = self.tree.clone();
        let mut writer =
            Writer { is_admitted: self.pointer().admits(&lineage), tree: &mut tree, ours: &lineage };
        let head = course[course.len() - 1];
        let start = writer.find(self, head, None)?;
        let line = writer.go_on(self, start, head, &[])?;
        self.point(self.tree.chosen(line, lineage.world, (lineage.generation, lineage.cluster)));
        self.story.push(format!("{} is claimed at {}", name_of(&lineage), head.tick));
        self.chosen_cluster = lineage;
        self.clusters.iter_mut().enumerate().for_each(|(other, it)| it.is_an_heir = other == nth);
        (self.chosen, self.heirs, self.is_rough) = (course, Vec::new(), true);
        require(
            self.read_live().is_some_and(|it| it.contains(&head)),
            "a claim leaves no question, and its course is live",
        )
    }

    fn prune(&mut self) -> Result<(), Fault> {
        let live = self.tree.live();
        let points =
            if self.has(Bug::PrunesBesideAnOpenQuestion) { Some(self.read(&live)) } else { self.read_live() };
        let Some(points) = points.filter(|it| it.len() > 2) else { return Ok(()) };
        let cut = points[self.random.usize(1..points.len() - 1)].tick;
        self.lost
            .extend(points.iter().filter(|it| it.tick < cut).map(|it| (live.holder_of(it.tick), it.tick)));
        let is_kept = |course: &Vec<Point>| {
            course.iter().all(|it| it.tick >= cut || points.contains(it) || self.is_reserved(&live, it))
        };
        require(self.heirs.iter().all(is_kept), "no prune cuts past a fork that is in question")
    }

    fn step(&mut self) -> Result<(), Fault> {
        let nth = self.any_cluster();
        let Cluster { mut lineage, course, logged, is_an_heir, .. } = self.clusters[nth].clone();
        match self.random.u8(..24) {
            0..8 => self.play(nth),
            8..17 => self.ship(nth)?,
            // A copy that is known for one, or a snapshot of whole machines.
            17 | 18 => {
                let is_known = self.random.bool();
                lineage.add(Boot::new(self.random.u64(..), is_known.then_some(lineage.cluster)));
                self.add(Cluster {
                    lineage,
                    course,
                    logged,
                    shipped: [logged; 2],
                    is_an_heir: is_an_heir && !is_known,
                });
            }
            // An upgrade or a switch, or an upgrade of copied folders.
            19 => {
                let is_a_trial = self.is_a_copy(&lineage) || self.random.u8(..4) == 0;
                let heir = self.successor(lineage.generation, course, logged, is_a_trial);
                if is_a_trial { self.add(heir) } else { self.clusters[nth] = Cluster { is_an_heir, ..heir } }
            }
            // A restore, which is a trial until it is claimed.
            20 => {
                let Some(read) = self.read_live() else { return Ok(()) };
                let whole = self
                    .clusters
                    .iter()
                    .map(|it| &it.course)
                    .chain(&self.heirs)
                    .find(|it| it.starts_with(&read));
                if whole.is_some() {
                    let heir = self.successor(self.pointer().generation, read.clone(), read.len() - 1, true);
                    self.add(heir);
                }
            }
            21 => self.claim(nth)?,
            22 => self.prune()?,
            _ => {
                if let Some(branch) =
                    self.random.choice(&mut self.tree.branches).filter(|it| it.standing == Standing::Copy)
                {
                    *branch = Branch { line: branch.line.clone(), ..Branch::unreadable(branch.line.tip()) };
                }
            }
        }
        Ok(())
    }

    /// A reader who names no branch gets the chosen course, and never just one of two that have gone on from it.
    fn check_reading(&self) -> Result<(), Fault> {
        let Some(read) = self.read_live() else { return Ok(()) };
        let agrees = |course: &Vec<Point>| {
            let end = course[course.len() - 1];
            read.iter().all(|it| it.tick > end.tick || course.contains(it)) && read.contains(&end)
        };
        require(agrees(&self.chosen), "the chosen course stays live")?;
        require(self.heirs.iter().all(agrees), "no reader is given one of two courses unasked")
    }

    fn run(&mut self) -> Result<(), String> {
        for _ in 0..STEPS {
            broken(self.step())?;
            broken(self.check_reading())?;
        }
        self.is_rough = false;
        for nth in 0..self.clusters.len() {
            while self.clusters[nth].logged + 1 < self.clusters[nth].course.len() {
                self.ship(nth).map_err(|fault| format!("any archive may always write: {fault:?}"))?;
            }
        }
        broken(self.check_reading())
    }
}

impl Store for World {
    type Error = Fault;

    fn holds(&mut self, line: &Line, head: Point) -> Result<Holding, Fault> {
        match self.request() {
            Err(Fault::Stopped) if self.has(Bug::TakesABadReadForAnotherCourse) => {
                return Ok(Holding::Another);
            }
            asked => asked?,
        }
        Ok(match self.files.get(&(line.holder_of(head.tick), head.tick)) {
            None if head.tick == Tick::OPENING => Holding::That,
            None => Holding::Nothing,
            Some(&link) if link == head.link => Holding::That,
            Some(_) => Holding::Another,
        })
    }

    fn take(&mut self, line: &Line, from: Point, next: &[Point], may_add: bool) -> Result<usize, Fault> {
        self.request()?;
        let there =
            next.iter().take_while(|it| self.files.get(&(line.tip(), it.tick)) == Some(&it.link)).count();
        if there > 0 || !may_add {
            return Ok(there);
        } else if self.has(Bug::ReservesNothing) {
            let later = self.files.range((line.tip(), from.tick.next())..=(line.tip(), Tick(u64::MAX)));
            return Ok(if later.count() == 0 { next.len() } else { 0 });
        }
        // They are all asked for at once.
        let mut places =
            Vec::from_iter([from].iter().chain(next).copied().zip(next.iter().copied()).enumerate());
        self.random.shuffle(&mut places);
        let mut taken = next.len();
        for (nth, (before, point)) in places {
            self.request()?;
            if *self.manifests.entry((line.tip(), before.tick, before.link.0)).or_insert(point) != point {
                taken = taken.min(nth);
            }
        }
        Ok(taken)
    }

    fn open(&mut self, branch: Branch) -> Result<Branch, Fault> {
        self.request()?;
        if self.tree.branch(branch.line.tip()).is_none() {
            let has_one_course = self.clusters.len() == 1
                && self.heirs.iter().all(|it| self.clusters[0].course.starts_with(it));
            require(
                !(has_one_course && self.tree.branches.is_empty()),
                "a world that has never been copied has no branch",
            )?;
            self.story.push(format!(
                "{} is opened after {}: {:?}",
                branch.line.tip(),
                branch.after,
                branch.standing
            ));
            self.tree.branches.push(branch.clone());
        }
        Ok(self.tree.branch(branch.line.tip()).expect("it is there now").clone())
    }
}

fn first_failure(run: fn(&mut World) -> Result<(), String>, bug: Option<Bug>) -> Option<(u64, String)> {
    (0..SEEDS).find_map(|seed| {
        let mut world = World::new(seed, bug);
        let why = run(&mut world).err()?;
        if bug.is_none() {
            println!("{}", world.story.join("\n"));
        }
        Some((seed, why))
    })
}

#[test]
fn no_sequence_of_copies_restores_upgrades_claims_and_faults_mixes_two_courses_or_picks_one_unasked() {
    assert_eq!(first_failure(World::run, None), None);
}

fn assert_finds(run: fn(&mut World) -> Result<(), String>, bugs: &[Bug]) {
    for &bug in bugs {
        let found = first_failure(run, Some(bug));
        println!("{bug:?}: {found:?}");
        assert!(found.is_some(), "{bug:?} goes unseen");
    }
}

#[test]
fn the_search_finds_every_planted_bug() {
    assert_finds(
        World::run,
        &[
            Bug::ReservesNothing,
            Bug::AdmitsCopies,
            Bug::TakesABadReadForAnotherCourse,
            Bug::ReadsWithoutAsking,
            Bug::UpgradeSettlesForks,
            Bug::PrunesBesideAnOpenQuestion,
        ],
    );
}
