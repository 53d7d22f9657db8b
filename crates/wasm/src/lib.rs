//! The client's core, as the WebAssembly module that `web/client` wraps. `tools/build-wasm` builds it.
//!
//! Nothing here is logic. It exports calls, and turns Rust's values into those that the TypeScript types describe.
//! `Calls` in `web/client/src/core.ts` lists the exports.

mod body;
mod crowd;
mod down;
mod frame;
mod js;
mod objects;
mod session;
mod show;
mod up;
mod venue;
mod view;

/// Exports functions whose arguments are [`FromJs`](js::FromJs), and whose result is [`ToJs`](js::ToJs).
/// One whose arguments cannot be read throws, and does nothing.
/// After `impl Type`, each takes the handle of such an object first.
macro_rules! exports {
    (impl $object:ty; $(fn $name:ident($this:ident $(, $argument:ident: $type:ty)*) $body:block)*) => {
        $crate::exports! {$(
            fn $name(handle: usize $(, $argument: $type)*) {
                $crate::objects::with(handle, |$this: &mut $object| $crate::js::ToJs::to_js(&$body))
            }
        )*}
    };
    ($(fn $name:ident($($argument:ident: $type:ty),*) $body:block)*) => {$(
        #[allow(unsafe_code)]
        // SAFETY: the module is linked with nothing else.
        #[cfg_attr(target_family = "wasm", unsafe(no_mangle))]
        #[cfg_attr(not(target_family = "wasm"), allow(dead_code))]
        extern "C" fn $name() -> $crate::js::Js {
            let _places = &mut (0..);
            $(let $argument: $type = $crate::js::Js::argument(_places.next().unwrap_or(0));)*
            if $crate::js::Js::has_failed() {
                return $crate::js::Js::UNDEFINED;
            }
            $crate::js::ToJs::to_js(&$body)
        }
    )*};
}
pub(crate) use exports;
