//! Turns the rows of trials into a table in Markdown.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The files that `search-cost run` wrote, from any number of machines
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The labels to show. Gains are over the first [default: all, as they first appear]
    #[arg(long, value_name = "A,B", value_delimiter = ',')]
    labels: Vec<String>,
}

/// One bug's trials under one label.
#[derive(Clone, Copy, Default)]
struct Trials {
    count: u32,
    finds: u32,
    cpu_seconds: f64,
}

impl Trials {
    /// All CPU time over all finds, misses included. A bug that was never found costs twice what
    /// was spent on it.
    fn cost(self) -> f64 {
        self.cpu_seconds / f64::from(self.finds).max(0.5)
    }
}

pub(super) fn read(file: &Path) -> Result<Vec<Value>> {
    let text = std::fs::read_to_string(file).with_context(|| file.display().to_string())?;
    let rows = text.lines().map(serde_json::from_str).collect::<Result<_, _>>();
    rows.with_context(|| file.display().to_string())
}

pub fn run(args: &Args) -> Result<()> {
    let mut rows = Vec::new();
    for file in &args.files {
        rows.extend(read(file)?);
    }
    print!("{}", table(&rows, args.labels.clone())?);
    Ok(())
}

fn table(rows: &[Value], mut labels: Vec<String>) -> Result<String> {
    let (takes_all, mut bugs) = (labels.is_empty(), BTreeMap::<_, BTreeMap<_, Trials>>::new());
    for row in rows {
        let [bug, label] = ["bug", "label"].map(|field| row[field].as_str().unwrap_or_default());
        if takes_all && !labels.iter().any(|known| known == label) {
            labels.push(label.into());
        }
        let trials = bugs.entry(bug).or_default().entry(label).or_default();
        trials.count += 1;
        trials.finds += u32::from(row["found"] == true);
        trials.cpu_seconds += row["cpu_seconds"].as_f64().context("a row has no cpu_seconds")?;
    }

    let mut text =
        format!("| Bug | {} |\n|---|{}\n", labels.join(" | "), "--:|".repeat(labels.len()));
    // Means are comparable only over the bugs that every label has tried.
    let mut complete = Vec::new();
    for (bug, by_label) in &bugs {
        let all: Vec<_> = labels.iter().map(|label| by_label.get(&**label).copied()).collect();
        let cell = |it: Trials| format!("{:.1} ({}/{})", it.cost(), it.finds, it.count);
        let cells: Vec<_> = all.iter().map(|it| it.map_or("–".into(), cell)).collect();
        text += &format!("| `{bug}` | {} |\n", cells.join(" | "));
        complete.extend(all.into_iter().collect::<Option<Vec<_>>>());
    }
    ensure!(!complete.is_empty(), "no bug has trials under every label; choose some with --labels");
    let mean = |column: usize| {
        let logs = complete.iter().map(|trials| trials[column].cost().ln());
        (logs.sum::<f64>() / complete.len() as f64).exp()
    };
    let found = |column: usize| complete.iter().filter(|it| it[column].finds > 0).count();
    let mut add = |name: &str, cell: &dyn Fn(usize) -> String| {
        let cells: Vec<_> = (0..labels.len()).map(cell).collect();
        text += &format!("| **{name}** | {} |\n", cells.join(" | "));
    };
    add(&format!("Found, of {}", complete.len()), &|column| found(column).to_string());
    add("Geometric mean, core-seconds", &|column| format!("{:.1}", mean(column)));
    add(&format!("Gain over {}", labels[0]), &|column| format!("{:.2}", mean(0) / mean(column)));
    Ok(text)
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    #[test]
    fn misses_are_paid_for_and_a_bug_never_found_costs_twice_what_was_spent() {
        let row = |bug, label, found, cpu| json!({"bug": bug, "label": label, "found": found, "cpu_seconds": cpu});
        let rows = [
            row("a", "old", false, 100),
            row("a", "old", false, 100),
            row("a", "new", true, 25),
            row("b", "old", true, 4),
            row("b", "new", false, 3),
            row("b", "new", true, 1),
            row("c", "new", true, 9),
        ];
        let table = super::table(&rows, Vec::new()).unwrap();
        assert!(table.contains("| `a` | 400.0 (0/2) | 25.0 (1/1) |"), "{table}");
        assert!(table.contains("| **Geometric mean, core-seconds** | 40.0 | 10.0 |"), "{table}");
        assert!(table.contains("| **Gain over old** | 1.00 | 4.00 |"), "{table}");
    }
}
