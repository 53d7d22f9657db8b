//! The calls of `operate` that go through the API, and so need no more than a token.

use std::path::PathBuf;

use anyhow::Context;
use quayside_cluster::protocol::calls::{CALLS_REMEMBERED, MOST_FOUND};
use quayside_host::{keys, misuse};
use quayside_server::api::replies::Player;
use quayside_server::api::{ApiClient, token_hash};
use quayside_store::feed::record::Record;
use quayside_wire::{LoginId, TicketChecker};
use serde_json::{Value, json};

#[derive(clap::Subcommand)]
pub enum Call {
    /// List the players inside whose name has this in it, up to 50
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml find ada")]
    Find { name: String },
    /// Take a player out of the venue. They may join again
    #[command(
        after_help = "Example:\n  quayside operate --config show/cluster.toml remove 7 --reason shoving"
    )]
    Remove(Offender),
    /// Put a player's body in a zone, or near a point
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml move 7 100 120")]
    Move {
        /// Their id: their ticket's `sub`, which `find` shows
        #[arg(allow_hyphen_values = true)]
        player: LoginId,
        /// A zone's name, or X and Y in metres
        #[arg(required = true, num_args = 1..=2)]
        to: Vec<String>,
    },
    /// Take a player out, and refuse every ticket of theirs
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml ban 7 --reason shoving")]
    Ban {
        #[command(flatten)]
        offender: Offender,
        /// For the player to read, now and whenever they try to join
        #[arg(long, default_value = "", hide_default_value = true)]
        message: String,
    },
    /// Let a banned player in again
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml unban 7")]
    Unban {
        #[arg(allow_hyphen_values = true)]
        player: LoginId,
    },
    /// List who is banned, by whom, and why
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml bans")]
    Bans,
    /// List the latest calls, with who made them. `replay --calls` lists them all
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml calls")]
    Calls,
    /// Make a steward, and print their token. It is kept nowhere, and replaces any that they had
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml appoint ada > ada.token")]
    Appoint { name: String },
    /// Make a steward's token worthless
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml dismiss ada")]
    Dismiss { name: String },
    /// List the stewards
    #[command(after_help = "Example:\n  quayside operate --config show/cluster.toml stewards")]
    Stewards,
    /// From now on accept tickets of just these one or two keys, in place of keys/tickets.pub. With none, list those that are accepted
    #[command(
        after_help = "Example:\n  quayside operate --config show/cluster.toml ticket-keys old.pub new.pub"
    )]
    TicketKeys {
        /// Ed25519 public keys, as `openssl pkey -pubout` writes them
        files: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct Offender {
    /// Their id: their ticket's `sub`, which `find` shows
    #[arg(allow_hyphen_values = true)]
    player: LoginId,
    /// For the record. The player is not shown it
    #[arg(long, default_value = "", hide_default_value = true)]
    reason: String,
}

impl Call {
    /// Returns what to print.
    pub fn make(self, api: &ApiClient) -> anyhow::Result<String> {
        let act = |method, path: String, body: Value| {
            api.call::<Record>(method, &path, &body.to_string()).map(|record| describe(&record))
        };
        match self {
            Call::Find { name } => api
                .call::<Vec<_>>("GET", &format!("players?name={}", escaped(&name)), "")
                .map(|it| table(&it)),
            Call::Remove(Offender { player, reason }) => {
                act("POST", naming(&player, "players/-/remove"), json!({ "reason": reason }))
            }
            Call::Move { player, to } => {
                let to = match &to[..] {
                    [x, y] => json!([metres(x)?, metres(y)?]),
                    zone => json!(zone[0]),
                };
                act("POST", naming(&player, "players/-/move"), json!({ "to": to }))
            }
            Call::Ban { offender: Offender { player, reason }, message } => {
                act("PUT", naming(&player, "bans/-"), json!({ "reason": reason, "message": message }))
            }
            Call::Unban { player } => act("DELETE", naming(&player, "bans/-"), json!({})),
            Call::Bans => all_bans(api).map(|bans| list(&bans, "Nobody is banned.")),
            Call::Calls => api.call::<Vec<_>>("GET", "calls?all", "").map(|calls| {
                let older = "\nThere may be older calls. `quayside replay DIR --calls` lists them all.";
                list(&calls, "No call has been made.")
                    + if calls.len() == CALLS_REMEMBERED { older } else { "" }
            }),
            Call::Appoint { name } => {
                let token = keys::new_token()?;
                let hash = String::from_iter(token_hash(&token).0.map(|byte| format!("{byte:02x}")));
                act("PUT", format!("stewards/{}", escaped(&name)), json!({ "token_sha256": hash }))
                    .map(|_| token)
            }
            Call::Dismiss { name } => act("DELETE", format!("stewards/{}", escaped(&name)), json!({})),
            Call::Stewards => api.call::<Vec<String>>("GET", "stewards", "").map(|names| names.join("\n")),
            Call::TicketKeys { files } if files.is_empty() => {
                let keys: Vec<String> = api.call("GET", "ticket-keys", "")?;
                Ok(if keys.is_empty() {
                    "No call has set a key, so each machine's tickets.pub holds. `quayside status` warns if that is not yours."
                        .into()
                } else {
                    keys.join("\n")
                })
            }
            Call::TicketKeys { files } => {
                let read = |path: &PathBuf| {
                    let key = || anyhow::Ok(TicketChecker::from_pem(&keys::read_text(path)?)?.to_pem());
                    key().with_context(|| {
                        misuse!("cannot use {}; name the public half of each key", path.display())
                    })
                };
                let keys: Vec<_> = files.iter().map(read).collect::<Result<_, _>>()?;
                act("PUT", "ticket-keys".into(), json!({ "keys": keys }))
            }
        }
    }
}

pub fn describe(Record { tick, by, action, player, body, name, refused, .. }: &Record) -> String {
    let outcome = match refused {
        Some(why) => format!(" [refused: {why}]"),
        None if player.is_some() && body.is_none() => " [they had no body in the venue]".into(),
        None => String::new(),
    };
    let named = if name.is_empty() { String::new() } else { format!(" [named {name:?}]") };
    format!("tick {tick}  {by}: {action}{outcome}{named}").replace(quayside_wire::can_rewrite_a_screen, " ")
}

fn list(records: &[Record], if_none: &str) -> String {
    if records.is_empty() { if_none.into() } else { Vec::from_iter(records.iter().map(describe)).join("\n") }
}

fn table(found: &[Player]) -> String {
    let row = |it: &Player| {
        let id = it.player.parse::<LoginId>().map(|id| id.to_string()).unwrap_or_default();
        format!("\n{id:>20} {:>10}  {}", it.body, it.name)
    };
    let more = if found.len() == MOST_FOUND { "\nThere may be more. Give more of the name." } else { "" };
    format!("{:>20} {:>10}  name{}{more}", "player", "body", String::from_iter(found.iter().map(row)))
}

fn all_bans(api: &ApiClient) -> anyhow::Result<Vec<Record>> {
    let (mut bans, mut from) = (Vec::new(), Some(0));
    while let Some(first) = from {
        let page: Vec<Record> = api.call("GET", &format!("bans?from={first}"), "")?;
        from = page.last().and_then(|last| last.number.as_ref()?.parse::<u64>().ok()?.checked_add(1));
        bans.extend(page);
    }
    // Pages go by public numbers, whose order means nothing to a reader.
    bans.sort_by_cached_key(|it| {
        [&it.player, &it.number].into_iter().flatten().find_map(|it| it.parse::<u64>().ok())
    });
    Ok(bans)
}

fn metres(text: &str) -> anyhow::Result<f64> {
    text.parse().with_context(|| misuse!("`{text}` is no number; give a zone's name, or X and Y"))
}

fn naming(player: &LoginId, path: &str) -> String {
    format!("{path}?player={}", escaped(player.as_str()))
}

fn escaped(text: &str) -> String {
    url::form_urlencoded::byte_serialize(text.as_bytes()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bans_reason_cannot_turn_the_text_on_a_terminal_round() {
        let record = json!({ "id": "1", "tick": 1, "by": "ada", "action": "ban 7: a\u{202e}b", "kind": "ban", "name": "" });
        assert!(describe(&serde_json::from_value(record).unwrap()).ends_with("ban 7: a b"));
    }

    #[test]
    fn a_search_that_may_have_been_cut_short_says_so() {
        let player = json!({ "player": "1", "number": "1", "body": 1, "name": "ada", "since": 1 });
        let found =
            |count| serde_json::from_value::<Vec<Player>>(vec![player.clone(); count].into()).unwrap();
        assert_eq!(
            [MOST_FOUND - 1, MOST_FOUND].map(|count| table(&found(count)).contains("more")),
            [false, true]
        );
    }
}
