//! `report.html`: one file, with no script and nothing fetched.

use super::cost::{MESSAGE_HEADINGS, PART_HEADINGS};
use super::facts::{figure, percent};
use super::{Covers, Picture, Report, Ticks, Verdict, plots};

const PROMISES: [&str; 11] = [
    "saved when acknowledged",
    "applied exactly once",
    "always answered",
    "final in 400 ms",
    "one final state",
    "one owner",
    "back in 2 s",
    "replay matches",
    "overload is orderly",
    "faults cost only time",
    "no intruder",
];

pub fn page(report: &Report) -> String {
    let (name, verdict, run) = (escape(&report.run.name), report.verdict, &report.run);
    let head = [
        tiles(report),
        promises(report),
        list("reasons", &report.reasons),
        list("reasons excuses", &excuses(report)),
    ];
    let body = Vec::from_iter(head.into_iter().chain(sections(report)));
    format!(
        r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width, initial-scale=1">
<title>{name}: {verdict}</title><style>{}</style>
<main><header><div><p>Quayside rehearsal · seed {} · {} s</p><h1>{name}</h1></div><b class="{verdict}">{verdict}</b></header>
{}</main></html>
"#,
        include_str!("style.css"),
        run.seed,
        figure(run.duration_s),
        body.join("\n"),
    )
}

fn sections(report: &Report) -> [String; 7] {
    let about_finality = "Milliseconds from each tick's scheduled start to the end of each stage. The input window closes at 300.";
    let about_guards = format!(
        "The figure covers all {} s after warm-up. What is judged leaves out what the promises \
         waive, which left {} s in which every guard was judged.",
        figure(report.run.duration_s - report.run.warmup_s),
        report.guards_judged_s
    );
    let about_players = "The p99 of each second, in milliseconds beyond the player's own delay.";
    let facts = report.facts().into_iter().map(|(heading, fact)| vec![heading.into(), escape(&fact)]);
    [
        section("Finality", about_finality, plots::finality(report) + &worst_ticks(report) + &faults(report)),
        section("Guards", &about_guards, guards(report)),
        section("At the players", about_players, plots::players(report) + &spreads(report)),
        section("Islands", "From the replay, and the handoffs in the log.", plots::islands(report)),
        report.series.picture.as_ref().map(crowd).unwrap_or_default(),
        cost(report),
        section("The run", "", table("facts", &[], facts) + &hosts(report)),
    ]
}

fn cost(report: &Report) -> String {
    let bill = report.bill.map(|bill| bill.in_words(!report.overloaded_s.is_empty()) + ".");
    let parts = table("", &PART_HEADINGS, report.cluster.part_rows());
    let messages = table("", &MESSAGE_HEADINGS, report.cluster.message_rows());
    section("Cost", &bill.unwrap_or_default(), parts + &plots::growth(report) + &messages)
}

fn crowd(picture: &Picture) -> String {
    let (at_s, lots) = (picture.at_s, picture.lots.len());
    let about =
        format!("At {at_s:.1} s, when the largest island was largest. Each of the {lots} lots has a colour.");
    section("The crowd", &about, plots::crowd(picture))
}

pub fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}

fn section(title: &str, about: &str, body: String) -> String {
    format!("<section><h2>{title}</h2><p>{about}</p>{body}</section>")
}

fn list(class: &str, items: &[String]) -> String {
    match String::from_iter(items.iter().map(|item| format!("<li>{}</li>", escape(item)))) {
        items if items.is_empty() => items,
        items => format!(r#"<ul class="{class}">{items}</ul>"#),
    }
}

fn excuses(report: &Report) -> Vec<String> {
    let (excused, all) = (report.guards.iter().filter(|guard| guard.excused).count(), report.guards.len());
    let guards = format!("{excused} of the {all} guards below are held only by an excuse.");
    let Ticks { late, late_excused, .. } = report.ticks;
    let ticks = format!("Faults excuse {late_excused} of the {late} late ticks.");
    let excuses = [(late_excused, ticks), (excused, guards)].into_iter().filter(|it| it.0 > 0).map(|it| it.1);
    report.coverage().into_iter().chain(excuses).collect()
}

fn table(class: &str, headings: &[&str], rows: impl Iterator<Item = Vec<String>>) -> String {
    let row = |cells: Vec<String>| format!("<tr><td>{}</td></tr>", cells.join("</td><td>"));
    let headings = String::from_iter(headings.iter().map(|heading| format!("<th>{heading}</th>")));
    match String::from_iter(rows.map(row)) {
        rows if rows.is_empty() => rows,
        rows => {
            format!(r#"<div class="wide"><table class="{class}"><tr>{headings}</tr>{rows}</table></div>"#)
        }
    }
}

fn tiles(report: &Report) -> String {
    let tiles = [
        (figure(report.finality_ms.max) + " ms", "worst lag of any tick"),
        (format!("{} of {}", report.ticks.late, report.ticks.total), "ticks late"),
        (report.players.joined.to_string(), "players"),
        (percent(report.inputs.in_window_accepted_share), "in-window inputs accepted"),
        (figure(report.cluster.server_cores), "server cores"),
    ];
    let tiles = tiles.map(|(value, name)| format!("<div><b>{value}</b>{name}</div>"));
    format!(r#"<div class="tiles">{}</div>"#, tiles.concat())
}

fn promises(report: &Report) -> String {
    let chip = |(number, name)| match report.violations.count(number) {
        0 if !report.exercised.has(number) => {
            format!(r#"<span class="unmet"><b>P{number}</b> {name}: not exercised</span>"#)
        }
        0 => format!(r#"<span class="pass"><b>P{number}</b> {name}</span>"#),
        count => format!(r#"<span class="fail"><b>P{number}</b> {name}: {count} breaches</span>"#),
    };
    format!(r#"<div class="promises">{}</div>"#, String::from_iter((1..).zip(PROMISES).map(chip)))
}

fn worst_ticks(report: &Report) -> String {
    let rows = report.worst_ticks.iter().map(|it| {
        let culprit = format!("{} by {}", it.stage.name(), it.process.as_deref().unwrap_or("nobody"));
        let first = [format!("{} at {:.1} s", it.tick, it.at_s)].into_iter();
        first.chain(it.stages_ms.map(figure)).chain([culprit]).collect()
    });
    table("", &["Worst ticks", "sealed", "stepped", "announced", "heard", "waited to be"], rows)
}

fn hosts(report: &Report) -> String {
    let rows = report.cluster.hosts.iter().map(|it| {
        let shares = [
            it.computing_share,
            it.kernel_share,
            it.idle_share,
            it.stolen_share,
            it.worst_second_stolen_share,
        ]
        .map(Some)
        .map(percent);
        [it.name(), it.cores.to_string()].into_iter().chain(shares).collect()
    });
    table(
        "",
        &["Computer", "cores", "computing", "kernel", "idle", "stolen", "stolen in its worst second"],
        rows,
    )
}

fn faults(report: &Report) -> String {
    let rows = report.failures().map(|it| {
        vec![
            format!("{} {} at {:.1} s", it.harm, it.target, it.at_s),
            escape(&it.whom()),
            figure(it.recovery_ms),
        ]
    });
    table("", &["Faults", "victims", "recovery, ms"], rows)
}

fn guards(report: &Report) -> String {
    let rows = report.guards.iter().map(|it| {
        let verdict = |verdict: Verdict| format!(r#"<span class="{verdict}">{verdict}</span>"#);
        let verdict = match it.verdict {
            _ if it.excused => r#"<span class="excused">excused</span>"#.to_owned(),
            Some(judged) => verdict(judged),
            None if it.figure.is_some() => "not judged".to_owned(),
            None => "not measured".to_owned(),
        };
        vec![
            escape(&it.name) + if it.covers == Covers::Connected { " (connected only)" } else { "" },
            figure(it.figure),
            figure(it.judged),
            format!("{} {}", it.limit, it.unit),
            verdict,
        ]
    });
    table("", &["Guard", "figure", "judged", "limit", ""], rows)
}

fn spreads(report: &Report) -> String {
    let rows = report
        .spreads()
        .into_iter()
        .map(|(name, spread)| [name].into_iter().chain(spread.figures()).collect());
    table("", &["After warm-up", "p50", "p99", "p99.9", "max"], rows)
}
