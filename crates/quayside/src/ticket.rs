use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use quayside_host::clock::wall_time;
use quayside_host::{Config, keys, misuse};
use quayside_wire::{Area, BadTicket, LoginId, MAX_TICKET_BYTES, MayFind, PlayerId, Profile, Ticket};
use quayside_world::{Access, Passes, PlayerRole, Venue};

use crate::admission::WayIn;

/// Prints a ticket, or several, one a line.
#[derive(clap::Args)]
#[command(after_help = "Example:\n  quayside ticket --config show/cluster.toml --player 7 --zone pit")]
pub struct Options {
    /// The cluster's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// The player's id: any text of up to 255 bytes. The same id comes back to the same body
    #[arg(long, value_name = "ID", allow_hyphen_values = true, default_value = "1")]
    player: LoginId,
    /// Also for the numbers that follow, this many in all. The id must be a number
    #[arg(long, value_name = "N", default_value_t = 1)]
    count: usize,
    /// The zone in which the player comes in [default: anywhere]
    #[arg(long, value_name = "NAME")]
    zone: Option<String>,
    /// fan, performer or spectator
    #[arg(long, default_value = "fan")]
    role: PlayerRole,
    /// A pass that opens the zones which admit it: pass1 to pass4. Repeat it for each
    #[arg(long, value_name = "PASS")]
    pass: Vec<String>,
    /// What others see the player called: 48 bytes at most
    #[arg(long)]
    name: Option<String>,
    /// What clients draw the player by: 64 bytes at most
    #[arg(long)]
    look: Option<String>,
    /// A number for the show's own rules, which are told it as the player joins
    #[arg(long, value_name = "N")]
    reward: Option<u32>,
    /// The id of a friend to arrive next to
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    beside: Option<LoginId>,
    /// That friend's number, as other players see it, in place of their id
    #[arg(long, value_name = "N", conflicts_with = "beside")]
    beside_number: Option<u64>,
    /// The id of a player whom this one may look for by id, as with `numberOf`. Repeat it for each
    #[arg(long, value_name = "ID", allow_hyphen_values = true)]
    may_find: Vec<LoginId>,
    // Gains following by id with no list of friends. Off, because the holder can then find whoever's id they guess. Turn it
    // on for staff, or where ids are public names. See journal/finding-a-fan-by-id.md.
    /// This player may look for anyone by id
    #[arg(long, conflicts_with = "may_find")]
    may_find_all: bool,
    /// In the queue, a higher one goes before all lower ones: 0 to 255
    #[arg(long, value_name = "N", default_value_t = 0)]
    priority: u8,
    /// How long it can be used to come in, and how long a performer can stay
    #[arg(long, value_name = "SECONDS", default_value_t = 24 * 3600)]
    valid_s: u32,
    // Gains all that a client needs, in one piece. Off, because a login service that knows its gates wants
    // only the ticket. Turn it on to join with no such service. No gain was measured, and the journal has no
    // page on it.
    /// Print JSON that also has the gates' addresses and any certificates to pin: all that a client needs to join
    #[arg(long)]
    admission: bool,
}

impl Options {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let config = Config::load(&self.config)?;
        let issuer = keys::ticket_issuer(&config)?;
        let passes = Passes::named(&self.pass).map_err(|flaw| misuse!("--pass: {flaw}"))?;
        let access = Access::new(self.role, passes);
        if let Some(doubt) = self.zone.as_ref().and_then(|zone| doubt(&config.venue, zone, access)) {
            eprintln!(
                "warning: {doubt}. Unless the venue has changed since it opened, this ticket will be refused"
            );
        }
        let area = self.zone.map_or(Area::Anywhere, Area::Zone);
        let expires = wall_time() + Duration::from_secs(self.valid_s.into());
        let way_in = self.admission.then(|| WayIn::of(&config, expires)).transpose()?;
        let profile = Profile::new(self.role, &self.name.unwrap_or_default(), &self.look.unwrap_or_default())
            .map_err(|flaw| misuse!("no gate would take this ticket: {flaw}"))?;
        let mut ticket = Ticket {
            profile: Profile { passes, ..profile },
            beside: self.beside_number.map(PlayerId),
            beside_login: self.beside,
            priority: self.priority,
            may_find: if self.may_find_all { MayFind::Everyone } else { MayFind::Listed(self.may_find) },
            ..Ticket::new(PlayerId(0), area, expires)
        };
        ticket.profile.reward = self.reward.unwrap_or(0);
        let first = self.player.as_number();
        if self.count > 1 && first.is_none() {
            return Err(misuse!("--count needs a --player that is a number, to count on from").into());
        }
        let later = first.into_iter().flat_map(|first| (first.0..=u64::MAX).skip(1));
        for id in std::iter::once(self.player).chain(later.map(|it| PlayerId(it).id(None))).take(self.count) {
            ticket.profile.login = Some(id);
            let signed = issuer.issue(&ticket);
            if signed.len() > MAX_TICKET_BYTES {
                return Err(misuse!("no gate would take this ticket: {}", BadTicket::TooLong).into());
            }
            match &way_in {
                Some(way_in) => writeln!(stdout(), "{}", serde_json::to_string(&way_in.admit(signed))?)?,
                None => writeln!(stdout(), "{signed}")?,
            }
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Why the venue, as it opened, would turn away a ticket for this zone.
fn doubt(venue: &Venue, name: &str, access: impl Into<Access>) -> Option<String> {
    let Some(zone) = venue.zones.get(name) else {
        let names = Vec::from_iter(venue.zones.keys().map(String::as_str));
        return Some(format!("`{name}` is none of the venue's zones ({})", names.join(", ")));
    };
    (!zone.access().meets(access.into()))
        .then(|| format!("the zone `{name}` does not admit this --role, or any --pass that is given"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_zone_that_is_misspelt_or_closed_to_the_role_is_doubted() {
        let mut venue = Venue::plaza();
        assert_eq!(doubt(&venue, "pit", PlayerRole::Fan), None);
        assert!(doubt(&venue, "pti", PlayerRole::Fan).unwrap().contains("pit"));

        venue.zones.get_mut("pit").unwrap().admits = [PlayerRole::Performer].into();
        assert!(doubt(&venue, "pit", PlayerRole::Fan).unwrap().contains("--role"));
        assert_eq!(doubt(&venue, "pit", PlayerRole::Performer), None);
    }
}
