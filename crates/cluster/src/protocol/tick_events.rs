//! What the control group seals for each tick: who comes and goes, and who owns them.

use std::collections::BTreeSet;

use quayside_wire::{Cue, ListPlace, Numbering, PlayerId, Profile, Schedule};
use quayside_world::{Body, BodyId, Digest, MemberHash, Passes, Place, PlayerRole, Tick, Venue};
use serde::{Deserialize, Serialize};

use crate::protocol::assignment::Assignment;
use crate::protocol::calls::CallRecord;
use crate::protocol::cue_sheet::Source;
use crate::protocol::ids::{LotId, PlanId};
use crate::protocol::lineage::ClusterId;
use crate::protocol::memos::{Belongings, MemoEvents, Return};
use crate::protocol::rewards::{Offer, RewardEvents};
use crate::protocol::set_list::SetChange;
use crate::protocol::show::Module;

/// Everything that happens in one tick apart from inputs. It never changes once it is sealed.
///
/// A body is in at most one of a tick's joins, handoffs and leaves.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TickEvents {
    pub tick: Tick,
    /// The one plan under which this tick can become final.
    pub plan: PlanId,
    /// The taker steps these bodies through this tick, from the giver's state of the tick before.
    pub handoffs: Vec<Handoff>,
    /// By id. They appear after the crowd has moved, and before it acts.
    pub joins: Vec<Join>,
    /// Whose those are, in the same order, so that a world can be restored from its history.
    pub players: Vec<PlayerId>,
    /// Of those joins whose tickets gave a role, passes, a name or a look.
    pub profiles: Vec<(BodyId, Profile)>,
    /// By id. They go after the crowd has moved, so this tick's state is without them.
    pub leaves: Vec<(BodyId, LotId)>,
    /// Bodies that a steward moves. Each arrives afresh as a joiner would, and stays in its lot.
    pub relocations: Vec<Join>,
    /// Who is in each lot when the tick is over. A lot beyond the end is empty.
    pub member_hashes: Vec<MemberHash>,
    /// If it changes: who owns each lot, from this tick on.
    pub assignment: Option<Assignment>,
    /// If it changes, as it does in tick 1: the venue of this tick's joins and of every later move. Only a
    /// generation's first tick has its terrain.
    pub venue: Option<Venue>,
    /// If it starts or restarts with this tick.
    pub schedule: Option<Schedule>,
    /// In tick 1: the version of the rules that this world is stepped by.
    pub rules: Option<u32>,
    /// Those that the log has taken since the tick before, by number. Each is for a later tick, and moves no body.
    pub cues: Vec<Cue>,
    /// If a command has changed the set list since the tick before.
    pub set: Option<SetChange>,
    /// The digests that were announced for some earlier ticks, each recorded once, for replay to match.
    pub announced: Vec<(Tick, Digest)>,
    /// What operators and stewards have asked for since the tick before.
    pub calls: Vec<CallRecord>,
    /// Once in a world's life: how its players' ids become numbers.
    #[serde(default)]
    pub numbering: Option<Numbering>,
    /// If the operator has unloaded the show's own rules, or loaded some, or both. That takes effect two seconds later.
    #[serde(default)]
    pub modules: Vec<Module>,
    /// If it changes, or the broadcast moves: whether the operator has switched that off, from this tick on.
    #[serde(default)]
    pub off_air: Option<bool>,
    /// If the cluster has taken a new name since the tick before, as its folders were copied or moved.
    #[serde(default)]
    pub renamed: Option<ClusterId>,
    /// If there are any, this tick's leavers keep their memos.
    #[serde(default)]
    pub memos: Option<Box<MemoEvents>>,
    #[serde(default)]
    pub rewards: Option<Box<RewardEvents>>,
    /// The bodies whose tickets have been renewed with other passes, by id. They have these from this tick's end.
    #[serde(default)]
    pub passes: Vec<(BodyId, Passes)>,
}

impl TickEvents {
    /// Of one of its cues. It does not know their places, nor the source of those that a new generation repeats.
    pub fn source_of(&self, cue: &Cue) -> Source {
        let is_called =
            self.calls.iter().any(|call| call.cue.is_some_and(|(number, _)| number == cue.number));
        if is_called || cue.by.is_some() { Source::Hand } else { Source::List(ListPlace::NONE) }
    }

    /// The body of one of its joins. Only before the eighth rules does a logged profile have a reward.
    pub fn joiner(&self, join: &Join) -> Body {
        let Ok(at) = self.profiles.binary_search_by_key(&join.body, |(body, _)| *body) else {
            return join.newcomer();
        };
        let Profile { reward, passes, .. } = self.profiles[at].1;
        let returns = self.returns().binary_search_by_key(&join.body, |it| it.body).is_ok();
        join.newcomer().with_passes(passes).with_reward(if returns { 0 } else { reward })
    }

    pub fn joined(&self) -> Vec<Body> {
        self.joins.iter().map(|join| self.joiner(join)).collect()
    }

    pub fn returns(&self) -> &[Return] {
        self.memos.as_ref().map_or(&[], |memos| &memos.returns)
    }

    pub fn offers(&self) -> &[Offer] {
        self.rewards.as_ref().map_or(&[], |rewards| &rewards.offers)
    }

    /// Those of its leavers who keep their memos.
    pub fn parting(&self) -> &[(BodyId, LotId)] {
        if self.memos.is_some() { &self.leaves } else { &[] }
    }

    /// What those of them who are among `bodies` take with them. The bodies are by id, and have yet to act in this tick.
    pub fn belongings_among(&self, bodies: &[Body]) -> Vec<(BodyId, Belongings)> {
        let found =
            self.parting().iter().filter_map(|(id, _)| bodies.binary_search_by_key(id, |it| it.id).ok());
        found
            .map(|at| (bodies[at].id, Belongings::of(&bodies[at])))
            .filter(|(_, it)| !it.is_empty())
            .collect()
    }

    /// The lots whose reports it needs to be final: those that have anyone in them, and those that somebody leaves with a memo.
    pub fn reporting(&self) -> impl Iterator<Item = LotId> {
        let left = self.parting().iter().map(|&(_, lot)| lot);
        self.peopled().chain(BTreeSet::from_iter(left.filter(|&lot| self.member_hash(lot).is_empty())))
    }

    pub fn relocated(&self) -> Vec<Body> {
        self.relocations.iter().map(Join::newcomer).collect()
    }

    pub fn member_hash(&self, lot: LotId) -> MemberHash {
        self.member_hashes.get(lot.index()).copied().unwrap_or_default()
    }

    /// The lots that have anyone in them when the tick is over.
    pub fn peopled(&self) -> impl Iterator<Item = LotId> {
        (0..self.member_hashes.len() as u16).map(LotId).filter(|&lot| !self.member_hash(lot).is_empty())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    pub body: BodyId,
    pub place: Place,
    /// Of the floor there.
    pub elevation: i32,
    pub lot: LotId,
    pub role: PlayerRole,
}

impl Join {
    pub fn newcomer(&self) -> Body {
        Body::arrive(self.body, self.place).at_elevation(self.elevation).in_role(self.role)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handoff {
    pub giver: LotId,
    pub taker: LotId,
    /// By id.
    pub bodies: Vec<BodyId>,
}
