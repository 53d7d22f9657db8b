//! Deals out a scenario's roles. Every process of bots deals the same ones from the seed, and plays its part.

use std::time::Duration;

use fastrand::Rng;
use quayside_wire::{Area, MAX_NAME_BYTES, PlayerId, Profile, TICK, Ticket, Time};

use crate::feeding::Feeding;
use crate::record::mix;
use crate::scenario::{Crowd, Deed, Line, Link, MAX_INPUTS_PER_S, Scenario};

/// So many of each crowd decode the whole crowd. The rest are sent it, and throw it away.
const DECODERS: u32 = 8;

/// Above every signed 64-bit number, where databases' ids end, and above the numbers that other ids are hashed to.
const BEFORE_FIRST_ID: u64 = 18_000_000_000_000_000_000;

/// What a venue knows a bot by. Scenarios and records number bots from 1, which as ids would be real players'.
pub fn id_of_bot(bot: PlayerId) -> PlayerId {
    PlayerId(BEFORE_FIRST_ID + bot.0)
}

/// All that the seed decides about one player.
#[derive(Clone, Debug, PartialEq)]
pub struct Role {
    /// Its number in the scenario. See [`id_of_bot`].
    pub player: PlayerId,
    /// An index into the scenario's crowds.
    pub crowd: usize,
    pub joins: Duration,
    pub inputs_per_s: f64,
    /// One way, without jitter.
    pub delay: Duration,
    pub clock_error_micros: i64,
    /// When in each tick it makes up its mind. People do not wait for a tick to start.
    pub phase: Duration,
    /// The cues that picked it, in order of time, as indices into its crowd's.
    pub cues: Vec<usize>,
    /// Whether it decodes the whole crowd.
    pub decodes: bool,
    /// It reaches the log through a feeder, and not through a gate.
    pub is_fed: bool,
    /// A witness asks for one, so that every thread has some. Other players' fall to chance.
    pub gate_thread: Option<u8>,
    pub banned: Option<Duration>,
    /// For what it decides as it plays.
    pub seed: u64,
}

impl Role {
    /// Real clients start at a random place in the list of gates, wherever their bodies are.
    pub fn first_gate(&self, gates: usize) -> usize {
        (mix(self.seed ^ self.player.0) % gates as u64) as usize
    }

    /// What its ticket says of it. It is named after its crowd, with a number unless it is alone there.
    pub fn profile(&self, scenario: &Scenario) -> Profile {
        let crowd = &scenario.crowds[self.crowd];
        let number = if crowd.count == 1 { String::new() } else { format!(" {}", self.player.0) };
        let name =
            crowd.name[..crowd.name.floor_char_boundary(MAX_NAME_BYTES - number.len())].to_owned() + &number;
        Profile::new(crowd.role, &name, &crowd.look)
            .unwrap_or(Profile { role: crowd.role, ..Profile::default() })
    }

    /// One that says nothing of it but its id.
    pub fn ticket(&self, area: Area, expires: Time) -> Ticket {
        Ticket::new(id_of_bot(self.player), area, expires)
    }

    /// The ids of players of its own crowd, spread evenly over their numbers.
    pub fn friends(&self, scenario: &Scenario) -> Vec<PlayerId> {
        let first = 1 + scenario.crowds[..self.crowd].iter().map(|crowd| u64::from(crowd.count)).sum::<u64>();
        let crowd = &scenario.crowds[self.crowd];
        let (count, friends) = (u64::from(crowd.count), u64::from(crowd.friends.min(crowd.count - 1)));
        let friend = |nth| PlayerId(first + (self.player.0 - first + nth * count / (friends + 1)) % count);
        (1..=friends).map(friend).map(id_of_bot).collect()
    }

    pub fn may_abuse(&self, scenario: &Scenario) -> bool {
        let cues = &scenario.crowds[self.crowd].cues;
        self.cues.iter().any(|&cue| matches!(cues[cue].deed, Deed::Line(Line::Abuse(_))))
    }
}

/// How many bots decode the whole crowd.
pub fn decoders(scenario: &Scenario) -> u32 {
    scenario.crowds.iter().map(|crowd| crowd.count.min(DECODERS)).sum()
}

/// Whether the `nth` of so many connected players of a crowd decodes the whole crowd.
fn decodes(nth: u32, connected: u32) -> bool {
    u64::from(nth) * u64::from(DECODERS) % u64::from(connected) < DECODERS.into()
}

/// Draws who of each crowd is connected. Everyone keeps their script, but that the fed have no gate to abuse.
pub fn divide(roles: &mut [Role], scenario: &Scenario, feeding: Feeding) {
    let (mut rng, seats) = (Rng::with_seed(mix(!scenario.seed)), feeding.of_each_crowd(scenario));
    for crowd in roles.chunk_by_mut(|a, b| a.crowd == b.crowd) {
        let connected = seats[crowd[0].crowd];
        crowd.iter_mut().for_each(|role| (role.is_fed, role.decodes) = (true, false));
        let mut drawn = rng.choose_multiple(crowd.iter_mut(), connected as usize);
        drawn.sort_by_key(|role| role.player);
        (0..)
            .zip(drawn)
            .for_each(|(nth, role)| (role.is_fed, role.decodes) = (false, decodes(nth, connected)));
    }
    for Role { crowd, cues, .. } in roles.iter_mut().filter(|role| role.is_fed) {
        cues.retain(|&cue| !matches!(scenario.crowds[*crowd].cues[cue].deed, Deed::Line(Line::Abuse(_))));
    }
}

/// Players are numbered from 1, crowd after crowd.
pub fn deal(scenario: &Scenario) -> Vec<Role> {
    let mut roles = Vec::new();
    for (index, crowd) in scenario.crowds.iter().enumerate() {
        let seed = mix(mix(scenario.seed) ^ index as u64);
        roles.extend(deal_crowd(crowd, index, roles.len() as u64 + 1, seed));
    }
    scenario.bans().into_iter().for_each(|(player, at)| roles[player.0 as usize - 1].banned = Some(at));
    roles
}

fn deal_crowd(crowd: &Crowd, index: usize, first_player: u64, seed: u64) -> Vec<Role> {
    let mut rng = Rng::with_seed(seed);
    let mut rates = rates(crowd);
    rng.shuffle(&mut rates);
    let joining = *crowd.joins.end() - *crowd.joins.start();
    let clock_error = crowd.clock_error.as_micros() as i64;
    let role = |(nth, inputs_per_s): (u32, f64)| Role {
        player: PlayerId(first_player + u64::from(nth)),
        crowd: index,
        joins: *crowd.joins.start() + joining * nth / crowd.count,
        inputs_per_s,
        delay: draw_delay(&crowd.link, &mut rng),
        clock_error_micros: rng.i64(-clock_error..=clock_error),
        phase: TICK.mul_f64(rng.f64()),
        cues: Vec::new(),
        decodes: decodes(nth, crowd.count),
        is_fed: false,
        gate_thread: None,
        banned: None,
        seed: rng.u64(..),
    };
    let mut roles: Vec<Role> = (0..).zip(rates).map(role).collect();

    let mut by_time: Vec<_> = crowd.cues.iter().enumerate().collect();
    by_time.sort_by_key(|(_, cue)| cue.at);
    for (index, cue) in by_time {
        let picked = (cue.share * f64::from(crowd.count)).round() as usize;
        let mut rng = Rng::with_seed(mix(seed ^ index as u64));
        rng.choose_multiple(roles.iter_mut(), picked).into_iter().for_each(|role| role.cues.push(index));
    }
    roles
}

/// Busiest first. What is clipped off the busiest is not given to the others.
fn rates(crowd: &Crowd) -> Vec<f64> {
    let weights: Vec<f64> = (1..=crowd.count).map(|rank| f64::from(rank).powf(-crowd.input_skew)).collect();
    let scale = crowd.inputs_per_s * f64::from(crowd.count) / weights.iter().sum::<f64>();
    weights.iter().map(|weight| (weight * scale).min(MAX_INPUTS_PER_S)).collect()
}

/// The log-normal has the farther end of the range two deviations out. Its two halves are cut off at the
/// ends separately, so that the median stays where it was asked to be.
fn draw_delay(link: &Link, rng: &mut Rng) -> Duration {
    let (least, most) = (*link.delay.start(), *link.delay.end());
    let Some(median) = link.median else { return least + (most - least).mul_f64(rng.f64()) };
    let log_ratio = |end: Duration| (end.as_secs_f64().max(1e-3) / median.as_secs_f64().max(1e-3)).ln();
    let deviation = log_ratio(least).abs().max(log_ratio(most)) / 2.0;
    let end = log_ratio(if rng.bool() { least } else { most });
    let inside = (0..100).map(|_| normal(rng).abs() * deviation).find(|&draw| draw <= end.abs());
    median.mul_f64(inside.unwrap_or(0.0).copysign(end).exp()).clamp(least, most)
}

/// Box and Muller (1958).
fn normal(rng: &mut Rng) -> f64 {
    (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bots::tests::scenario;

    #[test]
    fn no_bot_has_an_id_that_a_database_could_give_a_real_player() {
        let scenario = scenario("count = 20\nspawn = 'pit'\nfriends = 2");
        let (roles, numbering) = (deal(&scenario), quayside_wire::Numbering::new(b"secret", []));
        let ids = Vec::from_iter(roles.iter().map(|role| role.ticket(Area::Anywhere, Time::NEVER).player));
        assert!(
            ids.iter().all(|&id| i64::try_from(id.0).is_err() && numbering.number_of(&id.id(None)) == id)
        );
        assert_eq!(roles[0].friends(&scenario), [ids[6], ids[13]]);
    }

    #[test]
    fn the_connected_are_a_fair_sample_and_the_fed_play_the_same_script() {
        let scenario =
            scenario("count = 4000\nspawn = 'pit'\njoin_s = [0, 4]\nlink = { delay_ms = [0, 300] }");
        let (whole, mut roles) = (deal(&scenario), deal(&scenario));
        divide(&mut roles, &scenario, Feeding { connected: 1000, fed: 3000 });
        let count = |test: fn(&Role) -> bool| roles.iter().filter(|role| !role.is_fed && test(role)).count();
        assert_eq!((count(|_| true), count(|role| role.decodes)), (1000, 8));
        assert!((200..300).contains(&count(|role| role.joins.as_secs() == 3)));
        assert!((440..560).contains(&count(|role| role.delay.as_millis() < 150)));
        assert!(roles.iter().all(|role| !(role.is_fed && role.decodes)));
        let undivided =
            |(role, whole): (&Role, &Role)| Role { is_fed: false, decodes: whole.decodes, ..role.clone() };
        assert_eq!(Vec::from_iter(roles.iter().zip(&whole).map(undivided)), whole);
    }

    #[test]
    fn a_crowd_gets_the_delays_rates_and_shares_that_it_asked_for() {
        let scenario = scenario(
            r#"count = 4000
            spawn = "pit"
            join_s = [2, 6]
            inputs_per_s = 10
            input_skew = 0.5
            link = { delay_ms = [15, 300], median_ms = 60 }
            cues = [{ at_s = 9, do = "stall", share = 0.5 }, { at_s = 1, do = "idle", share = 0.5 }]"#,
        );
        let roles = deal(&scenario);
        assert_eq!(roles, deal(&scenario));
        assert_ne!(roles, deal(&Scenario { seed: 99, ..scenario }));

        let count = |test: &dyn Fn(&Role) -> bool| roles.iter().filter(|role| test(role)).count();
        assert_eq!(count(&|role| (15..300).contains(&role.delay.as_millis())), 4000);
        assert!((1900..2100).contains(&count(&|role| role.delay.as_millis() < 60)));
        assert!(count(&|role| role.delay.as_millis() > 250) > 30);
        assert_eq!(count(&|role| role.joins.as_secs() == 3), 1000);
        assert_eq!(count(&|role| role.cues.contains(&0)), 2000);
        assert!((900..1100).contains(&count(&|role| role.cues == [1, 0])));

        let mut rates: Vec<_> = roles.iter().map(|role| role.inputs_per_s).collect();
        rates.sort_by(|a, b| b.total_cmp(a));
        assert_eq!(rates[0], 30.0);
        assert!((rates[999] / rates[3999] - 2.0).abs() < 1e-9);
    }
}
