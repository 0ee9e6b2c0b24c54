//! How long a user waits for the first finding, against the number of cores.

use anyhow::{Context, Result, ensure};
use plotters::prelude::*;
use serde_json::Value;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The files that `search-cost run --farm` wrote
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The trials to show
    #[arg(long)]
    label: String,
    /// Also draw them in this SVG file
    #[arg(long, value_name = "FILE")]
    plot: Option<PathBuf>,
}

struct Trial {
    seconds: f64,
    found: bool,
}

/// One bug's trials, by the number of cores.
type BySize = BTreeMap<u64, Vec<Trial>>;

pub fn run(args: &Args) -> Result<()> {
    let mut rows = Vec::new();
    for file in &args.files {
        rows.extend(super::report::read(file)?);
    }
    let bugs = by_bug(&rows, &args.label)?;
    print!("{}", table(&bugs)?);
    args.plot.as_deref().map_or(Ok(()), |file| plot(&bugs, file))
}

fn by_bug<'a>(rows: &'a [Value], label: &str) -> Result<BTreeMap<&'a str, BySize>> {
    let mut bugs = BTreeMap::<_, BySize>::new();
    for row in rows.iter().filter(|row| row["label"] == label) {
        let fields = row["bug"].as_str().zip(row["cores"].as_u64());
        let ((bug, cores), seconds) =
            fields.zip(row["wait_seconds"].as_f64()).context("a row has no wait_seconds")?;
        let trials = bugs.entry(bug).or_default().entry(cores).or_default();
        trials.push(Trial { seconds, found: row["found"] == true });
    }
    ensure!(!bugs.is_empty(), "no trial has the label `{label}`");
    Ok(bugs)
}

/// All waiting over all finds, as for a cost in core-seconds.
fn mean(trials: &[Trial]) -> f64 {
    let finds = trials.iter().filter(|it| it.found).count() as f64;
    trials.iter().map(|it| it.seconds).sum::<f64>() / finds.max(0.5)
}

fn sizes(bugs: &BTreeMap<&str, BySize>) -> Vec<u64> {
    BTreeSet::from_iter(bugs.values().flat_map(BySize::keys).copied()).into_iter().collect()
}

fn table(bugs: &BTreeMap<&str, BySize>) -> Result<String> {
    let sizes = sizes(bugs);
    let row = |name: &str, cell: &dyn Fn(u64) -> String| {
        let cells: Vec<_> = sizes.iter().map(|&cores| cell(cores)).collect();
        format!("| {name} | {} |\n", cells.join(" | "))
    };
    let mut text = row("Seconds to the first finding", &|cores| format!("{cores} cores"));
    text += &format!("|---|{}\n", "--:|".repeat(sizes.len()));
    for (bug, by_size) in bugs {
        ensure!(by_size.len() == sizes.len(), "{bug} was not tried at each of {sizes:?} cores");
        let each = |it: &Trial| format!("{}{:.0}", if it.found { "" } else { ">" }, it.seconds);
        text += &row(&format!("`{bug}`"), &|cores| {
            by_size[&cores].iter().map(each).collect::<Vec<_>>().join(", ")
        });
    }
    let overall = |cores: u64| {
        let logs = bugs.values().map(|by_size| mean(&by_size[&cores]).ln());
        (logs.sum::<f64>() / bugs.len() as f64).exp()
    };
    let linear = |cores: u64| overall(sizes[0]) * sizes[0] as f64 / cores as f64;
    text += &row("Geometric mean", &|cores| format!("{:.1}", overall(cores)));
    text +=
        &row("Share of linear", &|cores| format!("{:.0}%", 100.0 * linear(cores) / overall(cores)));
    Ok(text)
}

/// A panel for each bug, with logarithmic axes. A hollow dot is a trial that found nothing.
fn plot(bugs: &BTreeMap<&str, BySize>, file: &Path) -> Result<()> {
    let sizes: Vec<_> = sizes(bugs).into_iter().map(|cores| cores as f64).collect();
    let (fewest, most) = (sizes[0], sizes[sizes.len() - 1]);
    let trials = bugs.values().flat_map(BySize::values).flatten();
    let longest = trials.map(|it| it.seconds).fold(10.0, f64::max);
    let page = SVGBackend::new(file, (250 * bugs.len() as u32, 360)).into_drawing_area();
    page.fill(&WHITE)?;
    let title = "Seconds to the first finding. Dots: trials (hollow if none was found). Blue: mean. Grey: linear.";
    let panels = page.titled(title, ("sans-serif", 18))?.split_evenly((1, bugs.len()));
    for (panel, (bug, by_size)) in panels.iter().zip(bugs) {
        let across = (fewest / 1.5..most * 1.5).log_scale().with_key_points(sizes.clone());
        let mut chart = ChartBuilder::on(panel)
            .caption(bug, ("sans-serif", 15))
            .margin(10)
            .x_label_area_size(40)
            .y_label_area_size(35)
            .build_cartesian_2d(across, (1.0..longest * 4.0).log_scale())?;
        let whole = |it: &f64| format!("{it:.0}");
        let mut mesh = chart.configure_mesh();
        mesh.x_desc("cores").x_label_formatter(&whole).y_label_formatter(&whole);
        mesh.label_style(("sans-serif", 14)).light_line_style(WHITE).draw()?;

        let means: Vec<_> = by_size.iter().map(|(&cores, it)| (cores as f64, mean(it))).collect();
        let linear = [means[0], (most, means[0].1 * fewest / most)];
        chart.draw_series(LineSeries::new(linear, BLACK.mix(0.3).stroke_width(2)))?;
        chart.draw_series(LineSeries::new(means, BLUE.stroke_width(2)))?;
        for (&cores, trials) in by_size {
            chart.draw_series(trials.iter().map(|it| {
                let style = ShapeStyle { filled: it.found, ..BLACK.into() };
                Circle::new((cores as f64, it.seconds), 3, style)
            }))?;
        }
    }
    Ok(page.present()?)
}

#[test]
fn eight_times_the_cores_for_a_quarter_of_the_wait_is_half_of_linear() {
    let row = |cores, seconds, found| serde_json::json!({"bug": "a", "label": "x", "cores": cores, "wait_seconds": seconds, "found": found});
    let rows = [row(8, 60, false), row(8, 20, true), row(64, 20, true)];
    let table = table(&by_bug(&rows, "x").unwrap()).unwrap();
    assert!(table.contains("| `a` | >60, 20 | 20 |"), "{table}");
    assert!(table.contains("| Share of linear | 100% | 50% |"), "{table}");
}
