//! The pictures of `report.html`.

use std::collections::BTreeMap;

use quayside_world::{Bounds, metres};

use super::chart::{Chart, Line};
use super::{CrowdSecond, Picture, Report, Stage};
use crate::manifest::{Held, Holdings};

/// From Okabe and Ito's palette, which the colour-blind can tell apart.
const COLOURS: [&str; 6] = ["#56b4e9", "#009e73", "#e69f00", "#7a5cd6", "#d55e00", "#cc79a7"];

/// The stages close up, and then the whole of any outage.
pub fn finality(report: &Report) -> String {
    let line = |stage: Stage| {
        let points = report.series.finality.iter().filter_map(|(at, ms)| Some((*at, ms[stage as usize]?)));
        Line { name: stage.name(), colour: COLOURS[stage as usize], points: points.collect() }
    };
    let (lines, limit) = (Stage::ALL.map(line).into(), Some((400.0, "400 ms")));
    let close_up = Chart { report, height: 330.0, range: [295.0, 425.0], lines, limit, step_s: 1.0 };
    let whole = Chart { limit, ..Chart::fitted(report, vec![line(Stage::Heard)]) };
    close_up.draw() + &if whole.range[1] > 1.5 * close_up.range[1] { whole.draw() } else { String::new() }
}

pub fn players(report: &Report) -> String {
    let line = |(at, name): (usize, &'static str)| {
        let points = report.series.players.iter().filter_map(|(second, ms)| Some((*second, ms[at]?)));
        Line { name, colour: COLOURS[at], points: points.collect() }
    };
    let names = ["acknowledgement", "age of provisional state", "age of final state"];
    let chart = Chart::fitted(report, names.into_iter().enumerate().map(line).collect());
    Chart { range: [0.0, chart.range[1].min(1000.0)], ..chart }.draw()
}

pub fn islands(report: &Report) -> String {
    let line = |name, colour: usize, of: fn(&CrowdSecond) -> f64| {
        let points = report.series.crowd.iter().map(|second| (second.at_s, of(second)));
        Line { name, colour: COLOURS[colour], points: points.collect() }
    };
    let sizes = vec![line("bodies", 0, |it| it.bodies), line("largest island", 3, |it| it.largest_island)];
    let churn = vec![
        line("bodies handed off a second", 2, |it| it.handoffs),
        line("merges a second", 1, |it| it.merges),
        line("splits a second", 0, |it| it.splits),
    ];
    Chart::fitted(report, sizes).draw() + &Chart::fitted(report, churn).draw()
}

/// Memory and disk over the run, summed for each kind of part.
pub fn growth(report: &Report) -> String {
    let samples @ [first, second, ..] = &report.cluster.growth[..] else { return String::new() };
    let chart = |title: &str, of: fn(&Holdings) -> &BTreeMap<String, Held>| {
        let line = |(name, colour): (&'static str, _)| {
            let point =
                |sample: &Holdings| Some((sample.at_s as f64, of(sample).get(name)?.bytes as f64 / 1e6));
            Line { name, colour, points: samples.iter().filter_map(point).collect() }
        };
        let kinds = report.cluster.costs.keys().copied().chain(["history"]);
        let lines = kinds.zip(COLOURS).map(line).filter(|line| !line.points.is_empty()).collect();
        let chart = Chart { step_s: (second.at_s - first.at_s) as f64, ..Chart::fitted(report, lines) };
        format!("<p>{title}</p>{}", chart.draw())
    };
    chart("Memory, MB", |it| &it.memory) + &chart("Disk, MB", |it| &it.disk)
}

/// In tenths of a metre, with north up. A body is a round-capped line of no length.
pub fn crowd(picture: &Picture) -> String {
    let places = || picture.lots.values().flatten();
    let extent = |axis: usize| {
        let (low, high) =
            places().fold((f64::MAX, f64::MIN), |(low, high), at| (low.min(at[axis]), high.max(at[axis])));
        if low <= high { (low - 4.0, high + 4.0) } else { (0.0, 1.0) }
    };
    let ((west, east), (south, north)) = (extent(0), extent(1));
    let rect = |class: &str, Bounds { min, max }: Bounds| {
        let [x, y, width, height] =
            [min.x, -max.y, max.x - min.x, max.y - min.y].map(|units| 10.0 * metres(units));
        format!(r#"<rect class="{class}" x="{x}" y="{y}" width="{width}" height="{height}"/>"#)
    };
    let floor = rect("floor", Bounds { min: Default::default(), max: picture.venue.size });
    let blocks = String::from_iter(picture.venue.blocks.iter().map(|block| rect("block", block.rect)));
    let lots = String::from_iter(picture.lots.iter().map(|(lot, places)| {
        let dots = String::from_iter(places.iter().map(|[x, y]| format!("M{:.1} {:.1}h0", 10.0 * x, -10.0 * y)));
        // The golden angle keeps any few lots' hues apart.
        let (hue, lightness) = ((f64::from(*lot) * 137.5 + 200.0) % 360.0, 62 + lot % 3 * 7);
        format!(r#"<path stroke="hsl({hue:.0} 80% {lightness}%)" d="{dots}"><title>lot {lot}: {} bodies</title></path>"#, places.len())
    }));
    let [x, y, width, height] = [west, -north, east - west, north - south].map(|metres| 10.0 * metres);
    let dot = (width / 700.0).max(3.8);
    format!(
        r#"<svg class="crowd" viewBox="{x:.0} {y:.0} {width:.0} {height:.0}" stroke-width="{dot:.1}">{floor}{blocks}{lots}</svg>"#
    )
}
