//! Takeovers, repairs, changes, upgrades and restores in any order, as far as files and moves go. `SEEDS=N` tries more.
//!
//! Each machine has a file, remembers moves, and has some disks. After every step all machines that run must agree that each
//! part is where its disk is, no zone may be fatal, and players must still know two gates.

use std::collections::{BTreeMap, BTreeSet};

use fastrand::Rng;
use quayside_cluster::Address;
use quayside_cluster::protocol::address::MachineId;

use super::layout_properties::{assert_no_zone_is_fatal, for_each_seed, uneven};
use super::sizing_tests::laid_out;
use super::*;

struct Machine {
    file: Config,
    /// Its own `moves.json`, and the one in its replicas' folders.
    remembered: [Moves; 2],
    is_on: bool,
}

impl Machine {
    fn with(file: &Config) -> Machine {
        Machine { file: file.clone(), remembered: Default::default(), is_on: true }
    }

    fn view(&self) -> Config {
        let mut view = self.file.clone();
        view.follow_the_latest(self.remembered.iter());
        view
    }
}

struct Site {
    operators: Config,
    backups: Vec<Config>,
    /// Where the parts really are.
    truth: Config,
    machines: BTreeMap<MachineId, Machine>,
    /// The gates that the login service names.
    listed: BTreeSet<String>,
}

impl Site {
    fn open(rng: &mut Rng) -> Site {
        let hosts = uneven(rng, 3, 5);
        let mut file = laid_out(Demand { replicas: Some(3), ..Demand::new(rng.u32(100..2000)) }, &hosts);
        for zone in 0..3 {
            let machine = MachineId(hosts.len() as u16 + zone);
            let host = format!("h{}", machine.0);
            file.supervisors.insert(machine, address::join(&host, 7399));
            file.spares.push(Spare { machine, zone: Some(format!("zone{zone}")), host, first_port: 7400 });
        }
        let machines =
            file.machines_and_idle_ones().into_iter().map(|it| (it, Machine::with(&file))).collect();
        let (operators, backups, listed) = (file.clone(), vec![file.clone()], BTreeSet::new());
        let mut site = Site { operators, backups, truth: file, machines, listed };
        site.list_the_gates();
        site
    }

    fn list_the_gates(&mut self) {
        self.listed = self.truth.gates().map(|(_, public)| public.into()).collect();
    }

    /// Every part hears of the moves that the replicas know.
    fn spread_the_news(&mut self) {
        for number in self.truth.machines() {
            self.machines.get_mut(&number).unwrap().remembered[0].merge(self.truth.moves());
        }
    }

    fn move_parts(&mut self, parts: Vec<Address>, to: &Spare) {
        for part in parts {
            let from = self.truth.parts[&part].machine;
            if self.truth.move_to(part, to).is_ok() {
                self.truth.parts.get_mut(&part).unwrap().is_pending = false;
                // It comes back, and hears of it.
                self.machines.get_mut(&from).unwrap().remembered[0].merge(self.truth.moves());
            }
        }
    }

    fn take_over(&mut self, rng: &mut Rng) {
        let part = rng.choice(teams(self.truth.layout).concat()).unwrap();
        // The machine is dead, or only that part's disk is bad.
        let (machine, is_dead) = (self.truth.parts[&part].machine, rng.bool());
        let parts =
            self.truth.parts_on(machine).filter(|&it| it == part || is_dead && Role::of(it) == Role::Log);
        if let Some(spare) = rng.choice(self.truth.spares_for(part)).cloned() {
            self.move_parts(parts.collect(), &spare);
        }
    }

    fn write_moves_down(&mut self) {
        self.operators.follow(&self.truth.moves());
    }

    fn repair(&mut self, rng: &mut Rng) {
        let old = rng.choice(self.truth.machines()).unwrap();
        let (parts, machine) =
            (Vec::from_iter(self.truth.parts_on(old)), MachineId(self.machines.len() as u16));
        let (zone, host) = (self.truth.parts[&parts[0]].zone.clone(), format!("h{}", machine.0));
        self.move_parts(parts, &Spare { machine, zone, host: host.clone(), first_port: 7400 });
        self.write_moves_down();
        self.operators.supervisors.remove(&old);
        self.operators.supervisors.insert(machine, address::join(&host, 7399));
        self.operators.spares.retain(|it| it.machine != old);
        self.truth.spares.clone_from(&self.operators.spares);
        self.machines.insert(machine, Machine::with(&self.operators));
        self.list_the_gates();
    }

    fn switch_idle_machines(&mut self, rng: &mut Rng) {
        let busy = self.truth.machines_and_spares();
        self.machines.iter_mut().for_each(|(number, it)| it.is_on = busy.contains(number) || rng.bool());
    }

    fn change(&mut self, crowd: Option<(u32, Option<u8>)>) {
        self.write_moves_down();
        let mut new = self.operators.clone();
        let running =
            BTreeSet::from_iter(new.supervisors.keys().copied().filter(|it| self.machines[it].is_on));
        if let Some((players, shards)) = crowd {
            let Ok(Resized { relieved, .. }) = new.resize(players, shards, &running) else { return };
            new.parts.retain(|part, _| !relieved.contains(part));
        }
        let disks = |it: &Config| {
            Vec::from_iter(it.parts.iter().filter(|it| it.0.has_disk()).map(|it| (*it.0, it.1.machine)))
        };
        let known = running.iter().flat_map(|it| &self.machines[it].remembered);
        let reuses_a_name = known
            .filter(|it| it.epoch == new.epoch)
            .flat_map(|it| &it.posts)
            .any(|(part, _)| !self.truth.parts.contains_key(part) && new.parts.contains_key(part));
        let switches = crowd.is_none() || disks(&new) != disks(&self.truth) || reuses_a_name;
        if switches {
            new.epoch = new.epoch.next();
        }
        for number in running {
            let machine = self.machines.get_mut(&number).unwrap();
            machine.file = new.clone();
            machine.remembered[1] = if switches { Moves::default() } else { machine.remembered[1].clone() };
        }
        (self.operators, self.truth) = (new.clone(), new);
    }

    /// As `upgrade` and `restore` do, with the folders and bundles carried to their machines.
    fn open_generation(&mut self, mut file: Config) {
        // Any clock has gone on since the last one.
        while Epoch::default().next() <= self.truth.epoch {
            std::thread::yield_now();
        }
        file.open_epoch();
        for number in file.machines_and_idle_ones() {
            let machine = self.machines.get_mut(&number).unwrap();
            (machine.file, machine.is_on) = (file.clone(), true);
            if file.parts_on(number).any(|it| matches!(it, Address::Log(..))) {
                machine.remembered[1] = file.moves();
            }
        }
        (self.operators, self.truth) = (file.clone(), file);
        self.list_the_gates();
    }

    fn step(&mut self, rng: &mut Rng) {
        let step = rng.u8(..11);
        println!("step {step}");
        match step {
            0 | 1 => self.take_over(rng),
            2 => self.write_moves_down(),
            3 => self.repair(rng),
            4 | 5 => self
                .change(Some((rng.u32(100..6000), rng.choice([None, Some(1), Some(2), Some(3)]).unwrap()))),
            // New keys.
            6 => self.change(None),
            7 => self.open_generation(self.operators.clone()),
            8 => self.open_generation(rng.choice(&self.backups).unwrap().clone()),
            9 => self.backups.push(self.operators.clone()),
            _ => self.switch_idle_machines(rng),
        }
        self.spread_the_news();
    }

    fn check(&self) {
        for number in self.truth.machines() {
            let view = self.machines[&number].view();
            for (part, post) in &self.truth.parts {
                let believed = view.parts.get(part).map(|it| &it.inner);
                assert_eq!(believed, Some(&post.inner), "machine {} looks for {part} elsewhere", number.0);
            }
        }
        assert_no_zone_is_fatal(&self.truth);
        let known = self.truth.gates().filter(|(_, public)| self.listed.contains(*public)).count();
        assert!(known >= 2, "players know {known} of the gates");
    }
}

#[test]
fn parts_run_where_their_disks_are_and_players_find_gates_after_any_sequence_of_operations() {
    for_each_seed(150, |rng| {
        let mut site = Site::open(rng);
        for _ in 0..12 {
            site.check();
            site.step(rng);
        }
        site.check();
    });
}
