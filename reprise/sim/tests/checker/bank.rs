//! A model with blind writes, conditional writes, counters and multi-key operations.

use reprise::linearizability::{Access, Cells, Key, Leaves, Model};

#[derive(Clone, Debug)]
pub enum Ask {
    Get(Vec<Key>),
    Put(Vec<Key>, i64),
    Swap { key: Key, old: i64, new: i64 },
    Add(Key, i64),
    Move { from: Key, to: Key, amount: i64 },
}

#[derive(Clone)]
pub struct Bank;

impl Model for Bank {
    type Input = Ask;
    type Output = Vec<i64>;
    type Value = i64;

    fn initial(&self) -> i64 {
        0
    }

    fn apply(&self, cells: &mut Cells<i64>, ask: &Ask) -> Vec<i64> {
        match *ask {
            Ask::Get(ref keys) => keys.iter().map(|&key| *cells.get(key)).collect(),
            Ask::Put(ref keys, value) => {
                keys.iter().for_each(|&key| cells.set(key, value));
                vec![]
            }
            Ask::Swap { key, old, new } if *cells.get(key) == old => {
                cells.set(key, new);
                vec![1]
            }
            Ask::Add(key, amount) => {
                cells.set(key, cells.get(key) + amount);
                vec![*cells.get(key)]
            }
            Ask::Move { from, to, amount } if *cells.get(from) >= amount => {
                cells.set(from, cells.get(from) - amount);
                cells.set(to, cells.get(to) + amount);
                vec![1]
            }
            Ask::Swap { .. } | Ask::Move { .. } => vec![0],
        }
    }

    fn accesses(&self, ask: &Ask, told: Option<&Vec<i64>>, visit: &mut dyn FnMut(Access<i64>)) {
        let mut visit = |key, finds, leaves| visit(Access { key, finds, leaves });
        match (ask, told.and_then(|told| told.first().copied())) {
            (Ask::Get(keys), _) => {
                for (at, &key) in keys.iter().enumerate() {
                    visit(key, told.map(|told| told[at]), Leaves::Unchanged);
                }
            }
            (Ask::Put(keys, value), _) => {
                keys.iter().for_each(|&key| visit(key, None, Leaves::Value(*value)));
            }
            (&Ask::Swap { key, .. }, Some(0)) => visit(key, None, Leaves::Unchanged),
            (&Ask::Swap { key, old, new }, done) => {
                visit(key, done.map(|_| old), Leaves::Value(new));
            }
            (&Ask::Add(key, amount), Some(sum)) => {
                visit(key, Some(sum - amount), Leaves::Value(sum));
            }
            (&Ask::Add(key, _), None) => visit(key, None, Leaves::Anything),
            (&Ask::Move { from, to, .. }, moved) => {
                for key in [from, to] {
                    let refused = moved == Some(0);
                    visit(key, None, if refused { Leaves::Unchanged } else { Leaves::Anything });
                }
            }
        }
    }
}
