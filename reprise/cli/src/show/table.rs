//! Aligned columns.

use console::{Alignment, measure_text_width, pad_str, style};
use std::fmt;

/// Indented rows under dim headings. Cells may be coloured.
pub struct Table<const COLUMNS: usize> {
    alignments: [Alignment; COLUMNS],
    rows: Vec<[String; COLUMNS]>,
}

impl<const COLUMNS: usize> Table<COLUMNS> {
    /// A heading that starts with `>` has its column aligned to the right.
    pub fn new(headings: [&str; COLUMNS]) -> Self {
        let side =
            |text: &str| if text.starts_with('>') { Alignment::Right } else { Alignment::Left };
        Table {
            alignments: headings.map(side),
            rows: vec![headings.map(|text| style(text.trim_start_matches('>')).dim().to_string())],
        }
    }

    /// Adds a row.
    pub fn row(&mut self, cells: [String; COLUMNS]) {
        self.rows.push(cells);
    }

    /// The table in two halves side by side, if it is long and they fit in `width`.
    pub fn folded(&self, width: usize) -> String {
        let (headings, rows) = self.rows.split_at(1);
        let (first, second) = rows.split_at(rows.len().div_ceil(2));
        let [left, right] = [first, second].map(|rows| {
            Table { alignments: self.alignments, rows: [headings, rows].concat() }.to_string()
        });
        let widest = |text: &str| text.lines().map(measure_text_width).max().unwrap_or(0);
        let middle = widest(&left) + 2;
        if rows.len() < 10 || middle + widest(&right) > width {
            return self.to_string();
        }
        let join = |(left, right): (&str, &str)| {
            format!("{}{right}", pad_str(left, middle, Alignment::Left, None)).trim_end().to_owned()
        };
        left.lines().zip(right.lines().chain([""])).map(|pair| join(pair) + "\n").collect()
    }
}

impl<const COLUMNS: usize> fmt::Display for Table<COLUMNS> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let widths: [usize; COLUMNS] = std::array::from_fn(|column| {
            self.rows.iter().map(|row| measure_text_width(&row[column])).max().unwrap_or(0)
        });
        for row in &self.rows {
            let cells: Vec<_> = (0..COLUMNS)
                .map(|column| pad_str(&row[column], widths[column], self.alignments[column], None))
                .collect();
            writeln!(f, "  {}", cells.join("  ").trim_end())?;
        }
        Ok(())
    }
}
