//! What the tests of scenes share.

use base64::prelude::{BASE64_STANDARD, Engine};
use quayside_world::scenes::{Faults, Movement, Scene};
use quayside_world::{Ground, Place, PlayerRole, VenueFile, metres};
use serde_json::{Value, json};

use crate::file::File;
use crate::model::{Model, Shape};
use crate::{Baked, bake};

pub const STAGE: [f64; 4] = [12.0, 0.0, 28.0, 6.0];
pub const YARD: [f64; 4] = [0.0, 0.0, 40.0, 30.0];

/// A baked scene, asked about in the scene's own metres.
pub struct Site(pub Baked);

impl Site {
    pub fn of(glb: &[u8]) -> Site {
        let baked = bake(glb, "".as_ref()).unwrap();
        assert_eq!(VenueFile::from_toml("", &baked.file.to_toml()).as_ref(), Ok(&baked.file));
        Site(baked)
    }

    /// These shapes on a floor that runs on under them.
    pub fn yard(shapes: impl IntoIterator<Item = Shape>) -> Site {
        Site::of(&yard(shapes).glb())
    }

    pub fn place(&self, [x, y]: [f64; 2]) -> Place {
        Place::from_metres(x + self.0.offset[0], y + self.0.offset[1])
    }

    #[track_caller]
    pub fn assert_floors(&self, floors: &[([f64; 2], Option<f64>)]) {
        let ground = Ground::new(&self.0.file.venue);
        for &(at, wanted) in floors {
            let floor = ground.floor_at(self.place(at), PlayerRole::Performer);
            let floor = floor.map(|floor| metres(floor) - self.0.offset[2]);
            let is_right = floor.zip(wanted).map_or(floor == wanted, |(a, b)| (a - b).abs() < 0.005);
            assert!(is_right, "the floor at {at:?} is {floor:?}, not {wanted:?}: {:#?}", self.0.problems);
        }
    }

    /// Each problem has one of these words and lies within 3 m of its place, and each word is in some problem.
    #[track_caller]
    pub fn assert_problems(&self, wanted: &[(&str, [f64; 2])]) {
        let (problems, [east, north, _]) = (&self.0.problems, self.0.offset);
        let fits = |problem: &crate::Problem, &(word, [x, y]): &(&str, [f64; 2])| {
            problem.what.contains(word) && (problem.at[0] - x - east).hypot(problem.at[1] - y - north) < 3.0
        };
        assert!(problems.iter().all(|it| wanted.iter().any(|one| fits(it, one))), "{problems:#?}");
        assert!(wanted.iter().all(|one| problems.iter().any(|it| fits(it, one))), "{problems:#?}");
    }

    pub fn scenery(&self) -> File<'_> {
        File::read(self.0.file.scenery.as_ref().unwrap(), "/nowhere".as_ref()).unwrap()
    }

    /// Its scenery needs nothing else, and bakes to the very same slabs.
    #[track_caller]
    pub fn assert_drawn_as_baked(&self) {
        assert!(self.scenery().json["extensionsRequired"].is_null());
        let drawn = Site::of(self.0.file.scenery.as_ref().unwrap());
        assert_eq!(drawn.0.file.venue.terrain.slabs(), self.0.file.venue.terrain.slabs());
    }

    /// Where someone is after walking straight at a place for 15 s.
    pub fn walk(&self, from: [f64; 2], to: [f64; 2]) -> [f64; 3] {
        self.walk_on(None, from, to)
    }

    /// The same from a floor that need not be the lowest.
    pub fn walk_on(&self, floor: Option<f64>, from: [f64; 2], to: [f64; 2]) -> [f64; 3] {
        let (mut scene, mut faults) = (Scene::new(self.0.file.venue.clone(), 1), Faults::default());
        scene.add(self.place(from), Movement::Walk { to: self.place(to) }.into());
        match floor {
            Some(z) => scene.bodies[0] = scene.bodies[0].at_elevation(quayside_world::units(z + 0.01)),
            None => scene.set_down(),
        }
        (0..450).for_each(|_| scene.step_checked(&mut faults));
        assert_eq!(faults, Faults::default());
        let body = scene.bodies[0];
        let at = [body.place().x, body.place().y, body.elevation()];
        [0, 1, 2].map(|axis| ((metres(at[axis]) - self.0.offset[axis]) * 2.0).round() / 2.0)
    }
}

pub fn yard(shapes: impl IntoIterator<Item = Shape>) -> Model {
    let mut model = Model::default();
    model.solid("floor", &Shape::level(YARD, 0.0));
    shapes.into_iter().for_each(|shape| _ = model.solid("thing", &shape));
    model
}

pub fn inside_out(shape: Shape) -> Shape {
    Shape(shape.0.into_iter().map(|[a, b, c]| [a, c, b]).collect())
}

/// A floor, and a stage of 1.2 m over [`STAGE`], which is node and mesh 1.
pub fn staged() -> Model {
    yard([Shape::cuboid(STAGE, 0.0, 1.2)])
}

/// A scene as a .gltf, whose buffers are data URIs.
pub struct Gltf {
    pub json: Value,
    /// The first buffer.
    pub bin: Vec<u8>,
}

impl Gltf {
    pub fn of(model: &Model) -> Gltf {
        let glb = model.glb();
        let File { mut json, buffers, .. } = File::read(&glb, "".as_ref()).unwrap();
        let bin = buffers[0].as_ref().unwrap().bytes.to_vec();
        json["buffers"][0]["uri"] = data_uri(&bin).into();
        Gltf { json, bin }
    }

    pub fn add(&mut self, kind: &str, item: Value) -> usize {
        let items = self.json[kind].as_array_mut().unwrap();
        items.push(item);
        items.len() - 1
    }

    /// In a buffer of its own, which has the same index.
    pub fn view(&mut self, bytes: &[u8]) -> usize {
        let buffer = self.add("buffers", json!({ "uri": data_uri(bytes), "byteLength": bytes.len() }));
        self.add("bufferViews", json!({ "buffer": buffer, "byteLength": bytes.len() }))
    }

    pub fn floats<const N: usize>(&mut self, items: &[[f32; N]]) -> usize {
        let view = self.view(&Vec::from_iter(items.as_flattened().iter().flat_map(|it| it.to_le_bytes())));
        self.add("accessors", json!({ "bufferView": view, "componentType": 5126, "type": format!("VEC{N}"), "count": items.len() }))
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.json.to_string().into_bytes()
    }
}

pub fn data_uri(bytes: &[u8]) -> String {
    format!("data:application/octet-stream;base64,{}", BASE64_STANDARD.encode(bytes))
}
