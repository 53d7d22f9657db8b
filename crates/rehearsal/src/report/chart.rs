//! Lines over the time of a run, as SVG.

use super::Report;
use super::facts::figure;
use super::html::escape;

const WIDTH: f64 = 1080.0;
const LEFT: f64 = 56.0;
const RIGHT: f64 = WIDTH - 12.0;
const TOP: f64 = 22.0;
const BELOW: f64 = 26.0;

pub struct Line {
    pub name: &'static str,
    pub colour: &'static str,
    /// Seconds, and the value then.
    pub points: Vec<(f64, f64)>,
}

pub struct Chart<'a> {
    pub report: &'a Report,
    pub height: f64,
    /// The values at the bottom and the top. What lies outside is drawn at the edge.
    pub range: [f64; 2],
    pub lines: Vec<Line>,
    pub limit: Option<(f64, &'static str)>,
    /// The most seconds between two points of an unbroken line.
    pub step_s: f64,
}

impl<'a> Chart<'a> {
    /// A chart that starts at zero, and is tall enough for all its lines.
    pub fn fitted(report: &'a Report, lines: Vec<Line>) -> Chart<'a> {
        let most = lines.iter().flat_map(|line| &line.points).map(|&(_, value)| value).fold(1.0, f64::max);
        Chart { report, height: 210.0, range: [0.0, most * 1.08], lines, limit: None, step_s: 1.0 }
    }

    pub fn draw(&self) -> String {
        let key =
            |line: &Line| format!(r#"<span><i style="background:{}"></i>{}</span>"#, line.colour, line.name);
        let mut legend = String::from_iter(self.lines.iter().map(key));
        if !self.report.overloaded_s.is_empty() {
            legend += r#"<span><i class="shade"></i>declared overload</span>"#;
        }
        let lines = String::from_iter(self.lines.iter().rev().map(|line| self.line(line)));
        let (height, troubles, grid) = (self.height, self.troubles(), self.grid());
        let peak = self.peak_off_the_top().unwrap_or_default();
        let limit = self.limit.map_or(String::new(), |(value, name)| {
            let y = self.y(value);
            format!(r#"<path class="limit" d="M{LEFT} {y:.1}H{RIGHT}"/><text class="limit" x="{RIGHT}" y="{:.1}">{name}</text>"#, y - 6.0)
        });
        format!(
            r#"<div class="legend">{legend}</div><svg class="chart" viewBox="0 0 {WIDTH} {height}">{troubles}{grid}{lines}{limit}{peak}</svg>"#
        )
    }

    /// A line that is cut off would look better than it was, so its highest value is written out.
    fn peak_off_the_top(&self) -> Option<String> {
        let points = self.lines.iter().flat_map(|line| &line.points);
        let &(at, value) = points.max_by(|a, b| a.1.total_cmp(&b.1)).filter(|peak| peak.1 > self.range[1])?;
        let (x, y) = (self.x(at).min(RIGHT - 90.0) + 6.0, TOP + 14.0);
        Some(format!(r#"<text class="peak" x="{x:.1}" y="{y}">↑ up to {}</text>"#, figure(value.round())))
    }

    fn x(&self, seconds: f64) -> f64 {
        LEFT + (RIGHT - LEFT) * (seconds / self.report.run.duration_s).clamp(0.0, 1.0)
    }

    fn y(&self, value: f64) -> f64 {
        let [low, high] = self.range;
        TOP + (self.height - TOP - BELOW) * ((high - value) / (high - low)).clamp(0.0, 1.0)
    }

    /// Keeps the highest value in each column of pixels, so that no spike is lost however long the run. The
    /// line breaks where nothing was measured for more than a step.
    fn line(&self, line: &Line) -> String {
        let stretch = |points: &[(f64, f64)]| {
            let columns = points.chunk_by(|a, b| self.x(a.0) as u32 == self.x(b.0) as u32);
            let peaks = columns.filter_map(|column| column.iter().max_by(|a, b| a.1.total_cmp(&b.1)));
            let points = peaks.map(|&(at, value)| format!("{:.1},{:.1} ", self.x(at), self.y(value)));
            format!(r#"<polyline stroke="{}" points="{}"/>"#, line.colour, String::from_iter(points))
        };
        line.points.chunk_by(|a, b| b.0 - a.0 < 1.5 * self.step_s).map(stretch).collect()
    }

    fn grid(&self) -> String {
        let levels = marks(self.range, self.height / 36.0).map(|value| {
            let (y, label) = (self.y(value), figure(value));
            format!(r#"<path class="grid" d="M{LEFT} {y:.1}H{RIGHT}"/><text class="level" x="{}" y="{:.1}">{label}</text>"#, LEFT - 8.0, y + 4.0)
        });
        let times = marks([0.0, self.report.run.duration_s], 12.0).map(|at| {
            format!(
                r#"<text class="time" x="{:.1}" y="{}">{} s</text>"#,
                self.x(at).min(RIGHT - 8.0),
                self.height - 8.0,
                figure(at)
            )
        });
        levels.chain(times).collect()
    }

    fn troubles(&self) -> String {
        let band = |class: &str, from: f64, to: f64, label: &str, hint: &str| {
            let (x, width, height) =
                (self.x(from), (self.x(to) - self.x(from)).max(1.5), self.height - TOP - BELOW);
            format!(
                r#"<rect class="{class}" x="{x:.1}" y="{TOP}" width="{width:.1}" height="{height}"><title>{hint}</title></rect><text class="tag of-{class}" x="{x:.1}" y="{}">{label}</text>"#,
                TOP - 6.0
            )
        };
        let Report { run, faults, overloaded_s, .. } = self.report;
        let mut bands = band("warmup", 0.0, run.warmup_s, "warm-up", "warm-up");
        bands.extend(
            overloaded_s.iter().map(|&[from, to]| band("overload", from, to, "", "declared overload")),
        );
        let mut free_from = LEFT + 48.0;
        for fault in faults {
            let name = format!("{} {}", fault.harm, fault.target);
            let label = if self.x(fault.at_s) >= free_from { &name } else { "" };
            free_from = free_from.max(self.x(fault.at_s) + 5.6 * label.len() as f64);
            let hint = escape(&format!("{name}: {}", fault.whom()));
            bands += &band("fault", fault.at_s, fault.undone_s.unwrap_or(fault.at_s), label, &hint);
        }
        bands
    }
}

/// About `wanted` round values within a range.
fn marks([low, high]: [f64; 2], wanted: f64) -> impl Iterator<Item = f64> {
    let rough = (high - low) / wanted;
    let decade = 10f64.powf(rough.log10().floor());
    let step = [1.0, 2.0, 5.0]
        .map(|it| it * decade)
        .into_iter()
        .find(|&step| step >= rough)
        .unwrap_or(10.0 * decade);
    ((low / step).ceil() as i64..=(high / step).floor() as i64).map(move |count| count as f64 * step)
}
