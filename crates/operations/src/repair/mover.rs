//! Which parts come to this machine, and when. It does no I/O. The rule for a replica is `quayside_cluster::repair`.

use std::collections::BTreeMap;
use std::time::Duration;

use quayside_cluster::Address;
use quayside_cluster::protocol::address::{Group, MachineId};
use quayside_cluster::repair::{Health, Reports, Step, Watch, turn_of};
use quayside_host::Config;
use quayside_host::config::{Post, Sharing, Spare, StorePlace, address, teams};
use quayside_server::whereabouts::Answers;

const USUAL_REPAIR_AFTER_S: u16 = 60;

#[derive(Default)]
pub struct Mover {
    watches: BTreeMap<Address, (Post, Watch)>,
}

/// What one look calls for, beside the posts that it has changed.
#[derive(Debug, Default, PartialEq)]
pub struct Wishes {
    /// The replicas that their groups should be asked to excuse.
    pub excuses: Vec<Address>,
    /// Whether this machine's pending replicas may start. Each tells of all their moves, which shuts the old ones out.
    pub may_start: bool,
}

impl Mover {
    /// Lets this machine's pending replicas in, and gives it the parts whose time has come, if it is a spare.
    pub fn look(
        &mut self,
        now: Duration,
        config: &mut Config,
        machine: MachineId,
        answers: &Answers,
    ) -> Wishes {
        self.watches.retain(|part, (post, _)| config.parts.get(part) == Some(post));
        let mut wishes = self.finish(now, config, machine, answers);
        let Some(me) = config.spares.iter().find(|spare| spare.machine == machine).cloned() else {
            return wishes;
        };
        let repair_after = config.repair_after_s.map_or(USUAL_REPAIR_AFTER_S, u16::from);
        for part in teams(config.layout).concat() {
            let Some(place) = place_in_line(config, part, &me, answers) else { continue };
            let turn = turn_of(place, Duration::from_secs(repair_after.into()));
            let step = match part {
                Address::Log(group, replica) => {
                    self.watch(config, part).look(now, &reports(config, group, answers), replica, turn)
                }
                _ if self.watch(config, part).is_due(now, is_lost(config, part, answers), turn) => Step::Take,
                _ => Step::Wait,
            };
            wishes.excuses.extend((step != Step::Wait && matches!(part, Address::Log(..))).then_some(part));
            if step == Step::Take && (wishes.may_start || !matches!(part, Address::Log(..))) {
                take(config, part, &me, answers);
            }
        }
        wishes
    }

    /// For moves to this machine that have been decided.
    fn finish(
        &mut self,
        now: Duration,
        config: &mut Config,
        machine: MachineId,
        answers: &Answers,
    ) -> Wishes {
        let (mut begun, mut steps) = (Vec::new(), Vec::new());
        for part in Vec::from_iter(pending_on(config, machine)) {
            let Address::Log(group, replica) = part else { continue };
            let knows = |other: &Address| {
                answers.get(other).is_some_and(|it| it.moves.posts.get(&part) == Some(&config.parts[&part]))
            };
            let others = config.layout.replicas_of(group).filter(|&other| other != part);
            // Only those count who have synced the move, and so refuse the old process.
            let informed = Answers::from_iter(others.filter(knows).map(|it| (it, answers[&it].clone())));
            if reports(config, group, &informed).is_vacant(replica) {
                config.parts.entry(part).and_modify(|post| post.is_pending = false);
            } else if informed.is_empty() {
                let reports = reports(config, group, answers);
                steps.push((part, self.watch(config, part).look_as_ordered(now, &reports, replica)));
            } else {
                begun.push(part);
            }
        }
        let can_all_be_made = steps.iter().all(|it| it.1 != Step::Wait);
        begun.extend(steps.iter().map(|it| it.0).filter(|_| can_all_be_made));
        Wishes { excuses: begun, may_start: steps.iter().all(|it| it.1 == Step::Take) }
    }

    fn watch(&mut self, config: &Config, part: Address) -> &mut Watch {
        &mut self.watches.entry(part).or_insert_with(|| (config.parts[&part].clone(), Watch::default())).1
    }
}

pub fn pending_on(config: &Config, machine: MachineId) -> impl Iterator<Item = Address> {
    config.parts_on(machine).filter(|part| config.parts[part].is_pending)
}

fn reports(config: &Config, group: Group, answers: &Answers) -> Reports {
    Reports(config.layout.replicas_of(group).map(|it| Some(answers.get(&it)?.report.clone())).collect())
}

/// A replica brings the directors and archives of its machine that are silent, or whose disks are stuck.
fn take(config: &mut Config, part: Address, me: &Spare, answers: &Answers) {
    let from = config.parts[&part].machine;
    if config.move_to(part, me).is_err() || !matches!(part, Address::Log(..)) {
        return;
    }
    for other in config.layout.directors().chain(config.layout.archives()) {
        let is_bad = answers.get(&other).is_none_or(|it| it.report.is_stuck);
        // One that cannot be here is left for the operator, to whom `status` names it.
        if config.parts[&other].machine == from && is_bad && !may_strand_history(config, other, answers) {
            let _ = config.move_to(other, me);
        }
    }
}

/// Among the spares that may take it: first those in its own zone, and then as the file lists them. A replica that is only
/// slow never goes back to a host that it has left, or it might go to and fro for ever.
fn place_in_line(config: &Config, part: Address, me: &Spare, answers: &Answers) -> Option<u32> {
    let post = &config.parts[&part];
    let is_only_slow = matches!(part, Address::Log(group, replica) if reports(config, group, answers).health(replica) == Health::Slow);
    let has_left = |spare: &Spare| {
        post.replaces.iter().any(|it| address::split(it).is_some_and(|it| it.0 == spare.host))
    };
    let mut line = config.spares_for(part);
    line.retain(|spare| !(is_only_slow && has_left(spare)));
    line.sort_by_key(|spare| spare.zone != post.zone);
    line.iter().position(|&spare| spare == me).map(|place| place as u32)
}

/// Whether a director or an archive is dead, by the word of most control replicas, and can be done without.
fn is_lost(config: &Config, part: Address, answers: &Answers) -> bool {
    let layout = config.layout;
    let witnesses =
        || layout.replicas_of(Group::Control).filter_map(|it| answers.get(&it)).filter(|it| it.is_ready);
    let is_silent = |part: Address| {
        2 * witnesses().filter(|it| it.silent.contains(&part.to_string())).count() > layout.replicas.into()
    };
    // An outbox may be on no more than a majority of the archives' machines.
    let most_are_silent =
        || 2 * layout.archives().filter(|&it| !is_silent(it)).count() < layout.archives.into();
    let is_needed = || {
        matches!(part, Address::Archive(_))
            && (most_are_silent() || may_strand_history(config, part, answers))
    };
    is_silent(part) && !answers.contains_key(&part) && !is_needed()
}

/// Whether it is an archive whose machine may have history that no running archive has. A moved archive never offers it again.
fn may_strand_history(config: &Config, part: Address, answers: &Answers) -> bool {
    let Address::Archive(id) = part else { return false };
    let is_shared = StorePlace::of(config).is_ok_and(|it| Sharing::of(config, &it) == Sharing::Shared);
    let mut running = config.layout.archives().filter_map(|it| answers.get(&it));
    !is_shared && !running.any(|it| it.covers.contains(&id))
}
