//! Keeps a [`LiveView`] of a client's session, from when one is first asked for.

use std::time::Duration;

use quayside_wire::Stamped;
use quayside_world::{InputNumber, Venue};

use crate::{Event, LiveView, Session};

#[derive(Default)]
pub struct Viewer {
    view: Option<Box<LiveView>>,
    /// Of the latest input that the view has been given.
    given: InputNumber,
    /// What a view that starts late must still be told.
    venue: Option<Venue>,
    answered: Option<Stamped>,
}

impl Viewer {
    pub fn started(&self) -> Option<&LiveView> {
        self.view.as_deref()
    }

    pub fn view(&mut self, session: &mut Session, now: Duration) -> &mut LiveView {
        if self.view.is_none() {
            let view = self.view.insert(Box::default());
            self.venue.take().iter().for_each(|venue| view.set_venue(venue));
            session.body().into_iter().for_each(|body| view.set_body(body));
            let tick = session.fractional_tick(now).unwrap_or_default();
            self.answered.into_iter().for_each(|input| view.act(tick, input));
            self.given = self.answered.map_or(self.given, |it| it.number);
        }
        self.catch_up(session, now);
        self.view.as_mut().expect("it has just been made")
    }

    /// Call it before the session receives anything, which may answer an input.
    pub fn catch_up(&mut self, session: &mut Session, now: Duration) {
        let Some(view) = &mut self.view else { return };
        let tick = session.fractional_tick(now).unwrap_or_default();
        for &input in session.unanswered_inputs() {
            if input.number > self.given {
                self.given = input.number;
                view.act(tick, input);
            }
        }
        session.take_showings().for_each(|showing| view.add(showing));
        if session.crowd().is_none() {
            view.forget_far();
        }
    }

    pub fn hear(&mut self, session: &Session, now: Duration, event: &Event<'_>) {
        match (&mut self.view, event) {
            (Some(view), event) => view.hear(session.fractional_tick(now).unwrap_or_default(), event),
            (None, Event::Venue(venue)) => self.venue = Some(venue.clone()),
            (None, &Event::Answered { input, .. })
                if self.answered.is_none_or(|it| it.number < input.number) =>
            {
                self.answered = Some(input)
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use quayside_wire::SessionId;
    use quayside_world::Tick;

    use super::*;
    use crate::{CrowdWish, Showing};

    #[test]
    fn the_whole_crowd_leaves_the_view_as_soon_as_it_is_not_wanted() {
        let (mut viewer, mut session) = (Viewer::default(), Session::new("ticket", SessionId(1)));
        session.watch_crowd(CrowdWish::Decode);
        viewer.view(&mut session, Duration::ZERO).add(Showing { tick: Tick(30), ..Showing::default() });
        let slices = [CrowdWish::Decode, CrowdWish::None].map(|wish| {
            session.watch_crowd(wish);
            viewer.view(&mut session, Duration::ZERO).far().at(30.0, None).count()
        });
        assert_eq!(slices, [1, 0]);
    }
}
