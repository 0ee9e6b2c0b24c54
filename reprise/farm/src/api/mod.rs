//! What a farm's coordinators, workers and users say to each other, and a [`Client`] that says it.
//!
//! Messages are JSON over HTTP, under `/v1`, with a bearer token. Every request may be repeated,
//! at any coordinator, without harm.
//!
//! | Request | Token | Body | Answer |
//! |---|---|---|---|
//! | `GET /v1/builds/ID/size` | user | | bytes stored, or null |
//! | `PUT /v1/builds/ID` | user | its [`ChunkHash`]es | those that are lacking; with none, it is kept |
//! | `GET /v1/builds/ID` | any | | its [`ChunkHash`]es |
//! | `POST /v1/chunks` | user | a few chunks, each in zstd | |
//! | `GET /v1/chunks/HASH` | any | | the chunk, in zstd |
//! | `PUT /v1/missing-builds/ID` | worker | as for `builds`, if a campaign's failures lack it | |
//! | `POST /v1/missing-builds/ID/chunks` | worker | as for `chunks`, likewise | |
//! | `POST /v1/campaigns` | user | [`Submission`] | [`Status`] |
//! | `GET /v1/campaigns` | user | | [`Status`]es |
//! | `GET /v1/campaigns/ID` | user | | [`Status`] |
//! | `POST /v1/campaigns/ID/cancel` | its owner's | | [`Status`] |
//! | `GET /v1/campaigns/ID/results` | user | | [`Results`] |
//! | `GET /v1/campaigns/ID/export` | user | | [`Import`](reprise_campaign::Import) |
//! | `GET /v1/campaigns/ID/plans/FROM` | user | | the next plans of failing short runs, by ID |
//! | `GET /v1/campaigns/ID/dossier` | user | | [`Dossier`] |
//! | `GET /v1/campaigns/ID/lines` | user | | [`Lines`], or null |
//! | `GET /v1/campaigns/ID/failing` | user | | seeds |
//! | `GET /v1/campaigns/ID/audit` | user | | [`Audit`] |
//! | `POST /v1/campaigns/ID/lines` | its owner's | [`Lines`] | |
//! | `POST /v1/campaigns/ID/compared` | its owner's | [`Compared`] | |
//! | `GET /v1/commits/HASH` | user | | [`Release`](crate::api::release::Release) |
//! | `POST /v1/planted?FILTER` | user | its system's [`PlantedBugs`](crate::api::release::PlantedBugs) | |
//! | `GET /v1/commits/HASH/builds` | user | | [`CommitBuild`]s, the best first |
//! | `POST /v1/commits/HASH/builds` | user | a [`CommitBuild`] that was compiled as a base | |
//! | `GET /v1/own-latest-campaign` | user | | [`Status`], or null |
//! | `POST /v1/corpora` | user | [`CorpusPart`] | |
//! | `GET /v1/corpora/NAME` | user | | [`CorpusPart`] |
//! | `GET /v1/corpora/NAME/packed` | worker | | as [`News`]: its time in 8 bytes, and zstd |
//! | `GET /v1/findings?FILTER` | user | | a [`Listing`] of [`TrackedFinding`]s, by a [`Filter`] |
//! | `POST /v1/findings/ID` | user | [`FindingChange`] | [`TrackedFinding`]s |
//! | `GET /v1/findings/ID/campaigns` | user | | the campaigns that a copy of it needs |
//! | `GET /v1/findings/ID/occurrences` | user | | every campaign that has had it |
//! | `POST /v1/unfollow?FILTER` | its follower's | | |
//! | `POST /v1/loans` | any | [`LoanTerms`] | |
//! | `POST /v1/loan` | the loan's key | an order, or a run | the other |
//! | `GET /v1/overview` | user | | [`Overview`] |
//! | `POST /v1/exchange` | worker | [`Exchange`] | [`ExchangeReply`] |
//! | `POST`, `GET /v1/tokens` | admin | [`NewToken`] | [`TokenInfo`] |
//! | `POST /v1/tokens/N/revoke` | admin | | |
//!
//! While a gate is being prepared or compared, a worker may read its `dossier`, `export` and `plans`.
//! With a `ci` token, the header `Reprise-Author: NAME` makes a request that user's.
//!
//! An error response has a [`ErrorBody`] for its body. Status 503 means "try again, here or
//! elsewhere".

pub(crate) mod abridge;
mod bounds;
mod branch;
mod campaign;
pub(crate) mod chunk;
mod client;
mod compared;
mod failure_name;
mod gate;
mod lines;
mod loan;
mod mark;
mod names;
mod network;
mod overview;
pub mod release;
mod token;
mod tracked;
mod transfer;
mod transport;
mod version;
mod work;

pub use bounds::{CORPUS_PART_ENTRIES_MAX, REQUEST_BYTES_MAX};
pub(crate) use bounds::{DEPTH_MAX, check_planted, is_shallow, name as check_name};
pub(crate) use bounds::{
    FAILURE_BYTES_MAX, FAILURE_NAMES_MAX, FEATURES_MAX, PIECES_MAX, PLAN_BYTES_MAX,
};
pub use branch::{Commit, CommitBuild, Comparison, FollowedBranch, Presence, Repository, Source};
pub(crate) use campaign::whole_name;
pub use campaign::{
    Audit, Confirmation, Ending, FindingView, Priority, Results, Status, Submission,
};
pub use chunk::ChunkHash;
pub use client::Client;
pub use compared::Compared;
pub use failure_name::FailureName;
pub(crate) use failure_name::{digest, digest_of};
pub use gate::{Conclusion, Dossier, EarlierHunt, GateRequest, GateStage, GateStep};
pub use lines::{CoverPart, Lines, Untested};
pub use loan::LoanTerms;
pub(crate) use loan::{
    LOAN_BEAT, LentRun, LoanReply, LoanRequest, Numbered, ORDER_BYTES_MAX, Order,
};
pub(crate) use mark::MARKS_MAX;
pub use mark::{Acknowledgement, LeaseTerms, Mark};
pub use names::{FarmId, Key, LeaseId, ParseFarmIdError};
pub use network::Network;
pub(crate) use network::UNLESS_ENCRYPTED;
pub use overview::{Canary, FindingSummary, Interval, Overview, WorkerView};
pub(crate) use token::AUTHOR_HEADER;
pub use token::{NewToken, Role, TokenInfo};
pub use tracked::{
    Cause, DAY, Day, Filter, FindingChange, Fix, Listing, TrackedFinding, date, parse_date,
};
pub(crate) use transfer::assemble;
pub(crate) use transport::{Address, cryptography};
pub use transport::{Error, ErrorBody};
pub use version::Version;
pub use work::{
    Assignment, CorpusPart, End, Exchange, ExchangeReply, News, Piece, Repetition, Search,
    SpotCheck, Task,
};
pub(crate) use work::{FAILURE_SEND_INTERVAL, HEARTBEAT_GAP, NAME_AFTER, SHRINKING_MAX};
