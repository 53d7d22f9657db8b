/// A bad option or a bad file, in words that say what to change. A command that fails with one exits 2.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Misuse(pub String);

/// Makes a [`Misuse`] as `format!` makes a string.
#[macro_export]
macro_rules! misuse {
    ($($words:tt)*) => {
        $crate::Misuse(format!($($words)*))
    };
}
