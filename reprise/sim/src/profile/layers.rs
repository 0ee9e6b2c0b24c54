//! Merges the defaults, the system's reference profile and the user's profile, field by field.

use super::Rules;
use crate::validate::one_of;
use reprise_plan::{FaultKind, PlanError};
use std::collections::BTreeMap;
use toml::{Table, Value};

const DEFAULTS: &str = include_str!("defaults.toml");

/// Tables that older profiles have under another name: the old name, then the new one.
const RENAMED_TABLES: [(&str, &str); 2] = [("spells", "load_windows"), ("siege", "long_fault")];

/// The fields that say how to search and what to report, but not what a run may contain.
const SEARCH_FIELDS: [&str; 3] = ["name", "report", "guided"];

/// One profile as it was written.
pub(super) struct Layer {
    pub fields: Table,
    pub variants: BTreeMap<String, Table>,
}

impl Layer {
    /// `files` has more variants, each as its name and its text.
    pub fn parse(text: &str, files: &[(&str, &str)]) -> Result<Layer, PlanError> {
        let mut fields = parse(text)?;
        let tables = fields.remove("variants").unwrap_or(Table::new().into());
        let tables: BTreeMap<String, Table> = (tables.try_into())
            .map_err(|_| PlanError::new("variants", "write each as a table, [variants.NAME]"))?;
        let files = files.iter().map(|&(name, text)| (name.to_string(), parse(text)));
        let mut variants = BTreeMap::new();
        for (name, table) in files.chain(tables.into_iter().map(|(name, it)| (name, normal(it)))) {
            let table = table.map_err(in_variant(&name))?;
            if name.is_empty() || variants.insert(name, table).is_some() {
                return Err(PlanError::new("variants", "each needs a name of its own"));
            }
        }
        Ok(Layer { fields, variants })
    }

    pub fn changes_runs(&self) -> bool {
        self.fields.keys().any(|field| !SEARCH_FIELDS.contains(&field.as_str()))
    }
}

pub(super) fn in_variant(name: &str) -> impl Fn(PlanError) -> PlanError {
    move |error| PlanError::new(format!("variants.{name}.{}", error.field), error.problem)
}

/// Reads the defaults with each of `layers` laid on top in turn.
pub(super) fn read(layers: &[&Table]) -> Result<Rules, PlanError> {
    let (mut merged, mut exceptions) = (parse(DEFAULTS)?, Vec::new());
    for &layer in layers {
        overlay(&mut merged, layer.clone(), "")?;
        if layer.contains_key("only_faults") {
            exceptions.clear();
            continue;
        }
        let faults = layer.get("faults").and_then(Value::as_table).into_iter().flatten();
        let tables = faults.chain(layer.get_key_value(FaultKind::Buggify.name()));
        exceptions.extend(tables.filter(|it| it.1.get("percent").is_some()).map(|it| &**it.0));
    }
    let rules: Rules = serde_path_to_error::deserialize(merged)
        .map_err(|error| PlanError::new(error.path(), error.inner().message()))?;
    let kinds = rules.faults.keys().copied().chain([FaultKind::Buggify]);
    let exceptions = kinds.filter(|kind| exceptions.contains(&kind.name())).collect();
    Ok(rules.with_exceptions(exceptions))
}

fn parse(text: &str) -> Result<Table, PlanError> {
    normal(text.parse().map_err(|error| syntax_error(text, &error))?)
}

/// Replaces old names and short forms.
fn normal(mut table: Table) -> Result<Table, PlanError> {
    for (old, new) in RENAMED_TABLES {
        if let Some(fields) = table.remove(old) {
            overlay(&mut table, Table::from_iter([(new.into(), fields)]), "")?;
        }
    }
    // `name = value` is short for a setting that every seed has.
    let settings = table.get_mut("settings").and_then(Value::as_table_mut);
    for (_, rule) in settings.into_iter().flatten().filter(|(_, rule)| !rule.is_table()) {
        let fields = [("range".into(), rule.clone()), ("percent".into(), Value::Integer(100))];
        *rule = Value::Table(fields.into_iter().collect());
    }
    Ok(table)
}

/// Names the field by the start of the line.
fn syntax_error(text: &str, error: &toml::de::Error) -> PlanError {
    let before = text.bytes().take(error.span().map_or(0, |span| span.start));
    let number = before.filter(|&byte| byte == b'\n').count();
    let line = text.lines().nth(number).unwrap_or_default();
    let field = line.split('=').next().unwrap_or_default().trim();
    PlanError::new(field, format_args!("line {} is not TOML: {}", number + 1, error.message()))
}

fn overlay(below: &mut Table, above: Table, path: &str) -> Result<(), PlanError> {
    for (key, value) in above {
        let field = if path.is_empty() { key.clone() } else { format!("{path}.{key}") };
        // The defaults list every kind of fault, with every field that means something for it.
        if path.split('.').next() == Some("faults") {
            one_of(&field, &key, below.keys().map(String::as_str).collect::<Vec<_>>().into_iter())?;
        }
        match (below.get_mut(&key), value) {
            (Some(Value::Table(below)), Value::Table(above)) if field != "workload.mix" => {
                // Whoever gives a setting a range means it for guided runs too.
                if path == "settings" && above.contains_key("range") {
                    below.remove("guided");
                }
                overlay(below, above, &field)?;
            }
            (_, value) => drop(below.insert(key, value)),
        }
    }
    Ok(())
}
