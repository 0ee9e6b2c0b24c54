//! Transfers as a ledger's clients make them: each has an ID, and is sent again through another node
//! until it is answered. No outcome stays unknown, so every final balance is known exactly.

use super::pool::{GIVE_UP_AFTER, LONG_TIMEOUT, RECONNECT_GAP};
use super::session::Nodes;
use crate::store::record::Reply;
use crate::support::redis::{Connection, words};
use anyhow::{Context, Result, bail, ensure};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

/// Few enough for one `MGET` to read them all at one instant.
const ACCOUNTS: usize = 500;
const OPENING_BALANCE: i64 = 1_000;
const CLIENTS: u32 = 10;
const PIPELINE: u32 = 8;

/// What one client did.
struct Totals {
    /// The change in each account's balance.
    changes: Vec<i64>,
    transfers: usize,
    retries: usize,
}

struct Client<'a> {
    nodes: &'a Nodes,
    node: usize,
    connection: Option<Connection>,
    /// Commands that were sent again because they got no answer.
    retries: usize,
}

/// Makes about `rate` transfers a second until `stopping`, and then checks every balance.
pub fn run(nodes: &Nodes, rate: u32, stopping: &AtomicBool) -> Result<String> {
    let deposits = (0..ACCOUNTS).map(|nth| format!("SET money:{nth} {OPENING_BALANCE} NX"));
    Client::new(nodes, 0).until_answered(&deposits.collect::<Vec<_>>())?;
    let mut expected = balances(nodes)?;
    let gap = Duration::from_secs((CLIENTS * PIPELINE).into()) / rate;
    let totals = thread::scope(|scope| {
        let start = |nth| scope.spawn(move || Client::new(nodes, nth as usize).pay(gap, stopping));
        let threads: Vec<_> = (0..CLIENTS).map(start).collect();
        threads
            .into_iter()
            .map(|it| it.join().expect("no client panics"))
            .collect::<Result<Vec<_>>>()
    })?;
    for (nth, found) in balances(nodes)?.into_iter().enumerate() {
        expected[nth] += totals.iter().map(|client| client.changes[nth]).sum::<i64>();
        ensure!(found == expected[nth], "money:{nth} holds {found}, not {}", expected[nth]);
    }
    let sum = |count: fn(&Totals) -> usize| totals.iter().map(count).sum::<usize>();
    let (transfers, retries) = (sum(|it| it.transfers), sum(|it| it.retries));
    Ok(format!(
        "Every balance is exact after {transfers} transfers, with {retries} commands retried."
    ))
}

/// Every account's balance. Fails unless they add up to what was deposited.
pub fn balances(nodes: &Nodes) -> Result<Vec<i64>> {
    Client::new(nodes, 0).balances()
}

impl Client<'_> {
    fn new(nodes: &Nodes, node: usize) -> Client<'_> {
        Client { nodes, node, connection: None, retries: 0 }
    }

    fn pay(mut self, gap: Duration, stopping: &AtomicBool) -> Result<Totals> {
        let (mut changes, mut answered) = (vec![0; ACCOUNTS], Vec::<(String, Reply)>::new());
        let mut due = Instant::now();
        while !stopping.load(Relaxed) {
            let account = || fastrand::usize(..ACCOUNTS).min(fastrand::usize(..ACCOUNTS));
            let draw = |_| (account(), account(), fastrand::i64(1..OPENING_BALANCE / 2));
            let transfers: Vec<_> = (0..PIPELINE).map(draw).collect();
            let spell = |(from, to, amount): &(usize, usize, i64)| {
                format!("TRANSFER money:{from} money:{to} {amount} ID {:x}", fastrand::u128(..))
            };
            let mut commands: Vec<String> = transfers.iter().map(spell).collect();
            // One old transfer is repeated each time, to show that its ID is still known.
            let old = fastrand::choice(&answered).cloned();
            commands.extend(old.iter().map(|(command, _)| command.clone()));
            let replies = self.until_answered(&commands)?;
            if let Some(((command, first), again)) = old.zip(replies.last()) {
                ensure!(first == *again, "{command} gave {first:?}, and later {again:?}");
            }
            for ((from, to, amount), (command, reply)) in
                transfers.into_iter().zip(commands.into_iter().zip(replies))
            {
                let Reply::Integer(paid @ 0..=1) = reply else { bail!("{command} gave {reply:?}") };
                changes[from] -= paid * amount;
                changes[to] += paid * amount;
                answered.push((command, reply));
            }
            if fastrand::u8(..32) == 0 {
                self.balances()?;
            }
            due = Instant::now().max(due + gap);
            thread::sleep(due.saturating_duration_since(Instant::now()));
        }
        Ok(Totals { changes, transfers: answered.len(), retries: self.retries })
    }

    fn balances(&mut self) -> Result<Vec<i64>> {
        let keys: String = (0..ACCOUNTS).map(|nth| format!(" money:{nth}")).collect();
        let reply = self.until_answered(&[format!("MGET{keys}")])?.remove(0);
        let Reply::Array(values) = reply else { bail!("MGET gave {reply:?}") };
        let balance = |value: &Reply| match value {
            Reply::Bulk(Some(text)) => text.parse::<i64>().ok().filter(|&balance| balance >= 0),
            _ => None,
        };
        let balances: Option<Vec<_>> = values.iter().map(balance).collect();
        let balances = balances.context("an account is missing or overdrawn")?;
        let (total, deposited) = (balances.iter().sum::<i64>(), ACCOUNTS as i64 * OPENING_BALANCE);
        ensure!(total == deposited, "the accounts hold {total}, but {deposited} was deposited");
        Ok(balances)
    }

    /// The reply to each command. One that gets none is sent again, through the next node.
    fn until_answered(&mut self, commands: &[String]) -> Result<Vec<Reply>> {
        let (mut replies, began) = (vec![None; commands.len()], Instant::now());
        loop {
            let error = self.ask(commands, &mut replies).err();
            let missing = replies.iter().filter(|reply| reply.is_none()).count();
            if missing == 0 {
                return Ok(replies.into_iter().flatten().collect());
            }
            ensure!(began.elapsed() < GIVE_UP_AFTER, "no node answers; last error: {error:?}");
            (self.node, self.connection) = (self.node + 1, None);
            self.retries += missing;
            thread::sleep(RECONNECT_GAP);
        }
    }

    /// Sends the commands that have no reply yet, and fills in those that get one.
    fn ask(&mut self, commands: &[String], replies: &mut [Option<Reply>]) -> std::io::Result<()> {
        let node = self.node % self.nodes.addresses.len();
        let open =
            self.connection.take().map_or_else(|| self.nodes.connect(node, LONG_TIMEOUT), Ok);
        let connection = self.connection.insert(open?);
        let unanswered = commands.iter().zip(&*replies).filter(|(_, reply)| reply.is_none());
        connection.send(&unanswered.map(|(command, _)| words(command)).collect::<Vec<_>>())?;
        for reply in replies.iter_mut().filter(|reply| reply.is_none()) {
            *reply = Some(connection.receive()?).filter(|reply| {
                !matches!(reply, Reply::Error(it) if it.starts_with("UNKNOWN ") || it.starts_with("UNAVAILABLE "))
            });
        }
        Ok(())
    }
}
