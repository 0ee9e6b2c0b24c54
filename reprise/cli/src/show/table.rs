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
