//! The whole crowd in one place: what a replay steps, and what a cluster must agree with.

use std::convert::Infallible;

use crate::{
    Body, BodyId, Digest, Ground, Input, Passes, Piece, Rules, Solver, StateSum, Tick, Touch, Venue, act_all,
    relocate_all, renew_all,
};

/// All that the log says about one tick.
#[derive(Clone, Copy, Debug, Default)]
pub struct Events<'a> {
    /// Each as [`Body::arrive`] makes it. Nobody joins who is there already.
    pub joins: &'a [Body],
    /// By id.
    pub leaves: &'a [BodyId],
    /// Bodies that a steward moves, each as if it joined where it is to go.
    pub relocations: &'a [Body],
    /// Of renewed tickets.
    pub passes: &'a [(BodyId, Passes)],
    /// If it changes: the venue of every later move. The terrain stays, whatever this has.
    pub venue: Option<&'a Venue>,
    /// Sorted.
    pub inputs: &'a [Input],
}

pub struct World {
    tick: Tick,
    digest: Digest,
    venue: Venue,
    ground: Ground,
    /// By id.
    bodies: Vec<Body>,
    solver: Solver,
}

/// A world in the middle of a tick: the crowd has moved, and has yet to act.
#[must_use = "the tick is not over until the crowd has acted"]
pub struct Moved<'a> {
    world: &'a mut World,
    /// If it moved in pieces.
    pieces: Option<&'a [Piece]>,
}

impl World {
    /// The empty venue of tick 0.
    pub fn new(venue: Venue) -> World {
        World::restore(Tick::OPENING, Digest::default(), venue, Vec::new())
    }

    /// The world as it was when `tick` was over. The bodies may be in any order.
    pub fn restore(tick: Tick, digest: Digest, venue: Venue, mut bodies: Vec<Body>) -> World {
        bodies.sort_by_key(|body| body.id);
        World { tick, digest, ground: Ground::new(&venue), venue, bodies, solver: Solver::default() }
    }

    /// To step ticks that earlier rules made.
    pub fn under(self, rules: Rules) -> World {
        World { ground: self.ground.under(rules), ..self }
    }

    /// Steps the next tick, and gives its digest.
    pub fn step(&mut self, events: Events) -> Digest {
        self.advance().act(events)
    }

    /// The same, with each of `count` pieces moved on its own, one after another.
    pub fn step_in_pieces(&mut self, count: usize, events: Events) -> Digest {
        let mut pieces = Piece::cut(&self.bodies, count);
        pieces.iter_mut().for_each(|piece| piece.advance(&self.ground, &mut self.solver));
        self.gather(&pieces).act(events)
    }

    /// The first half of the next tick.
    pub fn advance(&mut self) -> Moved<'_> {
        let everyone = self.bodies.len();
        self.solver.advance(&self.ground, &mut self.bodies, everyone);
        Moved { world: self, pieces: None }
    }

    /// Takes up a tick again, for a caller that has dropped what [`World::advance`] gave it.
    pub fn resume(&mut self) -> Moved<'_> {
        Moved { world: self, pieces: None }
    }

    /// The first half of the next tick, from pieces of [`World::bodies`] that the caller has advanced.
    pub fn gather<'a>(&'a mut self, pieces: &'a [Piece]) -> Moved<'a> {
        let owned: usize = pieces.iter().map(|piece| piece.own().len()).sum();
        assert_eq!(owned, self.bodies.len(), "every body is in exactly one piece");
        for (index, body) in pieces.iter().flat_map(Piece::own) {
            self.bodies[index] = body;
        }
        Moved { world: self, pieces: Some(pieces) }
    }

    /// The last tick that is over.
    pub fn tick(&self) -> Tick {
        self.tick
    }

    pub fn digest(&self) -> Digest {
        self.digest
    }

    pub fn venue(&self) -> &Venue {
        &self.venue
    }

    pub fn ground(&self) -> &Ground {
        &self.ground
    }

    /// By id.
    pub fn bodies(&self) -> &[Body] {
        &self.bodies
    }

    pub fn body(&self, id: BodyId) -> Option<&Body> {
        self.bodies.binary_search_by_key(&id, |body| body.id).ok().map(|index| &self.bodies[index])
    }

    fn admit(&mut self, joins: &[Body]) {
        self.bodies.extend(joins);
        self.bodies.sort_by_key(|body| body.id);
        assert!(self.bodies.is_sorted_by(|a, b| a.id < b.id), "a body joined twice");
    }
}

impl Moved<'_> {
    /// The tick that is under way.
    pub fn tick(&self) -> Tick {
        self.world.tick.next()
    }

    /// Those of the tick before, in the same order, where they are now.
    pub fn bodies(&self) -> &[Body] {
        &self.world.bodies
    }

    /// Every pair that was touching in the tick before, once. Indices are into [`Moved::bodies`].
    pub fn touches(&self) -> impl Iterator<Item = Touch> {
        let whole = self.pieces.is_none().then(|| self.world.solver.touches()).into_iter().flatten();
        whole.chain(self.pieces.unwrap_or_default().iter().flat_map(Piece::touches).copied())
    }

    /// The second half of the tick: leaves, joins, relocations, passes, a new venue, and then inputs. Gives the tick's digest.
    pub fn act(self, events: Events) -> Digest {
        let Ok(digest) = self.act_and(events, |_| Ok::<_, Infallible>(StateSum::default()));
        digest
    }

    /// The same, and then a show's own `rules`, which give a hash of the state that they keep outside the bodies.
    /// If they fail, the tick never ends.
    pub fn act_and<E>(
        self,
        events: Events,
        rules: impl FnOnce(&mut [Body]) -> Result<StateSum, E>,
    ) -> Result<Digest, E> {
        let world = self.world;
        if !events.leaves.is_empty() {
            world.bodies.retain(|body| events.leaves.binary_search(&body.id).is_err());
        }
        if !events.joins.is_empty() {
            world.admit(events.joins);
        }
        relocate_all(&mut world.bodies, events.relocations.iter().copied());
        renew_all(&mut world.bodies, events.passes);
        if let Some(venue) = events.venue {
            world.ground = world.ground.rebuilt(venue, &mut world.bodies);
            world.venue = venue.on(&world.venue.terrain);
        }
        act_all(&mut world.bodies, events.inputs);
        let sums = [rules(&mut world.bodies)?, StateSum::of(&world.bodies)];
        world.tick = world.tick.next();
        world.digest = world.digest.then(world.tick, sums.into_iter().sum());
        Ok(world.digest)
    }
}
