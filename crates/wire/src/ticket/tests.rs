use serde_json::json;

use super::*;

const NOW: Time = Time(1_800_000_000_000_000);

fn ticket(area: Area) -> Ticket {
    Ticket::new(PlayerId(u64::MAX), area, NOW + Duration::from_secs(60))
}

#[test]
fn a_ticket_says_what_was_issued_until_it_expires() {
    let issuer = TicketIssuer::from_pem(&TicketIssuer::from_secret([1; 32]).to_pem()).unwrap();
    let checker = TicketChecker::from_pem(&issuer.checker().to_pem()).unwrap();
    let rect = Area::Rect(Bounds::from_metres([0.1, 2.0, 3000.7, 4.0]));
    for ticket in [Area::Anywhere, Area::Zone("pit".into()), rect].map(ticket) {
        let token = issuer.issue(&ticket);
        assert_eq!(checker.check(&token, ticket.expires), Err(BadTicket::Expired));
        assert_eq!(checker.check(&token, NOW), Ok(ticket));
    }
    let for_ever = Ticket { expires: Time::NEVER, ..ticket(Area::Anywhere) };
    assert!(checker.check(&issuer.issue(&for_ever), NOW).is_ok());
}

#[test]
fn a_ticket_says_who_its_holder_is_unless_that_is_too_long_or_unprintable() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    let check = |name: &str, look: &str| {
        let profile = Profile {
            role: PlayerRole::Performer,
            name: name.into(),
            look: look.into(),
            ..Profile::default()
        };
        let ticket = Ticket { profile, beside: Some(PlayerId(u64::MAX)), ..ticket(Area::Anywhere) };
        issuer.checker().check(&issuer.issue(&ticket), NOW).map(|read| read == ticket)
    };
    assert_eq!(check(&"é".repeat(24), &"\"".repeat(64)), Ok(true));
    assert_eq!(check(&"é".repeat(25), ""), Err(BadProfile::LongName.into()));
    assert_eq!(check("", &"x".repeat(65)), Err(BadProfile::LongLook.into()));
    assert_eq!(check("\x1b[2J", ""), Err(BadProfile::ControlCharacter.into()));
    assert_eq!(check(&"x".repeat(900), ""), Err(BadTicket::TooLong));
}

#[test]
fn a_ticket_carries_any_of_the_four_passes_and_no_other() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    for bits in 0..16 {
        let mut ticket = ticket(Area::Anywhere);
        ticket.profile.passes = Passes::from_bits(bits);
        assert_eq!(issuer.checker().check(&issuer.issue(&ticket), NOW), Ok(ticket));
    }
    let read = |passes| {
        let claims = Claims::new(json!({"sub": "1", "exp": 1_900_000_000, "passes": passes}));
        let token = Ed25519.token(&Header::empty(), &claims, &issuer.key).unwrap();
        issuer.checker().check(&token, NOW).map(|it| it.profile.passes.bits())
    };
    assert_eq!(read(json!(["pass3", "pass1", "pass3"])), Ok(0b101));
    for wrong in [json!(["pass5"]), json!(["performer"]), json!("pass1"), json!([1]), json!(1)] {
        assert!(matches!(read(wrong), Err(BadTicket::Wrong { name: "passes", .. })));
    }
}

#[test]
fn a_ticket_signed_by_node_with_a_key_from_openssl_is_good() {
    let key = "-----BEGIN PUBLIC KEY-----\n\
                   MCowBQYDK2VwAyEAz0CXqDaynmxKJmIDPyZiEGJe8QKmhPIzuYc/PeV+YR0=\n\
                   -----END PUBLIC KEY-----\n";
    let token = "eyJhbGciOiJFZERTQSJ9.\
                     eyJzdWIiOiI0MiIsImV4cCI6MTgwMDAwMDA2MCwiaWF0IjoxODAwMDAwMDAwLCJhcmVhIjpbMSwyLDMuNSw0XX0.\
                     1JN8aRo2Nx1kLONxNipbmaI3L2wIllf-ef0sw_soxlMk3omPft1VFBkIYUfyO1UQbdGcwAXXQaLr1WFJio4aAw";
    let area = Area::Rect(Bounds::from_metres([1.0, 2.0, 3.5, 4.0]));
    let expected = Ticket { player: PlayerId(42), ..ticket(area) };
    assert_eq!(TicketChecker::from_pem(key).unwrap().check(token, NOW), Ok(expected));
}

#[test]
fn nbf_and_aud_count() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    let check = |audience: Option<&str>, mut claims: serde_json::Value| {
        (claims["sub"], claims["exp"]) = ("7".into(), 1_900_000_000.into());
        let token = Ed25519.token(&Header::empty(), &Claims::new(claims), &issuer.key).unwrap();
        issuer.checker().for_audience(audience.map(String::from)).check(&token, NOW).err()
    };
    assert_eq!(check(None, json!({ "nbf": 1_800_000_003 })), None);
    assert_eq!(check(None, json!({ "nbf": 1_800_000_004 })), Some(BadTicket::NotYet));
    for aud in [json!("quay"), json!(["chat", "quay"])] {
        assert_eq!(check(Some("quay"), json!({ "aud": aud })), None);
        assert_eq!(check(Some("pier"), json!({ "aud": aud })), Some(BadTicket::OtherAudience));
        assert_eq!(check(None, json!({ "aud": aud })), Some(BadTicket::OtherAudience));
    }
    assert_eq!(check(Some("quay"), json!({})), Some(BadTicket::OtherAudience));
}

#[test]
fn a_ticket_that_is_foreign_altered_or_unsigned_lets_nobody_in() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    let check = |token: &str| issuer.checker().check(token, NOW);
    let token = issuer.issue(&ticket(Area::Anywhere));

    assert_eq!(
        check(&TicketIssuer::from_secret([2; 32]).issue(&ticket(Area::Anywhere))),
        Err(BadTicket::Forged)
    );
    let claims = token.split('.').nth(1).unwrap();
    // The header is {"alg":"none"}.
    assert_eq!(check(&format!("eyJhbGciOiJub25lIn0.{claims}.")), Err(BadTicket::Forged));
    for at in 0..token.len() {
        let mut altered = token.clone();
        altered.replace_range(at..=at, if &token[at..=at] == "A" { "B" } else { "A" });
        assert!(check(&altered).is_err() && check(&token[..at]).is_err(), "at byte {at}");
    }
}

fn verdict(header: serde_json::Value, claims: &serde_json::Value) -> Option<BadTicket> {
    read(&format!("{header:#}"), &format!("{claims:#}")).err()
}

fn read(header: &str, claims: &str) -> Result<Ticket, BadTicket> {
    use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
    use ed25519_dalek::Signer;

    let issuer = TicketIssuer::from_secret([1; 32]);
    let signed = [header, claims].map(|part| BASE64.encode(part)).join(".");
    let signature = BASE64.encode(issuer.key.sign(signed.as_bytes()).to_bytes());
    let mut checker = issuer.checker();
    checker.set_numbering(Some(Numbering::new(b"secret", [])));
    checker.check(&format!("{signed}.{signature}\r\n"), NOW)
}

#[test]
fn an_id_is_any_text_or_whole_number_and_means_the_same_player_in_beside() {
    let player = |id: &str| {
        let claims = format!(r#"{{"sub": {id} , "beside": {id}, "exp": 1900000000}}"#);
        let ticket = read(r#"{"alg": "EdDSA"}"#, &claims).unwrap();
        assert_eq!(ticket.beside, Some(Numbering::new(b"secret", []).public_number(ticket.player)));
        ticket.player
    };
    assert_eq!([player("7"), player("\"7\"")], [PlayerId(7); 2]);
    assert_ne!(player("\"007\""), PlayerId(7));
    assert_eq!(player("110169484474386276334"), player("\"110169484474386276334\""));
    assert_ne!(player("110169484474386276334"), player("110169484474386276335"));
    assert_eq!(player(r#""zo\u00eb""#), player("\"zoë\""));
    let longest = |last| player(&format!("\"{}{last}\"", "x".repeat(254)));
    assert_ne!(longest('a'), longest('b'));
}

#[test]
fn an_id_that_looks_like_a_hashed_number_means_the_same_player_in_beside() {
    let claims = r#"{"sub": "17300000000000000005", "beside": "17300000000000000005", "exp": 1900000000}"#;
    let ticket = read(r#"{"alg": "EdDSA"}"#, claims).unwrap();
    assert_eq!(ticket.beside, Some(ticket.player), "it was taken for a number");
}

#[test]
fn a_beside_number_that_spells_an_id_finds_its_player_only_for_one_who_may_find_them() {
    let with = |more: &str| {
        let claims = format!(r#"{{"sub": "1", "exp": 1900000000, "beside_number": 7, "may_find": {more}}}"#);
        read(r#"{"alg": "EdDSA"}"#, &claims)
    };
    let hers = Numbering::new(b"secret", []).public_number(PlayerId(7));
    for allowed in ["true", "[7]", r#"["ada", "7"]"#, "[ 110169484474386276334 , 7 ]"] {
        assert_eq!(with(allowed).unwrap().beside, Some(hers), "{allowed}");
    }
    for other in ["null", "false", "[]", r#"["007", 8]"#] {
        assert_ne!(with(other).unwrap().beside, Some(hers), "{other}");
    }
    for flawed in ["7", r#""7""#, r#"[""]"#, "[null]", "[1.5]", "[[7]]", "{}"] {
        assert!(matches!(with(flawed), Err(BadTicket::Wrong { name: "may_find", .. })), "{flawed}");
    }
}

#[test]
fn an_id_that_spells_anothers_number_is_told_from_it_by_the_claim() {
    let with = |claims: String| read(r#"{"alg": "EdDSA"}"#, &format!(r#"{{"exp": 1900000000, {claims}}}"#));
    let ada @ PlayerId(digits) = with(r#""sub": "ada""#.into()).unwrap().player;
    let lookalike = with(format!(r#""sub": "{digits}""#)).unwrap().player;
    for given in [format!("{digits}"), format!(r#""{digits}""#)] {
        let friend = |claim| with(format!(r#""sub": "1", "{claim}": {given}"#)).unwrap().beside;
        assert_eq!(["beside", "beside_number"].map(friend), [lookalike, ada].map(Some));
    }
    for flawed in [r#""ada""#, "-1", "1.5", "18446744073709551616", r#"7, "beside": "8""#] {
        let refusal = with(format!(r#""sub": "1", "beside_number": {flawed}"#));
        assert!(matches!(refusal, Err(BadTicket::Wrong { name: "beside_number", .. })), "{flawed}");
    }
}

#[test]
fn a_refusal_names_the_claim_and_what_it_should_be() {
    for (name, value, should_be) in [
        ("sub", json!(null), "id"),
        ("sub", json!(""), "1 to 255 bytes"),
        ("sub", json!("é".repeat(128)), "1 to 255 bytes"),
        ("sub", json!(1.1e20), "written in full"),
        ("exp", json!(null), "seconds"),
        ("exp", json!("1900000000"), "a number"),
        ("exp", json!(3600), "since 1970"),
        ("nbf", json!("now"), "seconds"),
        ("aud", json!(7), "text"),
        ("aud", json!("chat"), "left out"),
        ("area", json!([1, 2]), "[x0, y0, x1, y1]"),
        ("role", json!("admin"), "performer"),
        ("role", json!(["fan"]), "text"),
        ("name", json!("ก".repeat(17)), "48 bytes"),
        ("look", json!({ "hat": 1 }), "text"),
        ("beside", json!(["8"]), "id"),
        ("beside_anywhere", json!(1), "true or false"),
        ("restyle", json!("true"), "true or false"),
    ] {
        let mut claims = json!({ "sub": "7", "exp": 1_800_000_060 });
        claims[name] = value;
        let said = verdict(json!({ "alg": "EdDSA" }), &claims).unwrap().to_string();
        assert!(said.contains(&format!("`{name}`")) && said.contains(should_be), "{claims}: {said}");
    }
}

#[test]
fn a_ticket_is_good_as_any_standard_library_writes_it() {
    let claims = json!({
        "sub": "7", "exp": 1_800_000_060.25, "iat": 1_799_999_999.5, "nbf": 1.8e9, "iss": "https://login",
        "jti": "a", "aud": null, "name": null, "area": null, "beside": null, "groups": [{ "id": 1 }],
    });
    for header in [
        json!({ "alg": "Ed25519" }),
        json!({ "alg": "EdDSA", "typ": "at+jwt", "kid": "2027", "crv": "Ed25519", "jwk": { "kty": "OKP" } }),
        json!({ "alg": "EdDSA", "typ": null, "crit": ["b64"], "b64": true }),
        json!({ "alg": "EdDSA", "cty": "JWT", "kid": 3, "x5t": "short" }),
    ] {
        assert_eq!(verdict(header.clone(), &claims), None, "{header}");
    }
    let claims = json!({ "sub": 7, "exp": 1_800_000_060, "nbf": null, "iat": "1800000000", "aud": [] });
    assert_eq!(verdict(json!({ "alg": "EdDSA" }), &claims), None);
}

#[test]
fn a_header_that_is_not_understood_is_refused_by_name() {
    let (claims, unknown) = (json!({ "sub": "7", "exp": 1_800_000_060 }), BadTicket::UnknownHeader);
    for (header, flaw) in [
        (json!({ "alg": "EdDSA", "crit": ["bound-to"], "bound-to": "a device" }), unknown("crit")),
        (json!({ "alg": "EdDSA", "crit": ["b64", "bound-to"], "b64": true }), unknown("crit")),
        (json!({ "alg": "EdDSA", "crit": [] }), unknown("crit")),
        (
            json!({ "alg": "EdDSA", "crit": "bound-to" }),
            BadTicket::Wrong { name: "crit", should_be: "a list of names" },
        ),
        (json!({ "alg": "EdDSA", "crit": ["b64"], "b64": false }), unknown("b64")),
        (json!({ "alg": "HS256" }), BadTicket::OtherAlgorithm),
        (json!({ "alg": "Ed448" }), BadTicket::OtherAlgorithm),
    ] {
        assert_eq!(verdict(header.clone(), &claims), Some(flaw), "{header}");
    }
}

#[test]
fn a_pasted_key_is_the_same_key_and_a_wrong_one_says_what_it_is() {
    let issuer = TicketIssuer::from_secret([1; 32]);
    let (private, public) = (issuer.to_pem(), issuer.checker().to_pem());
    let both = format!("\u{feff}{private}\nThe public half:\n{public}\n");
    for pasted in ["\n", " \r\n", "\n    ", " "].map(|line_end| both.replace('\n', line_end)) {
        assert_eq!(TicketIssuer::from_pem(&pasted).unwrap().to_pem(), private);
        assert_eq!(TicketChecker::from_pem(&pasted).unwrap().to_pem(), public);
    }
    let flaw = |text: &str| TicketKey::from_pem(text).unwrap_err().to_string();
    assert!(flaw(&private).contains("PRIVATE KEY"));
    assert!(flaw(&public.repeat(2)).contains("2 keys"));
    assert!(flaw(&public[..60]).contains("END"));
}
