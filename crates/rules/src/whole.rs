//! A show's rules beside a whole [`World`](quayside_world::World): what a replay runs, and what a cluster must agree with.

use std::sync::Arc;

use quayside_cluster::protocol::memos::Belongings;
use quayside_cluster::protocol::show::{Show, Takings, Usage};
use quayside_cluster::protocol::tick_events::TickEvents;
use quayside_wire::CueNumber;
use quayside_world::{Body, BodyId, Digest, Events, Moved, Rules, Tick};

use crate::bodies::{Acted, Ruling, ShowEvent};
use crate::guest::HostFault;
use crate::show::{Followed, follow_under};
use crate::transit::{drop_rewards, part_with};

#[derive(Clone, Debug, Default)]
pub struct WholeShow {
    pub state: Show,
    rules: Rules,
    /// These are of the last tick.
    pub(crate) ruling: Option<Ruling>,
    pub(crate) acted: Acted,
    pub(crate) followed: Followed,
}

impl WholeShow {
    /// From a checkpoint's.
    pub fn new(state: Show) -> WholeShow {
        WholeShow { state, ..WholeShow::default() }
    }

    /// To step ticks that earlier rules made.
    pub fn under(self, rules: Rules) -> WholeShow {
        WholeShow { rules, ..self }
    }

    /// The second half of a tick, as [`Moved::act`], and then the rules. `events` are made of `tick_events`.
    /// After a failure the world is of no tick, and must be dropped.
    pub fn act(
        &mut self,
        moved: Moved,
        events: Events,
        tick_events: &TickEvents,
    ) -> Result<Digest, HostFault> {
        self.act_by(moved, events, tick_events, |ruling, bodies| {
            ruling.act(tick_events.tick, bodies, events.inputs)
        })
    }

    /// The same, for a caller who calls [`Ruling::act`] on the bodies in groups of its own.
    pub fn act_by(
        &mut self,
        moved: Moved,
        events: Events,
        tick_events: &TickEvents,
        act: impl FnOnce(&Ruling, &mut [Body]) -> Result<Acted, HostFault>,
    ) -> Result<Digest, HostFault> {
        let parted = tick_events.belongings_among(moved.bodies());
        moved.act_and(events, |bodies| {
            self.ruling = self.state.as_deref().map(|show| Ruling::after(show, tick_events));
            self.acted =
                self.ruling.as_ref().map(|ruling| act(ruling, bodies)).transpose()?.unwrap_or_default();
            self.acted.takings.parted = parted;
            self.followed = follow_under(self.rules, &mut self.state, tick_events, &self.acted.takings)?;
            Ok(self.followed.sum)
        })
    }

    /// The state with which a generation of these `rules` opens, so many ticks later. No cue falls due in ticks that never happen.
    /// The players of the bodies that are `left_out` of it keep their memos, as if they had left in the `last` tick.
    pub fn after_skipping<'a>(
        &self,
        rules: u32,
        last: Tick,
        ticks: u64,
        left_out: impl IntoIterator<Item = &'a Body>,
    ) -> Show {
        let mut state = Arc::unwrap_or_clone(self.state.clone()?);
        left_out.into_iter().for_each(|body| part_with(&mut state, last, body.id, Belongings::of(body)));
        if rules >= Rules::Eighth as u32 {
            drop_rewards(&mut state);
        }
        state.cues.iter_mut().for_each(|cue| cue.says.tick = cue.says.tick + ticks);
        Some(state.into())
    }

    /// Those that the rules took in the last tick.
    pub fn cues(&self) -> &[CueNumber] {
        &self.followed.cues
    }

    /// Of the last tick.
    pub fn ruling(&self) -> Option<&Ruling> {
        self.ruling.as_ref()
    }

    /// What those who returned in the last tick were handed.
    pub fn returns(&self) -> &[(BodyId, Belongings)] {
        self.ruling.as_ref().and_then(|it| it.deliveries.as_deref()).map_or(&[], |it| &it.returns)
    }

    /// Of the last tick, by body.
    pub fn events(&self) -> &[ShowEvent] {
        &self.acted.events
    }

    /// Of the bodies in the last tick.
    pub fn takings(&self) -> &Takings {
        &self.acted.takings
    }

    /// Of both functions in the last tick.
    pub fn usage(&self) -> Usage {
        self.followed.usage
    }
}

impl Acted {
    /// Adds what some other bodies came to.
    pub fn add(&mut self, more: &Acted) {
        self.takings.add(&more.takings);
        self.events.extend(&more.events);
        self.events.sort();
        self.trapped = self.trapped.or(more.trapped);
    }
}
