//! Whether one commit contains another. A farm has no repository, so it goes by the parents that hunts
//! have named. Each answer is git's, or is that it does not know.

use crate::api::{Commit, FarmId, Source};
use crate::database::Error;
use crate::database::sql::{Json, Sql, values};
use std::collections::BTreeMap;
use std::ops::Bound::{Included, Unbounded};
use std::rc::Rc;

/// How many of the latest commits are read, in turn, while a question has no answer.
const READS: [usize; 3] = [256, 2048, 16_384];

/// What is known of one system's commits. It reads no more than its questions need.
pub(in crate::database) struct Ancestry {
    system: String,
    graph: Graph,
    reads_left: &'static [usize],
}

impl Ancestry {
    pub fn of(system: &str) -> Ancestry {
        Ancestry { system: system.into(), graph: Graph::default(), reads_left: &READS }
    }

    /// With what a source tells, though that is not on record yet.
    pub fn with(mut self, source: Option<&Source>) -> Ancestry {
        for (id, parents) in source.iter().flat_map(|it| &it.parents) {
            self.graph.add(id, parents);
        }
        self
    }

    /// Puts on record what a campaign's source tells. A commit's parents never change.
    pub fn record(sql: &mut Sql, system: &str, source: &Source, campaign: FarmId) {
        let row = |(id, parents): (&String, _)| values![system, &**id, Json(parents), campaign];
        let rows = source.parents.iter().map(row).collect();
        sql.insert("INSERT INTO ancestry VALUES ROWS ON CONFLICT DO NOTHING", rows);
    }

    /// Whether `other` is `commit` or one of its ancestors, if that is known.
    pub fn contains(
        &mut self,
        sql: &mut Sql,
        commit: &str,
        other: &str,
    ) -> Result<Option<bool>, Error> {
        loop {
            let answer = self.graph.contains(commit, other);
            let (None, [count, rest @ ..]) = (answer, self.reads_left) else { return Ok(answer) };
            let query = "SELECT id, parents FROM ancestry WHERE system = $1 ORDER BY campaign DESC LIMIT $2";
            let rows: Vec<(String, Json<Vec<String>>)> =
                sql.rows(query, values![&*self.system, *count])?;
            self.reads_left = if rows.len() < *count { &[] } else { rest };
            rows.iter().for_each(|(id, Json(parents))| self.graph.add(id, parents));
        }
    }

    /// Whether `commit` is known to come after `other` in one line.
    pub fn follows(
        &mut self,
        sql: &mut Sql,
        commit: &Commit,
        other: &Commit,
    ) -> Result<bool, Error> {
        Ok(commit.id != other.id && self.contains(sql, &commit.id, &other.id)? == Some(true))
    }
}

/// Commits, numbered as they were first named.
#[derive(Default)]
struct Graph {
    numbers: BTreeMap<String, usize>,
    /// One that has only been named as a parent has none.
    parents: Vec<Option<Vec<usize>>>,
    walks: BTreeMap<usize, Rc<Walk>>,
}

/// All that can be reached from one commit.
struct Walk {
    is_reached: Vec<bool>,
    /// Those whose parents are not known.
    ends: Vec<usize>,
}

impl Graph {
    fn add(&mut self, id: &str, parents: &[String]) {
        let parents = parents.iter().map(|it| self.number(it)).collect();
        let number = self.number(id);
        self.parents[number].get_or_insert(parents);
        self.walks.clear();
    }

    fn number(&mut self, id: &str) -> usize {
        *self.numbers.entry(id.into()).or_insert_with(|| {
            self.parents.push(None);
            self.parents.len() - 1
        })
    }

    /// `--commit` may give only the start of a hash.
    fn find(&self, start: &str) -> Option<usize> {
        let (id, number) = self.numbers.range::<str, _>((Included(start), Unbounded)).next()?;
        id.starts_with(start).then_some(*number)
    }

    fn contains(&mut self, commit: &str, other: &str) -> Option<bool> {
        if commit == other {
            return Some(true);
        }
        let walk = self.walk(self.find(commit)?);
        let Some(other) = self.find(other) else { return walk.ends.is_empty().then_some(false) };
        if walk.is_reached[other] {
            return Some(true);
        }
        // It could lie only beyond an end, and it lies beyond none of its own ancestors.
        let from_other = self.walk(other);
        walk.ends.iter().all(|&end| from_other.is_reached[end]).then_some(false)
    }

    fn walk(&mut self, from: usize) -> Rc<Walk> {
        Rc::clone(self.walks.entry(from).or_insert_with(|| {
            let mut walk = Walk { is_reached: vec![false; self.parents.len()], ends: Vec::new() };
            let mut due = vec![from];
            while let Some(commit) = due.pop() {
                if !std::mem::replace(&mut walk.is_reached[commit], true) {
                    match &self.parents[commit] {
                        Some(parents) => due.extend(parents),
                        None => walk.ends.push(commit),
                    }
                }
            }
            Rc::new(walk)
        }))
    }
}
