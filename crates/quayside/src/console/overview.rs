//! The whole crowd from above: where each body is, whose it is, and whom it touches.

use bytemuck::{Pod, Zeroable};
use quayside_cluster::protocol::ids::LotId;
use quayside_cluster::protocol::message::{CheckpointPart, Survey};
use quayside_rehearsal::replay::Still;
use quayside_world::{BodyId, Groups, Place, Tick, metres};

#[derive(Default)]
pub struct Overview {
    tick: Tick,
    /// By id.
    dots: Vec<Dot>,
    /// Pairs of dots that touch, and are in different lots.
    cuts: Vec<[u32; 2]>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Dot {
    body: BodyId,
    metres: [f32; 2],
    /// The index of a dot that stands for its whole island, across cuts.
    island: u32,
    lot: u16,
    newtons: u16,
}

impl Dot {
    fn new(body: BodyId, place: Place, lot: LotId) -> Dot {
        Dot {
            body,
            metres: [place.x, place.y].map(|at| metres(at) as f32),
            island: 0,
            lot: lot.0,
            newtons: 0,
        }
    }
}

impl Overview {
    pub fn of_still(tick: Tick, still: &Still) -> Overview {
        let dots = still.bodies.iter().zip(&still.lots);
        let dots = dots.map(|(body, &lot)| Dot {
            newtons: body.squeeze() as u16,
            ..Dot::new(body.id, body.place(), lot)
        });
        Overview::new(tick, dots.collect(), still.touches.iter().map(|touch| [touch.a, touch.b]).collect())
    }

    /// The surveys may be of different ticks, so that one body is in two. The later one is right.
    pub fn of_surveys(mut surveys: Vec<Survey>) -> Overview {
        surveys.sort_by_key(|survey| std::cmp::Reverse(survey.tick));
        let mut dots = Vec::new();
        for survey in &surveys {
            dots.extend(survey.sightings.iter().map(|it| Dot::new(it.body, survey.place(it), survey.lot)));
        }
        dots.sort_by_key(|dot| dot.body);
        dots.dedup_by_key(|dot| dot.body);

        let mut links = Vec::new();
        for survey in &surveys {
            let ours =
                |sighting: &_| find(&dots, sighting).filter(|&at| dots[at as usize].lot == survey.lot.0);
            let indices = Vec::from_iter(survey.sightings.iter().map(|sighting| ours(&sighting.body)));
            let index = |sighting: u32| *indices.get(sighting as usize)?;
            let within = (0..).zip(&*survey.sightings).map(|(at, it)| (index(at), index(it.island)));
            let across = survey.contacts.iter().map(|it| (index(it.ours), find(&dots, &it.theirs)));
            links.extend(within.chain(across).filter_map(|(a, b)| Some([a?, b?])));
        }
        Overview::new(surveys.first().map_or(Tick::OPENING, |survey| survey.tick), dots, links)
    }

    fn new(tick: Tick, mut dots: Vec<Dot>, mut links: Vec<[u32; 2]>) -> Overview {
        let mut islands = Groups::new(dots.len());
        links.iter().for_each(|&[a, b]| islands.join(a, b));
        (0..).zip(&mut dots).for_each(|(index, dot)| dot.island = islands.root(index));
        links.retain(|&[a, b]| dots[a as usize].lot != dots[b as usize].lot);
        // Both lots report a contact.
        links.iter_mut().for_each(|pair| pair.sort_unstable());
        links.sort_unstable();
        links.dedup();
        Overview { tick, dots, cuts: links }
    }

    /// Surveys do not carry pressure. Checkpoints do.
    pub fn press(&mut self, checkpoint_parts: &[CheckpointPart]) {
        for body in checkpoint_parts.iter().flat_map(|checkpoint_part| checkpoint_part.bodies.iter()) {
            if let Some(index) = find(&self.dots, &body.id) {
                self.dots[index as usize].newtons = body.squeeze() as u16;
            }
        }
    }

    /// As `web/console/src/overview.ts` reads it: the tick, the number of dots, whether the digest differs
    /// from the log's, the dots, and the cuts.
    pub fn encode(&self, differs: bool) -> Vec<u8> {
        let counts = [self.dots.len() as u32, differs.into()];
        let (dots, cuts) = (bytemuck::cast_slice(&self.dots), bytemuck::cast_slice(&self.cuts));
        [&self.tick.0.to_le_bytes(), bytemuck::bytes_of(&counts), dots, cuts].concat()
    }
}

fn find(dots: &[Dot], body: &BodyId) -> Option<u32> {
    dots.binary_search_by_key(body, |dot| dot.body).ok().map(|index| index as u32)
}

#[cfg(test)]
mod tests {
    use quayside_cluster::protocol::message::{Contact, Sighting};

    use super::*;

    fn survey(tick: u64, lot: u16, bodies: &[(u32, u32)], contacts: &[(u32, u32)]) -> Survey {
        let sighting = |&(id, island)| Sighting { body: BodyId(id), island, ..Zeroable::zeroed() };
        Survey {
            tick: Tick(tick),
            lot: LotId(lot),
            sightings: bodies.iter().map(sighting).collect(),
            contacts: contacts.iter().map(|&(ours, id)| Contact { ours, theirs: BodyId(id) }).collect(),
            ..Survey::default()
        }
    }

    #[test]
    fn an_island_is_whole_across_its_cut_and_a_handed_off_body_is_drawn_once() {
        let overview = Overview::of_surveys(vec![
            survey(6, 2, &[(1, 0), (5, 0)], &[]),
            survey(12, 0, &[(1, 0), (3, 0), (5, 2)], &[(1, 2)]),
            survey(12, 1, &[(2, 0), (4, 0)], &[(0, 3)]),
        ]);
        let first = overview.dots[0].island;
        let dots = Vec::from_iter(overview.dots.iter().map(|dot| (dot.lot, dot.island == first)));
        assert_eq!(dots, [(0, true), (1, true), (0, true), (1, true), (0, false)]);
        assert_eq!(overview.cuts, [[1, 2]]);
    }
}
