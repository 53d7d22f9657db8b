//! Showings, drawing them, and a broadcast's clips. The crowd crosses as columns, with one typed array for each field.

use std::time::Duration;

use quayside_client::{ClipDecoder, Drawing, Run, Showing, Track, WholeCrowd};
use quayside_wire::broadcast::Clip;
use quayside_wire::{Malformed, Passage, Size};
use quayside_world::BodyId;

use crate::js::{Element, FromJs, Js, ToJs, object};
use crate::{exports, frame, objects, show};

impl ToJs for Showing {
    fn to_js(&self) -> Js {
        fn column<T: Element, const EACH: usize>(
            tracks: &[Track],
            field: impl Fn(&Track) -> [T; EACH],
        ) -> Js {
            Js::array(Vec::from_iter(tracks.iter().map(field)).as_flattened())
        }
        let (tracks, leavers) = (&self.tracks, &self.leavers);
        object! {
            tick: self.tick,
            body: column(tracks, |it| [it.body.0]),
            at: column(tracks, |it| it.at),
            way: column(tracks, |it| it.way),
            bend: tracks.iter().any(|it| it.bend != [0.0; 2]).then(|| column(tracks, |it| it.bend)),
            facing: column(tracks, |it| [it.facing]),
            turn: column(tracks, |it| [it.turn]),
            pose: column(tracks, |it| [it.pose]),
            earlierPose: column(tracks, |it| [it.earlier_pose]),
            onset: column(tracks, |it| [it.onset]),
            walks: column(tracks, |it| [u8::from(it.walks)]),
            size: column(tracks, |it| [it.size.eighths()]),
            leastSize: column(tracks, |it| [it.least_size.eighths()]),
            stay: tracks.iter().any(|it| it.stay != 0).then(|| column(tracks, |it| [it.stay])),
            leavers: (!leavers.is_empty()).then(|| Js::list(leavers)),
        }
    }
}

impl FromJs for Showing {
    fn from_js(it: Js) -> Showing {
        let count: usize = it.get::<Js>("body").get("length");
        let body = it.get::<Js>("body").elements::<u32>(count);
        let floats = |name, each| it.get::<Js>(name).elements::<f32>(each * count);
        let bytes = |name| it.get::<Js>(name).elements::<u8>(count);
        let (at, way, bend) = (floats("at", 3), floats("way", 3), floats("bend", 2));
        let (at, way, bend) = (at.as_chunks().0, way.as_chunks().0, bend.as_chunks().0);
        let (facing, turn) = (floats("facing", 1), floats("turn", 1));
        let [pose, earlier_pose, onset, walks, size, least_size, stay] =
            ["pose", "earlierPose", "onset", "walks", "size", "leastSize", "stay"].map(bytes);
        let track = |nth: usize| Track {
            body: BodyId(body[nth]),
            at: at[nth],
            way: way[nth],
            bend: bend[nth],
            facing: facing[nth],
            turn: turn[nth],
            pose: pose[nth],
            earlier_pose: earlier_pose[nth],
            onset: onset[nth],
            walks: walks[nth] != 0,
            size: Size::from_eighths(size[nth]),
            least_size: Size::from_eighths(least_size[nth]),
            stay: stay[nth],
        };
        let leavers = it.get::<Option<_>>("leavers").unwrap_or_default();
        Showing { tick: it.get("tick"), tracks: (0..count).map(track).collect(), leavers }
    }
}

impl ToJs for Passage {
    fn to_js(&self) -> Js {
        object! { body: self.body, thirds: self.thirds, way: Js::list(self.way) }
    }
}

impl FromJs for Passage {
    fn from_js(it: Js) -> Passage {
        Passage { body: it.get("body"), thirds: it.get("thirds"), way: it.get("way") }
    }
}

/// A drawing, and the columns that were last drawn from it.
#[derive(Default)]
struct Canvas {
    drawing: Drawing,
    body: Vec<u32>,
    position: Vec<[f32; 3]>,
    velocity: Vec<[f32; 2]>,
    facing: Vec<f32>,
    pose: Vec<u8>,
    size: Vec<u8>,
    /// Where each run ends in the columns. Each is in order of body.
    ends: Vec<usize>,
}

impl Canvas {
    fn draw(&mut self, tick: f64, since_beat: Option<f32>) -> Js {
        let runs: Vec<Run> = self.drawing.at(tick, since_beat).flatten().collect();
        let room = runs.iter().map(|run| run.most()).sum();
        fn fit<T: Element>(column: &mut Vec<T>, room: usize) -> &mut [T] {
            column.resize(room, T::zeroed());
            &mut column[..room]
        }
        self.position.resize(room, [0.0; 3]);
        self.velocity.resize(room, [0.0; 2]);
        let (position, velocity) = (&mut self.position[..room], &mut self.velocity[..room]);
        let (body, facing) = (fit(&mut self.body, room), fit(&mut self.facing, room));
        let (pose, size) = (fit(&mut self.pose, room), fit(&mut self.size, room));
        let mut count = 0;
        self.ends.clear();
        for run in &runs {
            run.each(|it| {
                (body[count], position[count], velocity[count]) = (it.body.0, it.metres, it.velocity);
                (facing[count], pose[count], size[count]) = (it.facing, it.pose, it.size.eighths());
                count += 1;
            });
            self.ends.push(count);
        }
        object! {
            slices: runs.len() / 2,
            body: Js::lend(&body[..count]),
            position: Js::lend(position[..count].as_flattened()),
            velocity: Js::lend(velocity[..count].as_flattened()),
            facing: Js::lend(&facing[..count]),
            pose: Js::lend(&pose[..count]),
            size: Js::lend(&size[..count]),
        }
    }

    fn index_of(&self, body: u32) -> Option<usize> {
        let mut start = 0;
        self.ends.iter().find_map(|&end| {
            let start = std::mem::replace(&mut start, end);
            let run = &self.body[start..end];
            let slice_of = |body: u32| u64::from(body) % quayside_wire::SLICES;
            run.first().filter(|&&first| slice_of(first) == slice_of(body))?;
            Some(start + run.binary_search(&body).ok()?)
        })
    }
}

fn read_clip(decoder: &mut ClipDecoder, file: &[u8]) -> Result<Js, Malformed> {
    let clip = Clip::decode(file)?;
    let performers = clip.performers.iter().map(|it| object! { body: it.body, name: it.name, look: it.look });
    let stage = clip.stage.iter().map(|(tick, records)| {
        let views = Vec::from_iter(records.iter().map(|it| frame::numbers_of(it.view(), it.size())));
        object! { tick: tick, views: Js::views(&views) }
    });
    Ok(object! {
        last: clip.last,
        timeMs: clip.time.0 as f64 / 1000.0,
        venue: Js::text(&["venues/", &show::hex(&clip.venue.to_be_bytes()), ".bin"].concat()),
        showings: Js::list(decoder.showings(&clip)?),
        performers: Js::list(performers),
        stage: Js::list(stage),
        cues: Js::list(&clip.cues),
    })
}

exports! {
    fn crowd_delay(round_trip: Duration) { WholeCrowd::delay(round_trip) }
    fn crowd_new() { objects::keep(Canvas::default()) }
    fn clips_new() { objects::keep(ClipDecoder::default()) }
}

exports! {
    impl Canvas;
    fn crowd_add(it, showing: Showing) { it.drawing.add(showing) }
    fn crowd_draw(it, tick: f64, since_beat: Option<f32>) { it.draw(tick, since_beat) }
    fn crowd_index_of(it, body: u32) { it.index_of(body) }
}

exports! {
    impl ClipDecoder;
    fn clips_decode(it, file: Js) { read_clip(it, &file.to_bytes()) }
}
