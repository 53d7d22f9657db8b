//! The client as a node of Godot 4. It only converts values: the session and the view are the C library's.

mod arguments;
mod client;
mod session;
mod space;

use godot::prelude::*;

struct Quayside;

#[gdextension]
unsafe impl ExtensionLibrary for Quayside {}
