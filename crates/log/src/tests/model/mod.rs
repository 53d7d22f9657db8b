//! Model-checks the marks that groups keep for each other. The model of one group is in the `consensus` crate.

mod mark_slots;
mod marks;
