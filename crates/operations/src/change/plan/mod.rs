//! How the cluster that runs differs from the one that is wanted, and whether it can be changed so.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use quayside_cluster::protocol::address::{Group, MachineId, ReplicaId};
use quayside_cluster::{Address, Layout};
use quayside_host::config::{Moves, Sharing, StorePlace};
use quayside_host::process::at_once;
use quayside_host::{Config, Misuse, keys, misuse};
use quayside_server::operator::has_a_stand_in;

use super::orders::{Build, Description};
use super::programs::sha256;

pub struct Plan {
    /// With each part as its own machine has it.
    pub old: Config,
    pub new: Config,
    /// The supervisor that has each of the old parts.
    pub homes: BTreeMap<Address, MachineId>,
    /// What differs, in words.
    pub differences: Vec<String>,
    /// Whether that takes a new generation.
    pub switches: bool,
    /// If not: the parts that stay, and must start again to see their new settings.
    pub restarts: Vec<Address>,
}

impl Plan {
    pub fn new(
        found: &BTreeMap<MachineId, Description>,
        new: Config,
        build: &Build,
        new_authority: bool,
    ) -> Result<Plan, Misuse> {
        let files = files_of(found, &new)?;
        let (old, homes) = running(found, &files)?;
        let mut differences = layout_differences(old.layout, new.layout);
        let others = found.values().map(|it| &it.build).filter(|it| it.sha256 != build.sha256);
        let others = BTreeSet::from_iter(others.map(describe));
        differences.extend(others.iter().map(|other| format!("program {other} to {}", describe(build))));
        differences.extend(new_authority.then(|| "a new authority".into()));
        // A part takes up a new key only when it starts, and the others shut its old one out at once.
        let authority = sha256(&new.keys_folder().join(keys::AUTHORITY));
        let has_old_keys = |it: &Description| authority.as_ref().is_ok_and(|ours| *ours != it.authority);
        differences.extend(found.values().any(has_old_keys).then(|| "replaced keys".into()));
        let ticket_key = keys::public_ticket_key(&new).ok();
        let has_another = |it: &Description| it.ticket_key.is_some() && it.ticket_key != ticket_key;
        differences.extend(found.values().any(has_another).then(|| "another tickets.pub".into()));
        let stay = Vec::from_iter(
            old.parts.iter().filter_map(|(&part, was)| Some((part, was, new.parts.get(&part)?))),
        );
        let moved =
            Vec::from_iter(stay.iter().filter(|(_, was, is)| was.machine != is.machine).map(|it| it.0));
        let switches = !differences.is_empty()
            || stay.iter().any(|(part, was, is)| {
                part.has_disk() && (was.machine, was.host()) != (is.machine, is.host())
            });

        // Machines need not agree: one that was added or repaired has the file as it was on that day.
        let has_other_settings = |part: &Address| differ_for_all(&files[&homes[part]], &new);
        let altered = Vec::from_iter(
            stay.iter().filter(|(part, was, is)| was != is && !moved.contains(part)).map(|it| it.0),
        );
        let only_in = |one: &Config, other: &Config| {
            one.parts.keys().copied().filter(|it| !other.parts.contains_key(it)).collect()
        };
        for (deed, parts) in [
            ("add", &only_in(&new, &old)),
            ("remove", &only_in(&old, &new)),
            ("move", &moved),
            ("alter", &altered),
        ] {
            differences.extend((!parts.is_empty()).then(|| format!("{deed} {}", list(parts))));
        }
        let unlike = Vec::from_iter(old.parts.keys().copied().filter(has_other_settings));
        differences.extend((!unlike.is_empty()).then(|| match unlike.len() == old.parts.len() {
            true => "new settings for all parts".into(),
            false => format!("new settings for {}", list(&unlike)),
        }));
        let is_outdated = |part: &Address| found[&homes[part]].outdated.contains(&part.to_string());
        let in_place = || stay.iter().map(|it| it.0).filter(|it| !moved.contains(it));
        let differs = |part: &Address| has_other_settings(part) || altered.contains(part);
        let left_over = Vec::from_iter(in_place().filter(|it| is_outdated(it) && !differs(it)));
        differences.extend(
            (!left_over.is_empty()).then(|| format!("an earlier change's settings for {}", list(&left_over))),
        );
        let restarts = in_place().filter(|it| differs(it) || is_outdated(it)).collect();
        if differences.is_empty() {
            let behind = files.iter().filter(|(_, file)| !says_the_same(file, &new));
            differences.extend(behind.map(|(machine, _)| format!("the file of machine {}", machine.0)));
        }
        if let Some(Config { store, .. }) = files.values().find(|it| it.store != new.store) {
            return Err(misuse!("`change` moves no history, so leave `store` as {store:?}"));
        }
        let mut plan = Plan { old, new, homes, differences, switches, restarts };
        let alone = plan.restarts_in_turn().filter(|(part, config)| !has_a_stand_in(config, *part));
        let alone = Vec::from_iter(alone.map(|(part, _)| part));
        if !(plan.switches || alone.is_empty()) {
            plan.switches = true;
            plan.differences.push(format!("restart {} with no other part to take over", list(&alone)));
        }
        plan.cover_departures();
        plan.cover_new_addresses();
        plan.check().map(|()| plan)
    }

    /// A part that is moved or removed ends when its machine gets the new file, before any new one is ready. So without a
    /// switch, those that stay where they are must be able to carry the show.
    fn cover_departures(&mut self) {
        let (stay, leave) = self.those_that_stay_and_leave();
        if !(self.switches || self.can_carry_the_show(&stay) || leave.is_empty()) {
            self.switches = true;
            self.differences.push(format!("end {} with no other part to take over", list(&leave)));
        }
    }

    /// A part that starts knows only the new file, so it finds no other that has yet to take up its new `inner`. Among
    /// parts of one kind that does no harm, as each has its turn only while the others can do without it.
    fn cover_new_addresses(&mut self) {
        let has_another = |part: &Address| self.old.parts[part].inner != self.new.parts[part].inner;
        let readdressed = Vec::from_iter(self.restarts.iter().copied().filter(has_another));
        let kind = |part: Address| {
            (discriminant(&part), if let Address::Log(group, _) = part { Some(group) } else { None })
        };
        let mut starting = self.restarts.iter().copied().chain(self.newcomers());
        let is_needed = starting.any(|part| readdressed.iter().any(|&it| kind(it) != kind(part)));
        drop(starting);
        if is_needed && !self.switches {
            self.switches = true;
            self.differences
                .push(format!("start other parts that must find {} at new addresses", list(&readdressed)));
        }
    }

    fn those_that_stay_and_leave(&self) -> (Vec<Address>, Vec<Address>) {
        let stays = |part: &Address| {
            self.new.parts.get(part).is_some_and(|is| is.machine == self.old.parts[part].machine)
        };
        self.old.parts.keys().copied().partition(stays)
    }

    fn can_carry_the_show(&self, parts: &[Address]) -> bool {
        self.needs_met(parts).into_iter().all(|is_met| is_met)
    }

    /// For each thing that a show needs, whether these parts have it.
    fn needs_met(&self, parts: &[Address]) -> [bool; 4] {
        let steppers = parts.iter().filter(|it| matches!(it, Address::Sim(_) | Address::Archive(_)));
        [
            parts.iter().any(|it| matches!(it, Address::Gate(_))),
            parts.iter().any(|it| matches!(it, Address::Sim(_))),
            parts.iter().any(|it| matches!(it, Address::Director(_))),
            BTreeSet::from_iter(steppers.map(|it| self.old.parts[it].machine)).len() > 1,
        ]
    }

    /// The file does not say which parts are drained or down. It is no fault to end parts of a kind of which none works anyway.
    pub fn check_others_take_over(&self, works: impl Fn(Address) -> bool + Sync) -> Result<(), Misuse> {
        let (mut stay, leave) = self.those_that_stay_and_leave();
        if self.switches || leave.is_empty() {
            return Ok(());
        }
        let working = at_once(self.old.parts.keys(), |&part| works(part).then_some(part));
        let working = Vec::from_iter(working.into_iter().flatten());
        let idle = Vec::from_iter(stay.extract_if(.., |it| !working.contains(it)));
        match self.needs_met(&working).into_iter().zip(self.needs_met(&stay)).any(|(was, is)| was && !is) {
            true => Err(misuse!(
                "too few other parts are ready to take over from {}; restart {} first, and see `quayside status`",
                list(&leave),
                list(&idle)
            )),
            false => Ok(()),
        }
    }

    /// The old archives whose machines will have none.
    pub fn archives_that_leave(&self) -> Vec<Address> {
        let homes = BTreeSet::from_iter(self.new.layout.archives().map(|it| self.home_of(it)));
        self.old.layout.archives().filter(|it| !homes.contains(&self.homes[it])).collect()
    }

    /// `known` is what the running replicas say. Until they start again, they refuse any other part that takes a moved one's name.
    pub fn forget_moves(&mut self, known: &Moves) {
        let is_anothers = |part: &Address| {
            let moved = &known.posts[part];
            self.new
                .parts
                .get(part)
                .is_some_and(|post| (&post.inner, &post.replaces) != (&moved.inner, &moved.replaces))
        };
        let renamed = Vec::from_iter(known.posts.keys().copied().filter(is_anothers));
        if !(self.switches || renamed.is_empty()) {
            self.switches = true;
            self.differences.push(format!("forget where {} was once moved to", list(&renamed)));
        }
    }

    /// Comes last. After a switch every disk is where the new file says, so no move that a machine remembers may count.
    pub fn mark_generation(&mut self) {
        if self.switches {
            self.new.epoch = self.new.epoch.next();
        }
    }

    /// The parts that start when their machines get the new file. They must be ready before any other is restarted.
    pub fn newcomers(&self) -> impl Iterator<Item = Address> {
        let is_new = |part: &Address| {
            self.old.parts.get(part).is_none_or(|was| was.machine != self.new.parts[part].machine)
        };
        self.new.parts.keys().copied().filter(is_new)
    }

    /// Each with the cluster as it is at its turn: those that have yet to start again are at their old addresses.
    pub fn restarts_in_turn(&self) -> impl Iterator<Item = (Address, Config)> {
        self.restarts.iter().enumerate().map(|(turn, &part)| {
            let mut config = self.new.clone();
            config.parts.extend(self.restarts[turn..].iter().map(|it| (*it, self.old.parts[it].clone())));
            (part, config)
        })
    }

    fn check(&self) -> Result<(), Misuse> {
        let Plan { old, new, .. } = self;
        new.check_ports_differ()?;
        let homes = BTreeSet::from_iter(old.layout.archives().map(|it| self.homes[&it])).len();
        let left = BTreeSet::from_iter(self.archives_that_leave().iter().map(|it| self.homes[it])).len();
        let has_a_node = |it: &Config| it.parts.keys().any(|part| matches!(part, Address::Sim(_)));
        if Sharing::of(old, &StorePlace::of(old)?) != Sharing::Shared && 2 * left >= homes {
            Err(misuse!(
                "the history is only on the archives' machines, so most of those must keep an archive; move one of three at a time"
            ))
        } else if has_a_node(old) && !has_a_node(new) {
            Err(misuse!("no sim node would be left, so the show would stop; keep one"))
        } else if old.gates().all(|(_, was)| new.gates().all(|(_, is)| was != is)) {
            Err(misuse!(
                "no gate would keep its `public` address, so no player would find the way back; keep one"
            ))
        } else if old
            .supervisors
            .iter()
            .any(|(machine, was)| new.supervisors.get(machine).is_some_and(|is| is != was))
        {
            Err(misuse!(
                "a supervisor's address cannot be changed by way of itself; copy that machine its bundle, and restart it"
            ))
        } else {
            Ok(())
        }
    }

    /// The supervisor that is to have a new part.
    pub fn home_of(&self, part: Address) -> MachineId {
        supervisor_of(&self.new, self.new.parts[&part].machine)
    }

    pub fn voters(&self) -> BTreeSet<MachineId> {
        self.old.layout.replicas_of(Group::Control).map(|it| self.homes[&it]).collect()
    }

    /// Those without which the change is given up. Any other may die once it has passed its check, and catches up later.
    pub fn needed(&self) -> BTreeSet<MachineId> {
        let old = self.homes.iter().map(|(&part, &home)| (part, home));
        let all = old.chain(self.new.parts.keys().map(|&part| (part, self.home_of(part))));
        all.filter(|(part, _)| self.switches && part.has_disk()).map(|it| it.1).chain(self.voters()).collect()
    }
}

/// Whether two files differ in what every part reads: whatever they have, or may come to have, besides where things are.
pub fn differ_for_all(old: &Config, new: &Config) -> bool {
    let Config { path, home, layout, keys, parts, supervisors, hosts, machine_cores, .. } = new.clone();
    Config { path, home, layout, keys, parts, supervisors, hosts, machine_cores, ..old.clone() } != *new
}

/// Whether a machine's file is the `wanted` one. It has its own `keys`, reads only its own line of `[supervisors]`, and
/// hears of moved parts from the others.
pub fn says_the_same(file: &Config, wanted: &Config) -> bool {
    let posts = |one: &Config, other: &Config| {
        let mut one = one.clone();
        one.follow(&other.moves());
        one.parts
    };
    file.layout == wanted.layout
        && !differ_for_all(file, wanted)
        && posts(file, wanted) == posts(wanted, file)
}

pub fn supervisor_of(config: &Config, machine: MachineId) -> MachineId {
    config.supervisors.keys().next().copied().filter(|_| config.is_on_one_computer()).unwrap_or(machine)
}

/// The file by which the cluster runs, if its machine has answered.
pub fn file_in_force<'a>(mut found: impl Iterator<Item = &'a Description>) -> Option<Config> {
    let first = Address::Log(Group::Control, ReplicaId(0)).to_string();
    toml::from_str(&found.find(|it| it.running.contains(&first))?.config).ok()
}

fn files_of(
    found: &BTreeMap<MachineId, Description>,
    new: &Config,
) -> Result<BTreeMap<MachineId, Config>, Misuse> {
    let read = |(&machine, description): (&MachineId, &Description)| match toml::from_str(&description.config)
    {
        Ok(file) => Ok((machine, Config { path: new.path.clone(), ..file })),
        Err(error) => Err(misuse!("this program cannot read the file of machine {}: {error}", machine.0)),
    };
    found.iter().map(read).collect()
}

/// A machine that was started from the new file has no part in the running cluster, if that has another layout.
fn running(
    found: &BTreeMap<MachineId, Description>,
    files: &BTreeMap<MachineId, Config>,
) -> Result<(Config, BTreeMap<Address, MachineId>), Misuse> {
    let lacks = |part| {
        misuse!(
            "no supervisor that answers has {part}; each machine must be started by `run --machine`, and be in [supervisors]"
        )
    };
    let first = Address::Log(Group::Control, ReplicaId(0));
    let (&machine, _) =
        found.iter().find(|(_, it)| it.running.contains(&first.to_string())).ok_or_else(|| lacks(first))?;
    let (mut old, mut homes) =
        (Config { parts: BTreeMap::new(), ..files[&machine].clone() }, BTreeMap::new());
    for (&machine, description) in found {
        let Config { parts, layout, .. } = files[&machine].clone();
        let is_running =
            |part: &Address| layout == old.layout && description.running.contains(&part.to_string());
        for (part, post) in Vec::from_iter(parts.into_iter().filter(|(part, _)| is_running(part))) {
            if let Some(MachineId(other)) = homes.insert(part, machine) {
                return Err(misuse!(
                    "machines {other} and {} both run {part}; start the newcomer with no part",
                    machine.0
                ));
            }
            old.parts.insert(part, post);
        }
    }
    let missing = quayside_host::config::teams(old.layout)
        .concat()
        .into_iter()
        .find(|it| it.has_disk() && !homes.contains_key(it));
    missing.map_or(Ok((old, homes)), |part| Err(lacks(part)))
}

fn layout_differences(old: Layout, new: Layout) -> Vec<String> {
    let counts = |Layout { shards, replicas, directors, archives }| [shards, replicas, directors, archives];
    let pairs = counts(old).into_iter().zip(counts(new)).zip(["shards", "replicas", "directors", "archives"]);
    pairs
        .filter(|((was, is), _)| was != is)
        .map(|((was, is), what)| format!("{what} from {was} to {is}"))
        .collect()
}

fn describe(Build { commit, sha256, rules, .. }: &Build) -> String {
    format!("{commit} (rules {rules}, SHA-256 {sha256:.12})")
}

fn list(parts: &[Address]) -> String {
    let names = Vec::from_iter(parts.iter().take(6).map(Address::to_string)).join(" ");
    if parts.len() > 6 { format!("{names} and {} more", parts.len() - 6) } else { names }
}
