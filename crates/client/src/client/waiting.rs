//! A player who is on their way in, through the venue's queue.

use std::io;

use tokio::sync::{oneshot, watch};

use super::{Admission, Client, Error, ending};
use crate::QueuePlace;

/// From [`Client::queue`]. Dropping it hangs up. The place is kept for five minutes, for any ticket of the same player.
pub struct Waiting {
    pub(super) client: Client,
    pub(super) places: watch::Receiver<Option<QueuePlace>>,
    pub(super) has_entered: oneshot::Receiver<()>,
}

impl Waiting {
    /// The player's place, whenever it or the guess of the wait has changed. None once the wait is over, one way or another.
    pub async fn next(&mut self) -> Option<QueuePlace> {
        self.places.changed().await.ok()?;
        *self.places.borrow_and_update()
    }

    /// Returns once the player can act, however long that takes.
    pub async fn enter(self) -> Result<Client, Error> {
        self.has_entered.await.map_err(|_| ending(&self.client.shared))?;
        Ok(self.client)
    }

    /// Stops waiting. Unlike a drop, it takes out a body that the venue has made just then, which takes about two seconds.
    pub async fn leave(self) -> Result<(), Error> {
        let Waiting { client, has_entered: _keeps_the_session, .. } = self;
        client.leave().await
    }

    /// As [`Client::renew_with`], for a ticket that may expire during the wait. It goes on holding afterwards.
    pub fn renew_with(&self, renew: impl FnMut() -> Option<Admission> + Send + 'static) -> io::Result<()> {
        self.client.renew_with(renew)
    }

    /// As [`Client::renew`].
    pub fn renew(&self, admission: Admission) -> io::Result<()> {
        self.client.renew(admission)
    }
}
