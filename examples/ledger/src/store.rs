//! Raft's log and the accounts, in one redb database.

use crate::{Outcome, Transfer, Types, file::DatabaseFile};
use openraft::storage::{LogFlushed, RaftLogStorage, RaftStateMachine};
use openraft::*;
use redb::{Database, Durability, ReadableTable, TableDefinition, WriteTransaction};
use reprise_host::{always, margin, sometimes};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, fmt::Debug, io::Cursor, ops::RangeBounds, sync::Arc};

const LOG: TableDefinition<u64, Vec<u8>> = TableDefinition::new("log");
const META: TableDefinition<&str, Vec<u8>> = TableDefinition::new("meta");
const ACCOUNTS: TableDefinition<u32, i64> = TableDefinition::new("accounts");
/// The outcome of each transfer, so that a retry is not applied twice.
const SEEN: TableDefinition<&str, bool> = TableDefinition::new("seen");

pub const ACCOUNT_COUNT: u32 = 8;
const OPENING_BALANCE: i64 = 1000;

type Res<T> = Result<T, StorageError<u64>>;
type Members = StoredMembership<u64, BasicNode>;
type Meta = SnapshotMeta<u64, BasicNode>;

#[derive(Serialize, Deserialize)]
struct Image {
    accounts: BTreeMap<u32, i64>,
    seen: BTreeMap<String, bool>,
}

#[derive(Clone)]
pub struct Store(Arc<Database>);

fn failed(error: anyhow::Error) -> StorageError<u64> {
    StorageIOError::write(AnyError::error(error)).into()
}

fn put(txn: &WriteTransaction, key: &str, value: &impl Serialize) -> anyhow::Result<()> {
    txn.open_table(META)?.insert(key, serde_json::to_vec(value)?)?;
    Ok(())
}

fn decode<T: DeserializeOwned>(
    meta: &impl ReadableTable<&'static str, Vec<u8>>,
    key: &str,
) -> anyhow::Result<Option<T>> {
    Ok(meta.get(key)?.map(|v| serde_json::from_slice(&v.value())).transpose()?)
}

fn move_money(txn: &WriteTransaction, t: &Transfer) -> anyhow::Result<bool> {
    let mut seen = txn.open_table(SEEN)?;
    if let Some(outcome) = seen.get(&*t.id)? {
        sometimes!("transfer.is_repeated");
        tracing::info!(id = t.id, "repeated transfer");
        return Ok(outcome.value());
    }
    let mut accounts = txn.open_table(ACCOUNTS)?;
    let from = accounts.get(t.from)?.map_or(0, |v| v.value());
    always!(from >= 0, "no account is overdrawn");
    margin!("funds", from as u64);
    let accepted = from >= t.amount;
    if accepted {
        accounts.insert(t.from, from - t.amount)?;
        let to = accounts.get(t.to)?.map_or(0, |v| v.value());
        accounts.insert(t.to, to + t.amount)?;
    }
    seen.insert(&*t.id, accepted)?;
    Ok(accepted)
}

impl Store {
    pub fn open(path: &str) -> anyhow::Result<Store> {
        let mut builder = Database::builder();
        // In redb's default format, a power cut during repair can leave a damaged allocator.
        builder.create_with_file_format_v3(true);
        let db = builder.create_with_backend(DatabaseFile::open(path)?)?;
        let txn = db.begin_write()?;
        txn.open_table(LOG)?;
        txn.open_table(META)?;
        txn.open_table(SEEN)?;
        {
            let mut accounts = txn.open_table(ACCOUNTS)?;
            if accounts.first()?.is_none() {
                for account in 0..ACCOUNT_COUNT {
                    accounts.insert(account, OPENING_BALANCE)?;
                }
            }
        }
        txn.commit()?;
        Ok(Store(Arc::new(db)))
    }

    async fn write<T: Send + 'static>(
        &self,
        durability: Durability,
        change: impl FnOnce(&WriteTransaction) -> anyhow::Result<T> + Send + 'static,
    ) -> Res<T> {
        let db = self.0.clone();
        let job = tokio::task::spawn_blocking(move || {
            let mut txn = db.begin_write()?;
            txn.set_durability(durability);
            let result = change(&txn)?;
            txn.commit()?;
            Ok(result)
        });
        job.await.map_err(|e| failed(e.into()))?.map_err(failed)
    }

    fn read<T>(&self, look: impl FnOnce(&redb::ReadTransaction) -> anyhow::Result<T>) -> Res<T> {
        look(&self.0.begin_read().map_err(|e| failed(e.into()))?).map_err(failed)
    }

    fn meta<T: DeserializeOwned>(&self, key: &str) -> Res<Option<T>> {
        self.read(|txn| decode(&txn.open_table(META)?, key))
    }

    pub fn balances(&self) -> Res<Vec<i64>> {
        self.read(|txn| txn.open_table(ACCOUNTS)?.iter()?.map(|r| Ok(r?.1.value())).collect())
    }
}

impl RaftLogReader<Types> for Store {
    async fn try_get_log_entries<R>(&mut self, range: R) -> Res<Vec<Entry<Types>>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        self.read(|txn| {
            let rows = txn.open_table(LOG)?.range(range)?;
            rows.map(|r| Ok(serde_json::from_slice(&r?.1.value())?)).collect()
        })
    }
}

impl RaftLogStorage<Types> for Store {
    type LogReader = Store;

    async fn get_log_state(&mut self) -> Res<LogState<Types>> {
        let purged = self.meta("purged")?;
        let last: Option<Entry<Types>> = self.read(|txn| {
            let log = txn.open_table(LOG)?;
            let last = log.last()?.map(|r| serde_json::from_slice(&r.1.value()));
            Ok(last.transpose()?)
        })?;
        Ok(LogState { last_purged_log_id: purged, last_log_id: last.map(|e| e.log_id).or(purged) })
    }

    async fn get_log_reader(&mut self) -> Store {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote<u64>) -> Res<()> {
        let vote = *vote;
        self.write(Durability::Immediate, move |txn| put(txn, "vote", &vote)).await
    }

    async fn read_vote(&mut self) -> Res<Option<Vote<u64>>> {
        self.meta("vote")
    }

    /// A leader that restarts goes on in its term, and serves reads from this index.
    async fn save_committed(&mut self, committed: Option<LogId<u64>>) -> Res<()> {
        self.write(Durability::Immediate, move |txn| put(txn, "committed", &committed)).await
    }

    async fn read_committed(&mut self) -> Res<Option<LogId<u64>>> {
        Ok(self.meta("committed")?.flatten())
    }

    async fn append<I>(&mut self, entries: I, done: LogFlushed<Types>) -> Res<()>
    where
        I: IntoIterator<Item = Entry<Types>> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        self.write(Durability::Immediate, move |txn| {
            let mut log = txn.open_table(LOG)?;
            for entry in entries {
                log.insert(entry.log_id.index, serde_json::to_vec(&entry)?)?;
            }
            Ok(())
        })
        .await?;
        done.log_io_completed(Ok(()));
        Ok(())
    }

    async fn truncate(&mut self, from: LogId<u64>) -> Res<()> {
        tracing::info!(%from, "truncating the log");
        self.write(Durability::Immediate, move |txn| {
            Ok(txn.open_table(LOG)?.retain_in(from.index.., |_, _| false)?)
        })
        .await
    }

    async fn purge(&mut self, upto: LogId<u64>) -> Res<()> {
        self.write(Durability::Immediate, move |txn| {
            txn.open_table(LOG)?.retain_in(..=upto.index, |_, _| false)?;
            put(txn, "purged", &upto)
        })
        .await
    }
}

impl RaftSnapshotBuilder<Types> for Store {
    async fn build_snapshot(&mut self) -> Res<Snapshot<Types>> {
        let (meta, data) = self
            .write(Durability::Immediate, |txn| {
                let mut image = Image { accounts: BTreeMap::new(), seen: BTreeMap::new() };
                for row in txn.open_table(ACCOUNTS)?.iter()? {
                    let (account, balance) = row?;
                    image.accounts.insert(account.value(), balance.value());
                }
                for row in txn.open_table(SEEN)?.iter()? {
                    let (id, outcome) = row?;
                    image.seen.insert(id.value().to_owned(), outcome.value());
                }
                let last_log_id: Option<LogId<u64>> = decode(&txn.open_table(META)?, "applied")?;
                let last_membership =
                    decode(&txn.open_table(META)?, "members")?.unwrap_or_default();
                let snapshot_id =
                    format!("{}-{}", last_log_id.map_or(0, |l| l.index), rand::random::<u32>());
                let meta = Meta { last_log_id, last_membership, snapshot_id };
                let data = serde_json::to_string(&image)?;
                put(txn, "snapshot", &(&meta, &data))?;
                Ok((meta, data))
            })
            .await?;
        Ok(Snapshot { meta, snapshot: Box::new(Cursor::new(data.into_bytes())) })
    }
}

impl RaftStateMachine<Types> for Store {
    type SnapshotBuilder = Store;

    async fn applied_state(&mut self) -> Res<(Option<LogId<u64>>, Members)> {
        Ok((self.meta("applied")?, self.meta("members")?.unwrap_or_default()))
    }

    async fn apply<I>(&mut self, entries: I) -> Res<Vec<Outcome>>
    where
        I: IntoIterator<Item = Entry<Types>> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        // The log is durable, so what a crash undoes here is applied again.
        self.write(Durability::None, move |txn| {
            let mut outcomes = Vec::new();
            for entry in entries {
                let mut accepted = false;
                match entry.payload {
                    EntryPayload::Blank => {}
                    EntryPayload::Normal(transfer) => accepted = move_money(txn, &transfer)?,
                    EntryPayload::Membership(m) => {
                        put(txn, "members", &Members::new(Some(entry.log_id), m))?
                    }
                }
                put(txn, "applied", &entry.log_id)?;
                outcomes.push(Outcome { accepted });
            }
            Ok(outcomes)
        })
        .await
    }

    async fn get_snapshot_builder(&mut self) -> Store {
        self.clone()
    }

    async fn begin_receiving_snapshot(&mut self) -> Res<Box<Cursor<Vec<u8>>>> {
        Ok(Box::default())
    }

    async fn install_snapshot(&mut self, meta: &Meta, data: Box<Cursor<Vec<u8>>>) -> Res<()> {
        sometimes!("snapshot.is_installed");
        tracing::info!(id = meta.snapshot_id, "installing a snapshot");
        let meta = meta.clone();
        self.write(Durability::Immediate, move |txn| {
            let data = String::from_utf8(data.into_inner())?;
            let image: Image = serde_json::from_str(&data)?;
            for (account, balance) in image.accounts {
                txn.open_table(ACCOUNTS)?.insert(account, balance)?;
            }
            for (id, outcome) in image.seen {
                txn.open_table(SEEN)?.insert(&*id, outcome)?;
            }
            if let Some(applied) = meta.last_log_id {
                put(txn, "applied", &applied)?;
            }
            put(txn, "members", &meta.last_membership)?;
            put(txn, "snapshot", &(&meta, &data))
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> Res<Option<Snapshot<Types>>> {
        let saved: Option<(Meta, String)> = self.meta("snapshot")?;
        Ok(saved.map(|(meta, data)| Snapshot {
            meta,
            snapshot: Box::new(Cursor::new(data.into_bytes())),
        }))
    }
}
