//! The same traffic as a ledger makes it: each write is a `TRANSFER` with an ID, and each read a `GET`
//! of a balance.
//!
//! An [`Access`]'s `stamp` is then a read's balance, or a transfer's number above its payee. The amount
//! and the ID follow from that. No account ever runs out, so every transfer must be paid.

use super::session::Session;
use super::tape::{Access, Outcome};
use crate::store::record::{Clock, Reply};
use crate::support::redis::Connection;
use std::io;
use std::time::SystemTime;

pub const OPENING_BALANCE: i64 = 5_000_000_000;
const AMOUNT_MAX: u64 = 1_000;
/// With a balance of ten digits, an account takes as much room as the other traffic's records.
const NAME_BYTES: usize = 106;

/// How a ledger's clients make up their IDs, of 36 bytes.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Ids {
    /// They begin with the time, as UUIDs of version 7 do
    Timed,
    /// They are random throughout, as those of version 4 are
    Random,
}

/// What all of one run's connections agree on, so that any of them can repeat a transfer.
#[derive(Clone, Copy)]
pub struct Ledger {
    ids: Ids,
    /// In microseconds of Unix time. A later run's IDs therefore follow an earlier one's.
    began: u64,
}

impl Ledger {
    /// For a run that begins now.
    pub fn new(ids: Ids) -> Ledger {
        let since = SystemTime::UNIX_EPOCH.elapsed().expect("the clock is past 1970");
        Ledger { ids, began: since.as_micros() as u64 }
    }

    fn id(self, transfer: &Access) -> String {
        let mut noise = fastrand::Rng::with_seed(transfer.stamp ^ self.began.rotate_left(40));
        let front = match self.ids {
            Ids::Timed => self.began + u64::from(transfer.number()),
            Ids::Random => noise.u64(..),
        };
        format!("{front:016x}-{:08x}-{:010x}", transfer.number(), noise.u64(..1 << 40))
    }
}

impl Access {
    pub(super) fn transfer(from: u32, to: u32, number: u64, due: i64) -> Access {
        Access::write(from, number << 32 | u64::from(to), due)
    }

    fn number(&self) -> u32 {
        (self.stamp >> 32) as u32
    }

    pub(super) fn payee(&self) -> u32 {
        self.stamp as u32
    }

    pub(super) fn amount(&self) -> i64 {
        fastrand::Rng::with_seed(self.stamp).u64(1..=AMOUNT_MAX) as i64
    }
}

fn name(account: u32) -> String {
    let mut noise = fastrand::Rng::with_seed(account.into());
    let mut name = format!("acct:{account:011}");
    name.extend((name.len()..NAME_BYTES).map(|_| noise.alphanumeric()));
    name
}

/// One connection of a ledger.
pub struct Teller(pub Connection, pub Ledger);

impl Session for Teller {
    fn exchange(&mut self, batch: &mut [Access], clock: Clock) -> io::Result<()> {
        let Teller(connection, ledger) = self;
        let command = |it: &Access| match it.is_write {
            true => {
                let (from, to, amount) = (name(it.key), name(it.payee()), it.amount().to_string());
                vec!["TRANSFER".into(), from, to, amount, "ID".into(), ledger.id(it)]
            }
            false => vec!["GET".into(), name(it.key)],
        };
        connection.send(&batch.iter().map(command).collect::<Vec<_>>())?;
        for access in batch {
            match (connection.receive()?, access.is_write) {
                (Reply::Integer(1), true) => access.outcome = Outcome::Done,
                (Reply::Bulk(None), false) => access.outcome = Outcome::Missing,
                (Reply::Bulk(Some(text)), false) if let Ok(balance) = text.parse() => {
                    (access.outcome, access.stamp) = (Outcome::Done, balance);
                }
                (other, _) => access.failed_with(&other),
            }
            access.ended = clock.micros();
        }
        Ok(())
    }

    fn preload(&mut self, accounts: &[u32]) -> io::Result<()> {
        self.0.set_all(accounts.iter().map(|&account| [name(account), OPENING_BALANCE.to_string()]))
    }
}
