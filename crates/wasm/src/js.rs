//! JavaScript's values, made and read through the functions that `web/client/src/core.ts` provides.

use std::sync::Arc;
use std::time::Duration;

use bytemuck::Pod;
use quayside_wire::{CueNumber, ListPlace, PartName, PlayerId, SessionId, Time};
use quayside_world::{BodyId, Digest, InputNumber, Tick};

/// A place in the list of values that lasts for one call. The list starts with `undefined`, `null`, `false` and `true`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(transparent)]
pub struct Js(u32);

// SAFETY: these are the signatures in core.ts. None throws or calls back, and only `js_copy` writes to this memory.
#[allow(unsafe_code)]
#[link(wasm_import_module = "js")]
unsafe extern "C" {
    safe fn js_number(value: f64) -> Js;
    safe fn js_bigint(value: u64) -> Js;
    safe fn js_text(start: *const u8, bytes: usize) -> Js;
    /// The same for a constant, which is decoded once.
    safe fn js_word(start: *const u8, bytes: usize) -> Js;
    /// A typed array with a copy of so many elements, or if it is `lent` one that lies over this memory.
    safe fn js_array(kind: u32, start: *const u8, count: usize, is_lent: bool) -> Js;
    /// From seven numbers each.
    safe fn js_views(start: *const [u32; 7], count: usize) -> Js;
    safe fn js_list() -> Js;
    safe fn js_push(list: Js, item: Js);
    safe fn js_object() -> Js;
    safe fn js_set(object: Js, key: *const u8, bytes: usize, value: Js);
    /// Has the call throw a `Malformed`, or else a `TypeError`, once it has returned.
    safe fn js_fail(is_malformed: bool, why: Js);
    safe fn js_has_failed() -> bool;

    safe fn js_argument(nth: u32) -> Js;
    /// Gives `undefined` for `null` too, as `js_argument` does.
    safe fn js_get(object: Js, key: Js) -> Js;
    safe fn js_to_number(value: Js) -> f64;
    /// Its `nth` lowest 64 bits.
    safe fn js_to_bigint(value: Js, nth: usize) -> u64;
    safe fn js_to_utf8(value: Js) -> Js;
    fn js_copy(array: Js, kind: u32, to: *mut u8, count: usize);
}

pub trait ToJs {
    fn to_js(&self) -> Js;
}

pub trait FromJs {
    fn from_js(value: Js) -> Self;
}

/// What a typed array holds. `KIND` is its place in `ARRAYS`, in core.ts.
pub trait Element: Pod {
    const KIND: u32;
}

impl Element for u8 {
    const KIND: u32 = 0;
}

impl Element for u32 {
    const KIND: u32 = 1;
}

impl Element for f32 {
    const KIND: u32 = 2;
}

/// An object with these fields, less those that are `undefined`. `base;` in front adds them to another.
macro_rules! object {
    ($($key:ident: $value:expr),* $(,)?) => { $crate::js::object! { $crate::js::Js::object(); $($key: $value),* } };
    ($base:expr; $($key:ident: $value:expr),* $(,)?) => {
        $crate::js::ToJs::to_js(&$base)$(.with(stringify!($key), $crate::js::ToJs::to_js(&$value)))*
    };
}
pub(crate) use object;

/// An enum without data goes by the names of its variants.
macro_rules! names {
    ($($name:ty { $($variant:ident),* })*) => {$(
        impl $crate::js::ToJs for $name {
            fn to_js(&self) -> $crate::js::Js {
                $crate::js::Js::word(match self { $(Self::$variant => stringify!($variant)),* })
            }
        }
    )*};
}
pub(crate) use names;

impl Js {
    pub const UNDEFINED: Js = Js(0);

    pub fn argument<T: FromJs>(nth: u32) -> T {
        T::from_js(js_argument(nth))
    }

    pub fn word(word: &'static str) -> Js {
        js_word(word.as_ptr(), word.len())
    }

    pub fn text(text: &str) -> Js {
        js_text(text.as_ptr(), text.len())
    }

    pub fn bigint(value: u64) -> Js {
        js_bigint(value)
    }

    pub fn array<T: Element>(elements: &[T]) -> Js {
        js_array(T::KIND, elements.as_ptr().cast(), elements.len(), false)
    }

    /// It holds only until the next call.
    pub fn lend<T: Element>(elements: &[T]) -> Js {
        js_array(T::KIND, elements.as_ptr().cast(), elements.len(), true)
    }

    pub fn views(views: &[[u32; 7]]) -> Js {
        js_views(views.as_ptr(), views.len())
    }

    pub fn list(items: impl IntoIterator<Item: ToJs>) -> Js {
        let list = js_list();
        items.into_iter().for_each(|item| list.push(item.to_js()));
        list
    }

    pub fn empty_list() -> Js {
        js_list()
    }

    pub fn push(self, item: Js) {
        js_push(self, item)
    }

    pub fn object() -> Js {
        js_object()
    }

    #[inline(never)]
    pub fn with(self, key: &'static str, value: Js) -> Js {
        if value != Js::UNDEFINED {
            js_set(self, key.as_ptr(), key.len(), value);
        }
        self
    }

    pub fn get<T: FromJs>(self, key: &'static str) -> T {
        T::from_js(self.field(key))
    }

    #[inline(never)]
    fn field(self, key: &'static str) -> Js {
        js_get(self, Js::word(key))
    }

    pub fn at<T: FromJs>(self, index: usize) -> T {
        T::from_js(js_get(self, index.to_js()))
    }

    pub fn to_bigint(self) -> u64 {
        js_to_bigint(self, 0)
    }

    pub fn word_of_bigint(self, nth: usize) -> u64 {
        js_to_bigint(self, nth)
    }

    /// An array of at most `count` elements, with zeros for those that it lacks.
    #[allow(unsafe_code)]
    pub fn elements<T: Element>(self, count: usize) -> Vec<T> {
        let mut elements = vec![T::zeroed(); count];
        // SAFETY: it writes at most `count` elements, and any bits are a `Pod`.
        unsafe { js_copy(self, T::KIND, elements.as_mut_ptr().cast(), count) };
        elements
    }

    pub fn to_bytes(self) -> Vec<u8> {
        self.elements(self.get("length"))
    }

    pub fn has_failed() -> bool {
        js_has_failed()
    }

    pub fn malformed(why: &'static str) -> Js {
        js_fail(true, Js::word(why));
        Js::UNDEFINED
    }

    pub fn type_error(why: &'static str) -> Js {
        js_fail(false, Js::word(why));
        Js::UNDEFINED
    }
}

macro_rules! numbers {
    ($($number:ty),*) => {$(
        impl ToJs for $number {
            fn to_js(&self) -> Js {
                js_number(*self as f64)
            }
        }

        impl FromJs for $number {
            fn from_js(value: Js) -> $number {
                js_to_number(value) as $number
            }
        }
    )*};
}

// A `u64` is exact up to 2^53, which holds every tick, and every time until the year 2255.
numbers!(u8, i8, u16, u32, i32, u64, i64, usize, f32, f64);

macro_rules! wrappers {
    ($to:expr, $from:expr; $($wrapper:ident),*) => {$(
        impl ToJs for $wrapper {
            fn to_js(&self) -> Js {
                $to(&self.0)
            }
        }

        impl FromJs for $wrapper {
            fn from_js(value: Js) -> $wrapper {
                $wrapper($from(value))
            }
        }
    )*};
}

wrappers!(ToJs::to_js, FromJs::from_js; BodyId, CueNumber, InputNumber, ListPlace, Tick, Time);
// These use all of their 64 bits.
wrappers!(|it: &u64| Js::bigint(*it), Js::to_bigint; Digest, PartName, PlayerId, SessionId);

impl ToJs for Js {
    fn to_js(&self) -> Js {
        *self
    }
}

impl FromJs for Js {
    fn from_js(value: Js) -> Js {
        value
    }
}

impl ToJs for () {
    fn to_js(&self) -> Js {
        Js::UNDEFINED
    }
}

impl ToJs for bool {
    fn to_js(&self) -> Js {
        Js(2 + u32::from(*self))
    }
}

impl FromJs for bool {
    fn from_js(value: Js) -> bool {
        value != Js::UNDEFINED && js_to_number(value) != 0.0
    }
}

/// In microseconds. [`Duration::MAX`] is never.
impl ToJs for Duration {
    fn to_js(&self) -> Js {
        js_number(if *self == Duration::MAX { f64::INFINITY } else { self.as_micros() as u64 as f64 })
    }
}

impl FromJs for Duration {
    fn from_js(value: Js) -> Duration {
        Duration::from_micros(u64::from_js(value))
    }
}

impl ToJs for Arc<str> {
    fn to_js(&self) -> Js {
        Js::text(self)
    }
}

impl FromJs for String {
    fn from_js(value: Js) -> String {
        String::from_utf8(js_to_utf8(value).to_bytes()).unwrap_or_default()
    }
}

impl<T: ToJs> ToJs for &T {
    fn to_js(&self) -> Js {
        T::to_js(self)
    }
}

impl<T: ToJs> ToJs for Option<T> {
    fn to_js(&self) -> Js {
        self.as_ref().map_or(Js::UNDEFINED, T::to_js)
    }
}

impl<T: FromJs> FromJs for Option<T> {
    fn from_js(value: Js) -> Option<T> {
        (value != Js::UNDEFINED).then(|| T::from_js(value))
    }
}

impl<T: ToJs> ToJs for Result<T, quayside_wire::Malformed> {
    fn to_js(&self) -> Js {
        self.as_ref().map_or_else(|error| Js::malformed(error.0), T::to_js)
    }
}

impl<T: FromJs> FromJs for Vec<T> {
    fn from_js(list: Js) -> Vec<T> {
        (0..list.get("length")).map(|nth| list.at(nth)).collect()
    }
}

impl<T: FromJs, const COUNT: usize> FromJs for [T; COUNT] {
    fn from_js(list: Js) -> [T; COUNT] {
        std::array::from_fn(|nth| list.at(nth))
    }
}
