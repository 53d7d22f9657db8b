//! Where joiners land, and which areas have no ground left for them.

use std::collections::VecDeque;

use quayside_cluster::protocol::tick_events::Join;
use quayside_wire::{Area, Turnaway};
use quayside_world::{
    Access, BodyId, Bounds, HEADROOM, Headcount, Heights, Landing, Landings, Lattice, PlayerRole, Plot, STEP,
    Tick, Venue,
};
use rustc_hash::FxHashMap;

use super::joins::Joiner;
use super::state::ControlState;

/// As often as a headcount comes.
const LOOK_EVERY_TICKS: u64 = 6;
const MOST_WATCHED: usize = 16;

/// Who may stand where differs by role and pass, so each has areas of its own.
type Wanted = (Plot, Access);

pub enum Dealt {
    At(Join),
    /// The search goes on in a later tick.
    NotYet,
    AreaFull,
}

/// What a leader knows of the ground.
#[derive(Debug, Default)]
pub struct Areas {
    pub landings: Landings,
    /// The tick of the last join before this leader's first tick. It has not seen where that body landed.
    last_unseen_join: Option<Tick>,
    /// How many bodies have gone in each tick that no headcount has passed.
    gone: VecDeque<(Tick, usize)>,
    /// Those that joiners have found full. Each is looked at in turn, until it has room again.
    full: VecDeque<Wanted>,
    /// A fan who may land anywhere would find no ground.
    pub is_venue_full: bool,
    cursor: u64,
}

impl Areas {
    /// Starts on the joins of the next tick.
    pub fn begin<'a>(&'a mut self, state: &'a ControlState) -> PlaceAllocator<'a> {
        let tick = state.sealed.next();
        let last_join = state.members.values().next_back().map(|it| it.since);
        self.last_unseen_join.get_or_insert(last_join.unwrap_or_default());
        if last_join.is_none() {
            // Nobody surveys an empty venue.
            self.landings.recount(&Headcount::of(tick, []));
        }
        self.landings.begin(tick, &state.open_cluster_state().venue);
        PlaceAllocator { state, areas: self, lattices: FxHashMap::default(), ended: FxHashMap::default() }
    }

    /// Until it does, it lands nobody: it would take the ground under the crowd for free.
    pub fn knows_where_everyone_is(&self) -> bool {
        self.last_unseen_join.is_some_and(|tick| self.landings.counted() > tick)
    }

    pub fn note_gone(&mut self, tick: Tick, bodies: usize) {
        self.gone.retain(|&(tick, _)| tick >= self.landings.counted());
        self.gone.extend((bodies > 0).then_some((tick, bodies)));
    }

    /// How many have given up their places, and still seem to take up ground.
    pub fn uncounted_leavers(&self, state: &ControlState) -> usize {
        // The last are still leaving, until the next tick is sealed.
        let gone =
            self.gone.iter().filter(|(tick, _)| (self.landings.counted()..=state.sealed).contains(tick));
        state.leaving.len() + gone.map(|&(_, bodies)| bodies).sum::<usize>()
    }

    pub fn is_any_full(&self) -> bool {
        !self.full.is_empty()
    }

    /// With what the tick's joins have left of its budget, so that an operator is told the truth though nobody knocks.
    pub fn look_around(&mut self, state: &ControlState) {
        if !state.sealed.0.is_multiple_of(LOOK_EVERY_TICKS) || !self.knows_where_everyone_is() {
            return;
        }
        let anywhere = (state.open_cluster_state().venue.bounds().into(), PlayerRole::Fan.into());
        self.is_venue_full = self.is_full(&anywhere).unwrap_or(self.is_venue_full);
        if let Some(area) = self.full.pop_front()
            && self.is_full(&area) != Some(false)
        {
            self.full.push_back(area);
        }
    }

    fn is_full(&mut self, (plot, access): &Wanted) -> Option<bool> {
        let lattice = self.landings.lattice(plot.clone(), *access);
        let landing = self.landings.find(&lattice, &mut self.cursor);
        // Far into a lattice's laps, its places take longer to work out.
        self.cursor %= 1 << 16;
        (landing != Landing::NoRoom).then_some(landing == Landing::Full)
    }

    fn note_full(&mut self, area: Wanted) {
        if self.full.len() < MOST_WATCHED && !self.full.contains(&area) {
            self.full.push_back(area);
        }
    }
}

/// Chooses where each of one tick's joiners lands.
pub struct PlaceAllocator<'a> {
    state: &'a ControlState,
    areas: &'a mut Areas,
    /// Each with its cursor.
    lattices: FxHashMap<Wanted, (Lattice, u64)>,
    /// Why these have no more places in this tick.
    ended: FxHashMap<Wanted, Landing>,
}

impl PlaceAllocator<'_> {
    /// Whether a joiner may find no room only because earlier ones have used up this tick's budget.
    pub fn has_run_short(&self) -> bool {
        self.areas.landings.has_run_short()
    }

    pub fn deal(&mut self, joiner: &Joiner, body: BodyId) -> Result<Dealt, Turnaway> {
        let area =
            bounds(&joiner.area, &self.state.open_cluster_state().venue).ok_or(Turnaway::NoSuchArea)?;
        let (wanted, role) = ((area, joiner.profile.access()), joiner.profile.role);
        match self.land(joiner, &wanted) {
            Landing::At(place, elevation) => {
                Ok(Dealt::At(Join { body, place, elevation, lot: self.state.landing(place), role }))
            }
            Landing::NoRoom => Ok(Dealt::NotYet),
            Landing::Full => {
                self.areas.note_full(wanted);
                Ok(Dealt::AreaFull)
            }
            Landing::NoGround => Err(Turnaway::NoSuchArea),
        }
    }

    /// A gate says where the friend is, so it is not believed beyond the area.
    fn land(&mut self, joiner: &Joiner, wanted @ (area, access): &Wanted) -> Landing {
        let (ended, access) = (self.ended.get(wanted).copied(), *access);
        if let Some(landing @ (Landing::NoRoom | Landing::Full)) = ended {
            return landing;
        } else if !self.areas.knows_where_everyone_is() || !self.areas.landings.has_tries() {
            return Landing::NoRoom;
        }
        let (landings, venue) = (&mut self.areas.landings, &self.state.open_cluster_state().venue);
        let within = if joiner.beside_anywhere { venue.bounds().into() } else { area.clone() };
        if let Some((place, z)) =
            joiner.beside.and_then(|friend| landings.land_beside(friend, within, access))
        {
            return Landing::At(place, z);
        }
        ended.unwrap_or_else(|| {
            let begin = || (landings.lattice(area.clone(), access), self.state.cursor(area.rect));
            let (lattice, cursor) = self.lattices.entry(wanted.clone()).or_insert_with(begin);
            let landing = landings.land(lattice, cursor);
            self.ended.extend((!matches!(landing, Landing::At(..))).then(|| (wanted.clone(), landing)));
            landing
        })
    }

    /// For each area, how many places of its lattice have been given out.
    pub fn into_cursors(self) -> Vec<(Bounds, u64)> {
        let has_ground = |(area, _): &(Wanted, _)| self.ended.get(area) != Some(&Landing::NoGround);
        self.lattices
            .into_iter()
            .filter(has_ground)
            .map(|((area, _), (_, cursor))| (area.rect, cursor))
            .collect()
    }
}

pub fn bounds(area: &Area, venue: &Venue) -> Option<Plot> {
    match area {
        Area::Anywhere => Some(venue.bounds().into()),
        Area::Zone(name) => venue.zones.get(name).map(|zone| zone.plot()),
        Area::Rect(rect) => Some(*rect).filter(|rect| rect.meets(venue.bounds())).map(Plot::from),
        &Area::Floor(rect, z) => {
            let heights =
                Heights { bottom: z.saturating_add(HEADROOM - STEP), top: z.saturating_add(2 * STEP) };
            rect.meets(venue.bounds()).then_some(Plot { heights, ..rect.into() })
        }
    }
}
