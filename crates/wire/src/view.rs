//! The one rounded form in which a body is shown to everyone (P5).

use bytemuck::{Pod, Zeroable};
use quayside_world::{Body, BodyId, Place, UNITS_PER_METRE};

/// A view's places are counted in these to the metre.
pub const STEPS_PER_METRE: u32 = 128;
/// And its elevation in these.
pub const RISES_PER_METRE: u32 = 50;

const UNITS_PER_STEP: i32 = UNITS_PER_METRE / STEPS_PER_METRE as i32;

/// What a client needs to draw a body. It is a pure function of the body's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct View {
    pub body: BodyId,
    /// In 128ths of a metre. Below 2 to the 22nd.
    pub x: u32,
    pub y: u32,
    /// Of its lowest point, in 50ths of a metre. At most [`View::HIGHEST`].
    pub z: u16,
    /// In 256ths of a turn anticlockwise from east.
    pub facing: u8,
    /// As [`Body::pose`].
    pub pose: u8,
}

impl View {
    /// 81.9 m.
    pub const HIGHEST: u16 = (1 << 12) - 1;

    #[inline]
    pub fn of(body: &Body) -> View {
        let rises = i64::from(body.elevation()) * i64::from(RISES_PER_METRE) + i64::from(UNITS_PER_METRE / 2);
        let [x, y] = View::steps(body.place());
        let z = (rises / i64::from(UNITS_PER_METRE)).clamp(0, View::HIGHEST.into()) as u16;
        View { body: body.id, x, y, z, facing: body.facing(), pose: body.pose() }
    }

    /// The nearest place that a view can hold.
    #[inline]
    pub fn steps(place: Place) -> [u32; 2] {
        [place.x, place.y].map(|at| (at.max(0) as u32 + UNITS_PER_STEP as u32 / 2) / UNITS_PER_STEP as u32)
    }

    pub fn place(self) -> Place {
        let units = |steps: u32| (steps as i32).saturating_mul(UNITS_PER_STEP);
        Place { x: units(self.x), y: units(self.y) }
    }

    /// East, north and up.
    pub fn metres(self) -> [f32; 3] {
        let along = |steps: u32| steps as f32 / STEPS_PER_METRE as f32;
        [along(self.x), along(self.y), f32::from(self.z) / RISES_PER_METRE as f32]
    }
}

/// A view as it is sent, made once by the body's owner and copied into every frame that shows it.
///
/// The bytes that are seldom needed come last, so a frame can leave them off without encoding anything:
/// `z low 8, facing, pose, x low 16, y low 16, id 32, x high 6, z next 2, y high 6, z top 2`. The three bytes after
/// those are never sent; they make copying one move, and the cluster keeps notes in them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub struct Record(pub [u8; 16]);

impl Record {
    /// The fewest bytes of a record that are ever sent, and the most.
    pub const NARROW: usize = 9;
    pub const WHOLE: usize = 13;
    /// A record without its high bytes of place must be nearer than this to its frame's anchor.
    pub const NEAR_STEPS: u32 = 1 << 15;

    #[inline]
    pub fn new(view: View) -> Record {
        let View { body, x, y, z, facing, pose } = view;
        let high = |at: u32, z: u16| (at >> 16) as u8 & 0x3f | (z as u8) << 6;
        let bytes = [(z as u8, 0), (facing, 1), (pose, 2), (high(x, z >> 8), 11), (high(y, z >> 10), 12)];
        let fields = bytes.map(|(byte, at)| (u32::from(byte), at)).into_iter();
        let fields = fields.chain([(x & 0xffff, 3), (y & 0xffff, 5), (body.0, 7)]);
        Record(fields.fold(0, |all, (field, at)| all | u128::from(field) << (8 * at)).to_le_bytes())
    }

    #[inline]
    pub fn body(&self) -> BodyId {
        BodyId(self.word(7))
    }

    #[inline]
    pub fn at(&self) -> [u32; 2] {
        let (low, high) = (self.word(3), self.word(11));
        [low & 0xffff | (high & 0x3f) << 16, low >> 16 | (high & 0x3f00) << 8]
    }

    /// Whether it is over 5.1 m up, so that only [`Record::WHOLE`] bytes tell its height.
    #[inline]
    pub fn is_high(&self) -> bool {
        self.word(11) & 0xc0c0 != 0
    }

    /// Taken from the record as one number, which stays in registers where single bytes would not.
    #[inline]
    fn word(&self, at: u32) -> u32 {
        (u128::from_le_bytes(self.0) >> (8 * at)) as u32
    }

    #[inline]
    pub fn is_performer(&self) -> bool {
        self.0[2] & Body::PERFORMER != 0
    }

    pub fn view(&self) -> View {
        let [x, y] = self.at();
        View { body: self.body(), x, y, z: height(&self.0), facing: self.0[1], pose: self.0[2] }
    }

    /// How many bytes it takes to send records with ids up to `highest`, that are at most `reach` steps from
    /// the anchor along each axis.
    #[inline]
    pub fn width(highest: BodyId, reach: u32) -> usize {
        match highest.0 {
            _ if reach >= Record::NEAR_STEPS => Record::WHOLE,
            ..0x1_0000 => 9,
            0x1_0000..0x100_0000 => 10,
            _ => 11,
        }
    }

    /// Reads the first 9, 10, 11 or 13 bytes of a record.
    #[inline]
    pub(crate) fn read(bytes: &[u8], anchor: [u32; 2]) -> View {
        let id = |at: usize| bytes.get(at).copied().unwrap_or(0);
        let place = |axis: usize| {
            let low = u16::from_le_bytes([bytes[3 + 2 * axis], bytes[4 + 2 * axis]]);
            let offset = low.wrapping_sub(anchor[axis] as u16) as i16;
            match bytes.get(11 + axis) {
                Some(&high) => u32::from(low) | u32::from(high & 0x3f) << 16,
                None => anchor[axis].wrapping_add_signed(offset.into()) & 0x3f_ffff,
            }
        };
        let body = BodyId(u32::from_le_bytes([bytes[7], bytes[8], id(9), id(10)]));
        View { body, x: place(0), y: place(1), z: height(bytes), facing: bytes[1], pose: bytes[2] }
    }
}

/// From as many bytes of a record as there are.
#[inline]
fn height(bytes: &[u8]) -> u16 {
    let two_bits = |at: usize| bytes.get(at).map_or(0, |&byte| u16::from(byte >> 6));
    u16::from(bytes[0]) | two_bits(11) << 8 | two_bits(12) << 10
}
