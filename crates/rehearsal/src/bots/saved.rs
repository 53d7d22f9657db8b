//! How a bot that moves is written out, with the fields that serde does not know.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zstd::bulk::{Compressor, Decompressor};

/// Most of a bot is the lists of its last frames, which are much alike. This level finds repeats and does no more.
const QUICK_COMPRESSION: i32 = -2;
const LARGEST_BOT: u64 = 1 << 30;

/// It keeps its buffers, as fresh memory costs more than the work.
pub struct Packer {
    compressor: Compressor<'static>,
    decompressor: Decompressor<'static>,
    plain: Vec<u8>,
    packed: Vec<u8>,
}

impl Packer {
    pub fn new() -> Packer {
        let compressor = Compressor::new(QUICK_COMPRESSION).expect("zstd has that level");
        Packer { compressor, decompressor: Decompressor::default(), plain: Vec::new(), packed: Vec::new() }
    }

    pub fn pack(&mut self, bot: &impl Serialize) -> io::Result<&[u8]> {
        self.plain.clear();
        postcard::to_io(bot, &mut self.plain).map_err(io::Error::other)?;
        self.packed.clear();
        self.packed.reserve(zstd::zstd_safe::compress_bound(self.plain.len()));
        self.compressor.compress_to_buffer(&self.plain, &mut self.packed)?;
        Ok(&self.packed)
    }

    pub fn unpack<T: DeserializeOwned>(&mut self, packed: &[u8]) -> io::Result<T> {
        let size = zstd::zstd_safe::get_frame_content_size(packed).ok().flatten();
        self.plain.clear();
        self.plain.reserve(size.unwrap_or(0).min(LARGEST_BOT) as usize);
        self.decompressor.decompress_to_buffer(packed, &mut self.plain)?;
        postcard::from_bytes(&self.plain).map_err(io::Error::other)
    }
}

/// It goes on with the same numbers.
pub mod rng {
    use fastrand::Rng;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(rng: &Rng, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_u64(rng.get_seed())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Rng, D::Error> {
        u64::deserialize(from).map(Rng::with_seed)
    }
}

pub mod point {
    use glam::Vec2;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(point: &Vec2, to: S) -> Result<S::Ok, S::Error> {
        point.to_array().serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec2, D::Error> {
        Deserialize::deserialize(from).map(Vec2::from_array)
    }
}

pub mod any_point {
    use glam::Vec2;
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(point: &Option<Vec2>, to: S) -> Result<S::Ok, S::Error> {
        point.map(|point| point.to_array()).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Vec2>, D::Error> {
        Ok(Option::deserialize(from)?.map(Vec2::from_array))
    }
}
