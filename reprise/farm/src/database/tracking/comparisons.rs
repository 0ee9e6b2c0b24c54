//! Has workers find which commit brought each finding of a followed branch, and whether it is fixed.

use super::bisection::{Step, next_step};
use super::branches::{Branch, Head};
use super::commits::Commits;
use super::reruns::{self, Results};
use super::row::Row;
use crate::api::{Cause, Commit, Comparison, FarmId, Fix, Presence, digest};
use crate::database::read::{self, Case};
use crate::database::sql::{Json, Sql, values};
use crate::database::state::JobKind;
use crate::database::{Database, Error};
use reprise_driver::runner::BuildId;
use std::collections::BTreeSet;

/// The most that are under way for one branch. Each may take some core-minutes.
const UNDER_WAY_MAX: usize = 8;
/// How far back a bisection looks.
const COMMITS_MAX: usize = 256;

/// What is known of one commit. The answer is missing while its job is under way.
struct Answer {
    commit: Commit,
    is_later: bool,
    presence: Option<Presence>,
}

/// Whether a commit has a finding's bug.
struct Question {
    commit: Commit,
    build: BuildId,
    is_later: bool,
    /// The commit that has been accepted as a fix, if only more of the recorded failures are to be run.
    accepted: Option<Commit>,
    /// How many such questions about the commit have been answered.
    round: usize,
}

impl Question {
    fn first(commit: Commit, build: BuildId, is_later: bool) -> Action {
        Action::Compare(Question { commit, build, is_later, accepted: None, round: 0 })
    }
}

/// What is to be done about a finding.
enum Action {
    Wait,
    Compare(Question),
    /// A closed finding's late failures have passed too.
    Uphold,
    /// This commit is not proved to pass them.
    Reopen(Commit),
    Close(Commit),
    NoteUnproven(Commit),
    NoteCause(Cause),
    /// There is nothing to ask, but there may be news.
    Announce,
}

impl Database {
    pub(super) fn compare_findings(&self, branch: &Branch, head: &Head) -> Result<(), Error> {
        let actions = self.pool.read(|sql| {
            let query = r#"SELECT state FROM tracked_findings WHERE branch = $1 AND system = $2
                           AND (closed = 0 OR state LIKE '%"is_seen_late":true%')
                           ORDER BY recency DESC"#;
            let rows = Row::read(sql, query, values![&*branch.name, &*branch.system])?;
            let (mut commits, now) = (branch.commits(), read::farm(sql)?.1 / 1000);
            let action = |row: Row| {
                let has_news = row.has_news(sql, &mut commits, now)?;
                Ok((next_action(sql, (&mut commits, head), &row)?, row, has_news))
            };
            rows.into_iter().map(action).collect::<Result<Vec<_>, Error>>()
        })?;
        let mut under_way = actions.iter().filter(|it| matches!(it.0, Action::Wait)).count();
        let open = actions.iter().filter(|it| it.1.finding.fix.is_none());
        let open = BTreeSet::from_iter(open.map(|it| it.1.finding.summary.id.clone()));
        let mut result = Ok(());
        for (action, row, has_news) in actions {
            let is_settled = matches!(action, Action::Wait | Action::Compare(_) | Action::Announce);
            let has_lost_twin = row.finding.twin.as_ref().is_some_and(|it| !open.contains(it));
            if !is_settled || has_lost_twin || has_news {
                self.conclude(branch, &row, &action)?;
            }
            if let Action::Compare(question) = action
                && under_way < UNDER_WAY_MAX
            {
                under_way += 1;
                result = self.compare(branch, &row, question).and(result);
            }
        }
        result
    }

    /// The row may have changed since it was read, so each conclusion is checked against it again.
    fn conclude(&self, branch: &Branch, read: &Row, action: &Action) -> Result<(), Error> {
        self.tracking(|tracker| {
            let mut others = tracker.rows_of(&read.finding.summary.id)?;
            others.retain(|it| it.finding.system == read.finding.system);
            let own = others.extract_if(.., |it| it.finding.branch == read.finding.branch).next();
            let Some(mut row) = own else { return Ok(()) };
            let commits = &mut branch.commits();
            match action {
                Action::Close(commit) if row.may_be_fixed_by(tracker.sql, commits, commit)? => {
                    let results = Results::of(tracker.sql, &row.finding, commit)?;
                    let standing = results.standing(tracker.sql, &row)?;
                    if standing.is_owed {
                        return Ok(());
                    }
                    let verified_on = Some((row.finding.branch.clone(), commit.clone()));
                    row.finding.fix = Some(Fix {
                        at: tracker.now,
                        verified_on,
                        after: tracker.latest,
                        failures_not_rerun: standing.not_run,
                    });
                    row.finding.unproven_on = None;
                    // Another branch that is followed needs a fix of its own.
                    others
                        .retain(|it| it.finding.fix.is_none() && !tracker.is_followed(&it.finding));
                    for mut other in others.into_iter().filter(|_| results.hold_everywhere()) {
                        let its = &mut Commits::new(
                            commits.system,
                            &other.finding.branch,
                            commits.package,
                        );
                        if !other.has_outlived(tracker.sql, its, commit)? {
                            other.finding.fix.clone_from(&row.finding.fix);
                            tracker.save(other)?;
                        }
                    }
                }
                Action::NoteUnproven(commit)
                    if row.may_be_fixed_by(tracker.sql, commits, commit)? =>
                {
                    row.finding.unproven_on = Some(commit.clone());
                }
                Action::Uphold => row.count_reruns(tracker.sql)?,
                Action::Reopen(commit) if row.finding.fix == read.finding.fix => {
                    let fix = row.finding.fix.take().expect("only a closed one is reopened");
                    (row.is_seen_late, row.opened_after) = (false, Some(tracker.latest));
                    row.finding.unproven_on = Some(commit.clone());
                    return tracker.reopen(row, &fix, commits.package);
                }
                Action::NoteCause(cause) if first_seen(&row) == first_seen(read) => {
                    row.finding.cause = Some(cause.clone());
                }
                _ => {}
            }
            tracker.save(row)
        })
    }

    fn compare(&self, branch: &Branch, row: &Row, question: Question) -> Result<(), Error> {
        let Question { commit, build: other_build, is_later, accepted, round } = question;
        let (Branch { system, name, .. }, id) = (branch, &row.finding.summary.id);
        let case = self.pool.read(|sql| {
            let Some((.., other)) = branch.commits().find(sql, &commit)? else { return Ok(None) };
            let (example, results) = match &accepted {
                Some(fix) => (example_with_build(sql, row)?, Results::of(sql, &row.finding, fix)?),
                None => (row.best_campaign(), Results::default()),
            };
            // Another package may give its system the same name, and would pass every plan.
            match read::catalog(sql, example)?.is_of_same_system(&read::catalog(sql, other)?) {
                true if is_later => Case::with_evidence(sql, (id, example), name, &results),
                true => Case::of(sql, id, example),
                false => Ok(None),
            }
        });
        let case = match case {
            Err(Error::Inconsistent(_)) => None,
            case => case?,
        };
        let about = digest(format!("{system}\n{name}\n{id}\n{}\n{is_later}", commit.id).as_bytes());
        let key = match round {
            0 => format!("compare/{about:x}"),
            _ => format!("compare/{about:x}/{round}"),
        };
        self.transaction(|tx| {
            let build = case.as_ref().map_or(&other_build, |it| &it.build_id);
            let campaign = tx.hidden_campaign(branch.owner(), &key, build)?;
            let is_new: Option<FarmId> = tx.sql.maybe(
                "INSERT INTO comparisons VALUES ($1, $2, $3, $4, $5, $6, $7, 'null')
                 ON CONFLICT DO NOTHING RETURNING campaign",
                values![campaign, &**system, &**name, &*id.0, &*commit.id, commit.time, is_later],
            )?;
            if let Some(Case { task: finding, reruns, .. }) = case.filter(|_| is_new.is_some()) {
                reruns::record(tx.sql, campaign, &reruns);
                let elsewhere = reruns.into_iter().filter(|rerun| rerun.is_elsewhere);
                let elsewhere = elsewhere.map(|rerun| rerun.occurrence).collect();
                let is_accepted = accepted.is_some();
                let job = Comparison { finding, other_build, is_later, is_accepted, elsewhere };
                tx.add_job(campaign, JobKind::Judge, None, &job);
            }
            Ok(())
        })
    }
}

/// The campaign whose plan stands for a finding. A late failure may come after its build has been deleted,
/// and then the latest that still has one stands in.
fn example_with_build(sql: &mut Sql, row: &Row) -> Result<FarmId, Error> {
    let query = "SELECT campaign FROM findings JOIN campaigns ON campaigns.id = campaign
                 JOIN builds ON builds.id = build WHERE findings.id = $1 AND findings.system = $2
                 ORDER BY campaign = $3 DESC, campaign DESC LIMIT 1";
    let best = row.best_campaign();
    let key = values![&*row.finding.summary.id.0, &*row.finding.system, best];
    Ok(sql.maybe(query, key)?.unwrap_or(best))
}

fn first_seen(row: &Row) -> Option<&Commit> {
    row.finding.seen_on.as_ref().map(|(first, _)| first)
}

/// What to do if a commit that was accepted as a fix has yet to run some recorded failures. The head stands
/// in for a deleted build.
fn run_the_rest(
    sql: &mut Sql,
    (commits, head): (&mut Commits<'_>, &Head),
    (row, answers): (&Row, &[Answer]),
    fix: &Commit,
) -> Result<Option<Action>, Error> {
    if !Results::of(sql, &row.finding, fix)?.standing(sql, row)?.is_owed {
        return Ok(None);
    }
    if answers.iter().any(|answer| answer.is_later && answer.presence.is_none()) {
        return Ok(Some(Action::Wait));
    }
    let build = match commits.find(sql, fix)? {
        Some((_, id, _)) => {
            sql.maybe("SELECT id FROM builds WHERE id = $1", values![id.as_str()])?
        }
        None => None,
    };
    let (commit, build) = match (build, &head.build) {
        (Some(build), _) => (fix.clone(), build),
        (None, Some(build)) => (head.commit.clone(), build.clone()),
        (None, None) => return Ok(Some(Action::Announce)),
    };
    let is_about_it = |answer: &&Answer| answer.is_later && answer.commit.id == commit.id;
    let round = answers.iter().filter(is_about_it).count();
    let accepted = Some(fix.clone());
    Ok(Some(Action::Compare(Question { commit, build, is_later: true, accepted, round })))
}

/// A finding that is [seen late](Row::is_seen_late) stays closed while its fix runs the late failures.
fn review_fix(
    sql: &mut Sql,
    (commits, head): (&mut Commits<'_>, &Head),
    row: &Row,
    fix: &Commit,
) -> Result<Action, Error> {
    let answers = answers(sql, row)?;
    let since = answers.iter().filter(|it| it.is_later);
    Ok(match since.skip_while(|it| it.commit.id != fix.id).last() {
        None => Action::Announce,
        Some(Answer { presence: None, .. }) => Action::Wait,
        Some(Answer { presence: Some(Presence::Absent | Presence::AbsentFromBranch), .. }) => {
            run_the_rest(sql, (commits, head), (row, &answers), fix)?.unwrap_or(Action::Uphold)
        }
        Some(Answer { commit, .. }) => Action::Reopen(commit.clone()),
    })
}

fn next_action(
    sql: &mut Sql,
    (commits, head): (&mut Commits<'_>, &Head),
    row: &Row,
) -> Result<Action, Error> {
    if let Some(Fix { verified_on: Some((_, fix)), .. }) = &row.finding.fix {
        return review_fix(sql, (commits, head), row, fix);
    }
    let (finding, may_be_fixed) = (&row.finding, row.may_be_fixed_by(sql, commits, &head.commit)?);
    // Only a shrunk plan tells one bug from another.
    let needs_cause = finding.cause.is_none() && row.example.is_some();
    let Some(first) = first_seen(row).filter(|_| finding.summary.kind.is_bug()) else {
        return Ok(Action::Announce);
    };
    if !may_be_fixed && !needs_cause {
        return Ok(Action::Announce);
    }
    let answers = answers(sql, row)?;
    let mut latest = None;
    for answer in answers.iter().rev().filter(|it| it.is_later && it.presence.is_some()) {
        if row.may_be_fixed_by(sql, commits, &answer.commit)? {
            latest = Some(answer);
            break;
        }
    }
    match latest {
        Some(Answer {
            commit,
            presence: Some(Presence::Absent | Presence::AbsentFromBranch),
            ..
        }) => {
            let rest = run_the_rest(sql, (commits, head), (row, &answers), commit)?;
            return Ok(rest.unwrap_or(Action::Close(commit.clone())));
        }
        Some(Answer { commit, .. }) if finding.unproven_on.as_ref() != Some(commit) => {
            return Ok(Action::NoteUnproven(commit.clone()));
        }
        _ if answers.iter().any(|it| it.presence.is_none()) => return Ok(Action::Wait),
        _ => {}
    }
    if needs_cause {
        let earlier = earlier_commits(sql, commits, row, first)?;
        let known =
            |commit: &Commit| answers.iter().rfind(|it| it.commit.id == commit.id)?.presence;
        let known =
            Vec::from_iter(earlier.iter().map(|(commit, _)| (commit.clone(), known(commit))));
        return Ok(match next_step(first, &known) {
            Step::Done(cause) => Action::NoteCause(cause),
            Step::Try(commit) => {
                let (commit, build) =
                    earlier.into_iter().find(|it| it.0 == commit).expect("it is one");
                Question::first(commit, build, false)
            }
        });
    }
    let is_tried = answers.iter().any(|it| it.is_later && it.commit.id == head.commit.id);
    // A slow hunt of another commit has opened it, so no recheck on the head is to come.
    let is_late = head.standing.is_some() && head.standing <= row.opened_after;
    Ok(match &head.build {
        Some(build) if !is_tried && (is_late || has_passed_a_recheck(sql, row, head)?) => {
            Question::first(head.commit.clone(), build.clone(), true)
        }
        _ => Action::Announce,
    })
}

/// A job that has gone without an answer was given up.
fn answers(sql: &mut Sql, Row { finding, .. }: &Row) -> Result<Vec<Answer>, Error> {
    let query = "SELECT revision, time, is_later, presence,
                     (SELECT count(*) FROM jobs WHERE jobs.campaign = comparisons.campaign)
                 FROM comparisons WHERE finding = $1 AND system = $2 AND branch = $3
                 AND EXISTS (SELECT 1 FROM commits WHERE system = $2 AND branch = $3 AND id = revision)
                 ORDER BY campaign";
    let answer =
        |(id, time, is_later, Json(presence), has_jobs): (_, _, _, Json<Option<_>>, bool)| Answer {
            commit: Commit { time, id },
            is_later,
            presence: presence.or((!has_jobs).then_some(Presence::Undecided)),
        };
    let key = values![&*finding.summary.id.0, &*finding.system, &*finding.branch];
    Ok(sql.rows(query, key)?.into_iter().map(answer).collect())
}

/// Those whose builds are here, the latest first. A bug that has come back did so after its fix.
fn earlier_commits(
    sql: &mut Sql,
    commits: &mut Commits<'_>,
    row: &Row,
    first: &Commit,
) -> Result<Vec<(Commit, BuildId)>, Error> {
    let mut earlier = Vec::new();
    for (commit, build) in commits.built_before(sql, first, COMMITS_MAX)? {
        match &row.good_on {
            Some(good)
                if commits.ancestry.follows(sql, first, good)?
                    && commits.ancestry.follows(sql, good, &commit)? =>
            {
                break;
            }
            _ => earlier.push((commit, build)),
        }
    }
    Ok(earlier)
}

/// A recheck is cheap, and most commits fix nothing. One that shows the bug has moved the row on already.
fn has_passed_a_recheck(
    sql: &mut Sql,
    Row { finding, .. }: &Row,
    head: &Head,
) -> Result<bool, Error> {
    let query = r#"SELECT count(*) FROM campaigns JOIN rechecks ON campaign = campaigns.id
                   WHERE system = $1 AND branch = $2 AND id >= $3 AND revision = $4 AND finding = $5
                   AND recheck LIKE '%"reproduced_as":null%"error":null}'"#;
    let (system, branch, id) = (&*finding.system, &*finding.branch, &*finding.summary.id.0);
    sql.one(query, values![system, branch, head.campaign, &*head.commit.id, id])
}
