//! Unpacks Draco and meshopt, so that the rest of the importer, and the page, see only plain buffers.

use draco_core::{DecodeLimits, DecoderBuffer, Mesh, MeshDecoder};
use gltf::json::Index;
use gltf::json::accessor::{Accessor, ComponentType, GenericComponentType, Type};
use gltf::json::buffer::View;
use gltf::json::mesh::{Mode, Primitive, Semantic};
use gltf::json::validation::Checked;
use meshoptimizer_rs::{Workspace, codec};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::file::{File, index, list};
use crate::limits::MOST_UNPACKED_BYTES;
use crate::sources::Source;
use crate::{Unusable, accessor};

const DRACO: &str = "KHR_draco_mesh_compression";
const MESHOPT: [&str; 2] = ["EXT_meshopt_compression", "KHR_meshopt_compression"];
pub const EXTENSIONS: [&str; 3] = [DRACO, MESHOPT[0], MESHOPT[1]];

/// What meshopt adds to a buffer view.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct PackedView {
    buffer: usize,
    #[serde(default)]
    byte_offset: usize,
    byte_length: usize,
    byte_stride: usize,
    count: usize,
    mode: String,
    filter: Option<String>,
}

struct Unpacker<'f, 'a> {
    file: &'f mut File<'a>,
    /// So far.
    bytes: usize,
}

/// What is damaged becomes a buffer that cannot be had, so it is told with the node that needs it.
pub fn unpack(file: &mut File) -> Result<(), Unusable> {
    let mut unpacker = Unpacker { file, bytes: 0 };
    (0..unpacker.file.root.buffer_views.len()).try_for_each(|view| unpacker.meshopt(view))?;
    for mesh in 0..unpacker.file.root.meshes.len() {
        (0..unpacker.file.root.meshes[mesh].primitives.len())
            .try_for_each(|nth| unpacker.draco(mesh, nth))?;
    }
    Ok(())
}

impl Unpacker<'_, '_> {
    fn meshopt(&mut self, view: usize) -> Result<(), Unusable> {
        let extensions = &self.file.json["bufferViews"][view]["extensions"];
        let Some(packed) = MESHOPT.iter().find_map(|name| extensions.get(name)) else { return Ok(()) };
        let packed = PackedView::deserialize(packed).map_err(damaged);
        let length = packed.as_ref().map_or(0, |it| it.count.saturating_mul(it.byte_stride));
        self.make_room(length, &format!("buffer view {view}"))?;
        let unpacked = packed.and_then(|packed| packed.unpack(self.file));
        let byte_stride = self.file.root.buffer_views[view].byte_stride;
        self.file.root.buffer_views[view] = View { byte_stride, ..self.view_of(unpacked) };
        Ok(())
    }

    fn draco(&mut self, mesh: usize, nth: usize) -> Result<(), Unusable> {
        let written = &self.file.json["meshes"][mesh];
        let Some(packed) =
            list(&written["primitives"]).get(nth).and_then(|it| it["extensions"].get(DRACO)).cloned()
        else {
            return Ok(());
        };
        let name = written.get("name").map_or(format!("mesh {mesh}"), |name| format!("the mesh {name}"));
        let mut primitive = self.file.root.meshes[mesh].primitives[nth].clone();
        match decode_draco(self.file, &packed) {
            Ok((decoded, source)) => {
                self.take_over(&decoded, &packed["attributes"], source, &mut primitive, &name)?
            }
            Err(why) => {
                _ = primitive.attributes.insert(
                    Checked::Valid(Semantic::Positions),
                    self.accessor(Err(why), ComponentType::F32, Type::Vec3),
                )
            }
        }
        self.file.root.meshes[mesh].primitives[nth] = primitive;
        Ok(())
    }

    /// Gives a primitive new accessors, for a Draco mesh's faces and for the attributes that have these `ids` in it.
    fn take_over(
        &mut self,
        mesh: &Mesh,
        ids: &Value,
        source: Source<'static>,
        primitive: &mut Primitive,
        name: &str,
    ) -> Result<(), Unusable> {
        self.make_room(12 * mesh.num_faces(), name)?;
        let corners = mesh.faces().as_flattened().iter().flat_map(|point| point.0.to_le_bytes());
        primitive.indices =
            Some(self.accessor(Ok(source.unpacked(corners.collect())), ComponentType::U32, Type::Scalar));
        primitive.mode = Checked::Valid(Mode::Triangles);
        for (semantic, accessor) in &mut primitive.attributes {
            let Checked::Valid(
                semantic @ (Semantic::Positions | Semantic::TexCoords(_) | Semantic::Colors(0)),
            ) = semantic
            else {
                continue;
            };
            let values =
                index(&ids[semantic.to_string()]).and_then(|id| mesh.attribute_by_unique_id(id as u32));
            let Some((values, declared)) = values.zip(self.file.root.get(*accessor)) else { continue };
            let (Checked::Valid(shape), unit) = (declared.type_, accessor::unit(declared).unwrap_or(1.0))
            else {
                continue;
            };
            self.make_room(4 * mesh.num_points() * shape.multiplicity(), name)?;
            let numbers = values.read_f32s(mesh.num_points(), shape.multiplicity());
            let bytes = numbers.into_iter().flat_map(|number| (number / unit as f32).to_le_bytes());
            *accessor = self.accessor(Ok(source.unpacked(bytes.collect())), ComponentType::F32, shape);
        }
        Ok(())
    }

    fn make_room(&mut self, bytes: usize, name: &str) -> Result<(), Unusable> {
        self.bytes = self.bytes.saturating_add(bytes);
        if self.bytes > MOST_UNPACKED_BYTES {
            let most = MOST_UNPACKED_BYTES >> 20;
            return Err(Unusable(format!(
                "unpacks to over {most} MiB, with {name}; export it with less detail"
            )));
        }
        Ok(())
    }

    fn accessor(
        &mut self,
        buffer: Result<Source<'static>, String>,
        kind: ComponentType,
        shape: Type,
    ) -> Index<Accessor> {
        let view = self.view_of(buffer);
        let count = view.byte_length.0 as usize / (kind.size() * shape.multiplicity());
        let accessor = json!({ "bufferView": self.file.root.push(view), "componentType": GenericComponentType(kind), "type": shape, "count": count });
        self.file.root.push(Accessor::deserialize(accessor).expect("it has all that an accessor needs"))
    }

    fn view_of(&mut self, buffer: Result<Source<'static>, String>) -> View {
        let length = buffer.as_ref().map_or(0, |it| it.bytes.len());
        self.file.buffers.push(buffer);
        View::deserialize(json!({ "buffer": self.file.buffers.len() - 1, "byteLength": length }))
            .expect("it has all that a view needs")
    }
}

impl PackedView {
    fn unpack(&self, file: &File) -> Result<Source<'static>, String> {
        let (source, bytes) = file.slice(self.buffer, self.byte_offset, self.byte_length)?;
        Ok(source.unpacked(self.decode(bytes).map_err(damaged)?))
    }

    /// The library's one call for a view refuses the newer extension's attributes, so those take two.
    fn decode(&self, bytes: &[u8]) -> Result<Vec<u8>, meshoptimizer_rs::Error> {
        let (count, stride, room) = (self.count, self.byte_stride, &mut Workspace::default());
        let mut items = match codec::Mode::parse(&self.mode)? {
            codec::Mode::Attributes => codec::decode_vertex_buffer(count, stride, bytes, room)?,
            mode => codec::decode_buffer_view(mode, codec::Filter::None, count, stride, bytes, room)?,
        };
        match self.filter.as_deref() {
            None | Some("NONE") => {}
            Some("OCTAHEDRAL") => codec::decode_filter_oct(&mut items, count, stride, room)?,
            Some("QUATERNION") => codec::decode_filter_quat(&mut items, count, stride, room)?,
            Some("EXPONENTIAL") => codec::decode_filter_exp(&mut items, count, stride, room)?,
            Some("COLOR") => codec::decode_filter_color(&mut items, count, stride, room)?,
            Some(_) => return Err(meshoptimizer_rs::Error::InvalidParameter),
        }
        Ok(items)
    }
}

/// With an empty source from the same place.
fn decode_draco(file: &File, packed: &Value) -> Result<(Mesh, Source<'static>), String> {
    let (source, bytes) = file.view(index(&packed["bufferView"]).unwrap_or(usize::MAX))?;
    // The decoder's own tables take several times what it gives.
    let (most, mut mesh) = (MOST_UNPACKED_BYTES as u64, Mesh::new());
    let limits = DecodeLimits::default().with_max_decoded_bytes(most).with_max_faces(most / 64);
    MeshDecoder::new()
        .decode(&mut DecoderBuffer::new(bytes).with_limits(limits), &mut mesh)
        .map_err(damaged)?;
    Ok((mesh, source.unpacked(Vec::new())))
}

fn damaged(why: impl std::fmt::Display) -> String {
    format!("its compressed data cannot be unpacked ({why})")
}
