//! How far an import has got.

use std::fmt;
use std::sync::Mutex;

/// Another thread may show it while the import runs.
#[derive(Default)]
pub struct Progress(Mutex<(String, Option<f64>)>);

impl Progress {
    pub(crate) fn begin(&self, stage: impl Into<String>) {
        *self.0.lock().expect("nothing panics under it") = (stage.into(), None);
    }

    /// So much more of the stage is done.
    pub(crate) fn advance(&self, share: f64) {
        *self.0.lock().expect("nothing panics under it").1.get_or_insert(0.0) += share;
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        match &*self.0.lock().expect("nothing panics under it") {
            (stage, None) => write!(out, "{stage}"),
            (stage, Some(share)) => write!(out, "{stage}: {:.0}%", 100.0 * share),
        }
    }
}
