//! Keeps a standing hunt on the latest build of each branch that is followed.
//!
//! Every coordinator does this, with no lock. Each step follows from one snapshot, and is harmless when
//! it is repeated or late: a hunt's key says what it is for, and one that is outdated stays so.

use super::ancestry::Ancestry;
use super::commits::Commits;
use super::row::Row;
use crate::api::{
    Commit, Ending, FarmId, FollowedBranch, GateRequest, Key, Priority, Role, Source, Submission,
    TokenInfo,
};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::Progress;
use crate::database::{Database, Error, read};
use reprise_campaign::{Goal, Mode, SeedRange};
use reprise_driver::runner::BuildId;
use reprise_plan::Catalog;
use std::collections::BTreeMap;

/// Begins the key of a standing hunt that the farm has started itself.
const KEY: &str = "standing/";

/// A branch that is followed.
pub(super) struct Branch {
    pub system: String,
    pub name: String,
    package: String,
    /// The campaign by which somebody asked for that.
    model: (FarmId, Progress),
    pub head: Option<Head>,
}

/// The commit that a branch is at.
pub(super) struct Head {
    pub commit: Commit,
    /// Unless that was deleted before the branch was followed.
    pub build: Option<BuildId>,
    /// Its first campaign.
    pub campaign: FarmId,
    /// The campaign that made it the head, or brought its build back. Each needs a new standing hunt.
    since: FarmId,
    pub standing: Option<FarmId>,
    /// Its first standing hunt, if that has ended with too many failing seeds. A second goes on with
    /// short runs alone, whose failures may be sampled.
    flooded: Option<Progress>,
}

/// A submission's source, as the farm takes it. A fork's branch is not the followed one of that name, so
/// its remote's word counts for nothing, and a commit that only it has is of no branch.
pub(in crate::database) fn believed_source(
    sql: &mut Sql,
    Submission { catalog, source, .. }: &Submission,
) -> Result<Option<Source>, Error> {
    let Some(hunt) = source.as_ref().filter(|it| !it.is_standing && !it.repositories.is_empty())
    else {
        return Ok(source.clone());
    };
    let query = "SELECT state FROM followed JOIN progress ON campaign = model
                 WHERE system = $1 AND branch = $2";
    let model = sql.maybe::<Json<Progress>>(query, values![&*catalog.system, &*hunt.branch])?;
    if !model.and_then(|it| it.0.source).is_some_and(|it| hunt.is_foreign_to(&it)) {
        return Ok(source.clone());
    }
    if hunt.is_reset {
        return Err(Error::Invalid(format!(
            "the farm follows {} of another repository; reset it from a clone of that",
            hunt.branch
        )));
    }
    let is_shared = Commits::of(catalog, &hunt.branch).is_in_head(sql, &hunt.commit)? == Some(true);
    let is_modified = hunt.is_modified || !is_shared;
    Ok(Some(Source { is_modified, tip: None, tip_at: 0, ..hunt.clone() }))
}

/// Records where the build of a campaign that is starting came from, and gives that as it is kept.
pub(in crate::database) fn note_source(
    sql: &mut Sql,
    (campaign, owner): (FarmId, &str),
    Submission { key, build_id, catalog, .. }: &Submission,
    source: &Option<Source>,
) -> Result<Option<Source>, Error> {
    let (system, branch) = (&*catalog.system, Source::branch_of(source));
    let Some(mut source) = source.clone() else { return Ok(None) };
    // The farm's own hunts say nothing new of a branch, and may be outdated.
    let is_users = !key.0.starts_with(KEY);
    if is_users && !branch.is_empty() {
        source.commit = Commits::of(catalog, branch).add(sql, &source, build_id, campaign)?;
    }
    Ancestry::record(sql, system, &source, campaign);
    if is_users && source.is_standing {
        let query = "SELECT owner, catalog FROM followed JOIN campaigns ON id = model
                     WHERE followed.system = $1 AND followed.branch = $2";
        match sql.maybe::<(String, Json<Catalog>)>(query, values![system, branch])? {
            Some((other, _)) if other != owner => {
                return Err(Error::Forbidden(format!(
                    "{other} follows {branch}; they or an admin must first `farm unfollow` it"
                )));
            }
            Some((_, Json(other))) if !other.is_of_same_system(catalog) => {
                return Err(Error::Invalid(format!(
                    "{branch} is followed for another package whose system is called {system}; \
                     rename one of the systems, or first `farm unfollow` it"
                )));
            }
            _ => sql.change(
                "INSERT INTO followed VALUES ($1, $2, $3, $4)
                 ON CONFLICT (system, branch) DO UPDATE SET model = $3, package = $4",
                values![system, branch, campaign, Commits::of(catalog, branch).package],
            ),
        }
    }
    Ok(Some(Source { parents: BTreeMap::new(), ..source }))
}

/// Every branch that is followed.
pub(in crate::database) fn followed(sql: &mut Sql) -> Result<Vec<FollowedBranch>, Error> {
    let query =
        "SELECT count(*) FROM tracked_findings WHERE branch = $1 AND system = $2 AND closed = 0";
    let all = Branch::all(sql)?;
    let view = |branch: Branch| {
        let runs = branch.runs_on_head(sql)?;
        let Branch { system, name, model, head, .. } = branch;
        Ok(FollowedBranch {
            runs,
            findings_open: sql.one(query, values![&*name, &*system])?,
            system,
            branch: name,
            owner: model.1.owner,
            campaign: head.as_ref().and_then(|it| it.standing),
            head: head.map(|it| it.commit),
        })
    };
    all.into_iter().map(view).collect()
}

impl Branch {
    fn all(sql: &mut Sql) -> Result<Vec<Branch>, Error> {
        let query = "SELECT system, branch, package, model, state FROM followed
                     JOIN progress ON campaign = model ORDER BY system, branch";
        let mut all = Vec::new();
        for (system, name, package, model, Json(progress)) in sql.rows(query, values![])? {
            let mut branch = Branch { system, name, package, model: (model, progress), head: None };
            branch.head = branch.read_head(sql)?;
            all.push(branch);
        }
        Ok(all)
    }

    fn read_head(&self, sql: &mut Sql) -> Result<Option<Head>, Error> {
        let mut commits = self.commits();
        let Some(commit) = commits.head(sql)? else { return Ok(None) };
        let Some((_, build, campaign)) = commits.find(sql, &commit)? else { return Ok(None) };
        let build = sql.maybe("SELECT id FROM builds WHERE id = $1", values![build.as_str()])?;
        let query = "SELECT since FROM heads WHERE system = $1 AND branch = $2 AND package = $3";
        let since =
            campaign.max(sql.one(query, values![&*self.system, &*self.name, &*self.package])?);
        let find = "SELECT id FROM campaigns WHERE owner = $1 AND key = $2";
        let mut standing = match &self.model.1.source {
            Some(source) if source.commit.id == commit.id && since <= self.model.0 => {
                Some(self.model.0)
            }
            _ => sql.maybe(find, values![self.owner(), &*self.key(since, false)])?,
        };
        let flooded = standing.map(|id| read::progress(sql, id)).transpose()?.filter(|first| {
            first.ending == Some(Ending::TooManyFailures) && first.goal.mode == Mode::Mixed
        });
        if flooded.is_some() {
            standing = sql.maybe(find, values![self.owner(), &*self.key(since, true)])?;
        }
        Ok(Some(Head { commit, build, campaign, since, standing, flooded }))
    }

    /// Only the branch's own hunts count, since only their findings are the branch's.
    fn runs_on_head(&self, sql: &mut Sql) -> Result<u64, Error> {
        let Some(Head { build: Some(build), .. }) = &self.head else { return Ok(0) };
        let query = "SELECT state FROM campaigns JOIN progress ON campaign = id
                     WHERE build = $1 AND branch = $2";
        let hunts = sql.rows::<Json<Progress>>(query, values![build.as_str(), &*self.name])?;
        let runs = |Json(hunt): &Json<Progress>| {
            hunt.guided_runs + if hunt.goal.checks_seeds() { hunt.seeds_checked } else { 0 }
        };
        Ok(hunts.iter().map(runs).sum())
    }

    pub fn commits(&self) -> Commits<'_> {
        Commits::new(&self.system, &self.name, &self.package)
    }

    pub fn owner(&self) -> &str {
        &self.model.1.owner
    }

    fn key(&self, head: FarmId, is_second: bool) -> String {
        format!("{KEY}{}/{head}{}", self.model.0, if is_second { "/second" } else { "" })
    }

    /// The model's hunt, of the head's build and with fresh seeds.
    fn submission(&self, sql: &mut Sql, head: &Head, build: &BuildId) -> Result<Submission, Error> {
        let query = "SELECT goal, catalog FROM campaigns WHERE id = $1";
        let (Json::<Goal>(model), Json::<Catalog>(of_model)) =
            sql.one(query, values![self.model.0])?;
        let (Json::<Goal>(latest), Json::<Catalog>(catalog)) =
            sql.one(query, values![head.campaign])?;
        let corpus = self.model.1.corpus.clone();
        let mut goal = Goal {
            seeds: SeedRange::new(fastrand::u64(..1 << 63), u64::MAX).expect("it has some"),
            ..model
        };
        goal.move_to_build_of(&latest);
        if let Some(first) = &head.flooded {
            (goal.mode, goal.named_seeds) = (Mode::Guided, false);
            goal.budget = goal.budget.map(|budget| budget.saturating_sub(first.search_cpu()));
            goal.time_limit = first.time_left();
        }
        // The declarations of a gate's goal may be still to come.
        let gate = read::progress(sql, head.campaign)?.is_unprepared().then(GateRequest::default);
        let (branch, commit) = (self.name.clone(), head.commit.clone());
        Ok(Submission {
            key: Key(self.key(head.since, head.flooded.is_some())),
            build_id: build.clone(),
            catalog: Catalog { faults: of_model.faults, ..catalog },
            goal,
            priority: Priority::Background,
            corpus,
            rechecks: Vec::new(),
            gate,
            source: Some(Source {
                branch,
                commit,
                is_modified: false,
                is_standing: true,
                is_reset: false,
                tip: None,
                tip_at: 0,
                parents: BTreeMap::new(),
                repositories: Vec::new(),
                description: String::new(),
            }),
        })
    }
}

impl Database {
    /// Moves standing hunts on, and bisects and verifies their branches' findings. Call it each second.
    pub fn follow_branches(&self) -> Result<(), Error> {
        let (branches, mut standing, is_any_due) = self.pool.read(|sql| {
            let query = r#"SELECT campaign FROM progress WHERE open = 1
                           AND state LIKE '%"is_standing":true%' AND state LIKE '%"ending":null%'"#;
            let standing: Vec<FarmId> = sql.rows(query, values![])?;
            let now = read::farm(sql)?.1;
            Ok((
                Branch::all(sql)?,
                standing,
                !Row::read(sql, MUTED_UNTIL, values![now])?.is_empty(),
            ))
        })?;
        standing.retain(|&id| {
            !branches.iter().any(|it| it.head.iter().any(|it| it.standing == Some(id)))
        });
        let farm =
            TokenInfo { id: 0, name: String::new(), role: Role::Admin, created: 0, revoked: false };
        standing.into_iter().try_for_each(|outdated| self.cancel(&farm, outdated).map(drop))?;
        if is_any_due {
            self.unmute_those_due()?;
        }
        // Trouble with one branch must not hold up the others.
        let results = Vec::from_iter(branches.iter().map(|branch| self.follow(branch)));
        results.into_iter().collect()
    }

    fn follow(&self, branch: &Branch) -> Result<(), Error> {
        let Some(head) = &branch.head else { return Ok(()) };
        let mut started = Ok(());
        if let (None, Some(build)) = (head.standing, &head.build) {
            let submission = self.pool.read(|sql| branch.submission(sql, head, build))?;
            started = self.submit(branch.owner(), &submission).map(drop);
        }
        self.compare_findings(branch, head).and(started)
    }

    /// Stops following a branch, of every system if none is named.
    pub fn unfollow(&self, caller: &TokenInfo, system: &str, branch: &str) -> Result<(), Error> {
        self.tracking(|tracker| {
            let mut named = Branch::all(tracker.sql)?;
            named.retain(|it| it.name == branch && (system.is_empty() || it.system == system));
            if named.is_empty() {
                return Err(Error::Unknown(format!("standing hunt of the branch `{branch}`")));
            }
            for it in named {
                if it.owner() != caller.name && caller.role != Role::Admin {
                    let owner = it.owner();
                    return Err(Error::Forbidden(format!("only {owner} or an admin may do that")));
                }
                let delete = "DELETE FROM followed WHERE system = $1 AND branch = $2";
                tracker.sql.change(delete, values![&*it.system, branch]);
            }
            Ok(())
        })
    }

    fn unmute_those_due(&self) -> Result<(), Error> {
        self.tracking(|tracker| {
            for mut row in Row::read(tracker.sql, MUTED_UNTIL, values![tracker.now * 1000])? {
                row.unmute();
                tracker.save(row)?;
            }
            Ok(())
        })
    }
}

const MUTED_UNTIL: &str =
    "SELECT state FROM tracked_findings WHERE muted_until > 0 AND muted_until <= $1 LIMIT 500";
