//! What is read from real repositories, and what a farm makes of it.

use super::*;
use reprise_farm::api::{Priority, Submission};
use reprise_farm::database::Database;
use reprise_farm::fixtures::{TestDatabase, fake};
use std::collections::BTreeSet;
use std::process::Command;
use tempfile::TempDir;

struct Repository(TempDir);

impl Repository {
    fn new() -> Repository {
        let repository = Repository(tempfile::tempdir().unwrap());
        repository.git("init -b main");
        repository
    }

    fn with_remote(origin: &Repository) -> Repository {
        let clone = Repository::new();
        clone.git(&format!("remote add origin file://{}", origin.0.path().display()));
        clone
    }

    fn git(&self, words: &str) -> String {
        self.git_at(0, words)
    }

    fn git_at(&self, second: u64, words: &str) -> String {
        let mut git = Command::new("git");
        git.current_dir(&self.0).args(["-c", "user.name=A", "-c", "user.email=a@example.org"]);
        for name in ["GIT_AUTHOR_DATE", "GIT_COMMITTER_DATE"] {
            git.env(name, format!("{} +0000", 1_700_000_000 + second));
        }
        let output = git.args(words.split_whitespace()).output().unwrap();
        assert!(output.status.success(), "git {words}: {output:?}");
        String::from_utf8(output.stdout).unwrap().trim_end().into()
    }

    fn read(&self, branch: Option<&str>, commit: Option<&str>) -> Result<Option<Source>> {
        let system = Some(self.0.path().join("system.toml"));
        SourceChoice {
            branch: branch.map(Into::into),
            commit: commit.map(Into::into),
            ..SourceChoice::default()
        }
        .read(&BuildChoice { system, ..BuildChoice::default() })
    }

    /// The branch that a build is of, with these variables set.
    fn branch(&self, variables: &[(&str, &str)]) -> String {
        let variable = |name: &str| Some(variables.iter().find(|it| it.0 == name)?.1.into());
        let branch = Checkout(self.0.path()).branch(&self.git("rev-parse HEAD"), variable).unwrap();
        branch.filter(|(_, is_pushed)| *is_pushed).unwrap_or_default().0
    }
}

#[test]
fn only_a_pushed_commit_with_no_edits_is_a_build_of_its_branch() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("system.toml");
    let git = |words: &str| {
        let words = format!("-c user.name=A -c user.email=a@example.org {words}");
        Checkout(folder.path()).git(&Vec::from_iter(words.split(' '))).unwrap()
    };
    let build = BuildChoice { system: Some(file.clone()), ..BuildChoice::default() };
    let read = |build| SourceChoice::default().read(build).unwrap();
    assert_eq!(read(&build), None);
    std::fs::write(&file, "one").unwrap();
    for words in ["init -b main", "add .", "commit -m one", "branch remote", "branch -u remote"] {
        git(words);
    }
    let first = read(&build);
    assert_eq!(Source::branch_of(&first), "main");
    let patched = BuildChoice { patches: vec!["edit.patch".into()], ..build.clone() };
    assert_eq!(Source::branch_of(&read(&patched)), "");
    std::fs::write(&file, "two").unwrap();
    assert_eq!(Source::branch_of(&read(&build)), "");
    git("commit -am two");
    assert_eq!(Source::branch_of(&read(&build)), "");
    git("branch -f remote");
    let (first, second) = (first.unwrap(), read(&build).unwrap());
    assert!(!second.is_modified);
    assert_eq!(second.commit.id, git("rev-parse HEAD"));
    let parents = [(second.commit.id, vec![first.commit.id.clone()]), (first.commit.id, vec![])];
    assert_eq!(second.parents, parents.into());
}

/// A clone whose `main` has no upstream.
fn clone_of_one_commit() -> Repository {
    let origin = Repository::new();
    origin.git("commit --allow-empty -m one");
    let clone = Repository::with_remote(&origin);
    clone.git("pull origin main");
    clone
}

#[test]
fn a_commit_is_pushed_only_if_the_remotes_branch_of_that_name_has_it() {
    let clone = clone_of_one_commit();
    for (words, branch) in [
        ("tag main", "main"),
        ("commit --allow-empty -m two", ""),
        ("update-ref refs/remotes/origin/experiment HEAD", ""),
        ("branch -u origin/experiment", ""),
        ("update-ref refs/remotes/origin/main HEAD", "main"),
        ("checkout -b new", ""),
    ] {
        clone.git(words);
        assert_eq!(clone.branch(&[]), branch, "after {words}");
    }
}

#[test]
fn only_the_commit_that_ci_names_is_of_the_branch_that_it_names() {
    let clone = clone_of_one_commit();
    let base = clone.git("rev-parse HEAD");
    clone.git("commit --allow-empty -m request");
    clone.git("update-ref refs/remotes/origin/main HEAD");
    let of_fork = [("GITHUB_REF_NAME", "main"), ("GITHUB_SHA", &base), ("GITHUB_HEAD_REF", "main")];
    assert_eq!(clone.branch(&of_fork), "");
    clone.git("checkout --detach");
    for (name, commit) in [("GITHUB_REF_NAME", "GITHUB_SHA"), ("CI_COMMIT_BRANCH", "CI_COMMIT_SHA")]
    {
        assert_eq!(clone.branch(&[(name, "main"), (commit, &base)]), "");
        assert_eq!(clone.branch(&[(name, "main"), (commit, &clone.git("rev-parse HEAD"))]), "main");
        assert_eq!(clone.branch(&[(name, "main")]), "main");
    }
}

#[test]
fn a_stale_clone_does_not_vouch_that_its_commit_is_the_tip() {
    let clone = clone_of_one_commit();
    let tip_at = || clone.read(Some("main"), None).unwrap().unwrap().tip_at;
    let fetched = tip_at();
    clone.git("checkout --detach");
    assert!(fetched > 0 && tip_at() == fetched);
    clone.git("commit --allow-empty -m two");
    assert_eq!(tip_at(), 0);
}

#[test]
fn a_job_of_another_commit_trusts_only_its_own_repository() {
    let clone = clone_of_one_commit();
    for (url, event, branch) in [
        ("/stranger/ledger.git", "issue_comment", ""),
        ("/a-team/ledger", "workflow_run", ""),
        ("/Team/ledger.git", "workflow_run", "main"),
        ("/team/store", "schedule", "main"),
    ] {
        clone.git(&format!("remote set-url origin {url}"));
        for name in ["main", "trunk"] {
            let job = [
                ("GITHUB_REF_NAME", name),
                ("GITHUB_SHA", "aaaaaaa"),
                ("GITHUB_EVENT_NAME", event),
                ("GITHUB_REPOSITORY", "team/ledger"),
            ];
            assert_eq!(clone.branch(&job), branch, "{url}");
        }
    }
}

/// As actions/checkout makes it.
fn checkout_of(origin: &Repository, commit: &str, depth: u8) -> Repository {
    let clone = Repository::with_remote(origin);
    clone.git(&format!("fetch --depth {depth} origin +{commit}:refs/remotes/origin/main"));
    clone.git(&format!("checkout -B main {commit}"));
    clone
}

fn source_with_tip(clone: &Repository, is_reset: bool) -> Source {
    with_tip(clone, Source { is_reset, ..clone.read(Some("main"), None).unwrap().unwrap() })
}

fn with_tip(clone: &Repository, mut source: Source) -> Source {
    let system = Some(clone.0.path().join("system.toml"));
    let build = BuildChoice { system, ..BuildChoice::default() };
    SourceChoice::default().add_tip(&mut source, &build).unwrap();
    source
}

#[test]
fn a_commit_that_was_fetched_by_its_hash_is_the_tip_only_by_the_remotes_word() {
    let origin = Repository::new();
    origin.git("commit --allow-empty -m one");
    let commit = origin.git("rev-parse HEAD");
    let clone = checkout_of(&origin, &commit, 1);
    assert_eq!(source_with_tip(&clone, false).tip, Some(commit));
    drop(origin);
    let source = source_with_tip(&clone, false);
    assert_eq!((source.tip, source.tip_at), (None, 0));
}

#[test]
fn a_branch_is_where_git_has_it_once_that_commit_has_been_hunted() {
    for seed in 0..6 {
        let (mut rng, origin) = (fastrand::Rng::with_seed(seed), Repository::new());
        let (database, (build, packed)) = (TestDatabase::sqlite(), fake::build("any"));
        let farm = Database::open(&database.location()).unwrap();
        farm.store_build("ci", &build, std::io::Cursor::new(packed)).unwrap();
        let (mut pushed, mut hunted) = (Vec::<String>::new(), BTreeSet::new());
        for step in 0..10 {
            let (is_rewritten, count) = (step > 0 && rng.bool(), rng.u8(0..3));
            let is_reset = is_rewritten && count == 0;
            if is_rewritten {
                origin.git(&format!("reset --hard {}", pushed[rng.usize(..pushed.len())]));
            }
            for _ in 0..count.max((!is_reset).into()) {
                origin.git_at(rng.u64(..4), &format!("commit --allow-empty -m {step}"));
            }
            let tip = origin.git("rev-parse HEAD");
            pushed.push(tip.clone());
            for job in 0..3 {
                let is_reset = is_reset && job == 0;
                let commit =
                    if is_reset || rng.bool() { &tip } else { &pushed[rng.usize(..=step)] };
                let clone = checkout_of(&origin, commit, [1, 1, 99][rng.usize(..3)]);
                let source = Some(Source {
                    is_standing: hunted.is_empty(),
                    ..source_with_tip(&clone, is_reset)
                });
                let (priority, plain) = (Priority::Background, fake::submission("any", "0..1"));
                farm.submit("ci", &Submission { source, priority, ..plain }).unwrap();
                hunted.insert(commit.clone());
                let head = farm.overview().unwrap().branches.remove(0).head.unwrap().id;
                assert!(head == tip || !hunted.contains(&tip), "seed {seed}, step {step}");
            }
        }
    }
}

struct Farm(Database, TestDatabase);

impl Farm {
    fn new() -> Farm {
        let (database, (build, packed)) = (TestDatabase::sqlite(), fake::build("any"));
        let farm = Database::open(&database.location()).unwrap();
        farm.store_build("ci", &build, &packed[..]).unwrap();
        Farm(farm, database)
    }

    /// Gives the branch that it records for a hunt of this clone, and where `main` is afterwards.
    fn hunt(&self, clone: &Repository, is_standing: bool) -> (String, String) {
        let source = Source { is_standing, ..clone.read(Some("main"), None).unwrap().unwrap() };
        self.submit(with_tip(clone, source))
    }

    fn submit(&self, source: Source) -> (String, String) {
        let (source, priority) = (Some(source), Priority::Background);
        let submission = Submission { source, priority, ..fake::submission("any", "0..1") };
        let status = self.0.submit("ci", &submission).unwrap();
        (Source::branch_of(&status.source).into(), self.1.text("SELECT id FROM heads"))
    }
}

impl Repository {
    fn commit(&self, name: &str) -> String {
        self.git(&format!("commit --allow-empty -m {name}"));
        self.git("rev-parse HEAD")
    }
}

#[test]
fn a_fork_does_not_speak_for_a_followed_branch() {
    let (team, farm) = (Repository::new(), Farm::new());
    let shared = team.commit("one");
    let [fork, of_team] = [(); 2].map(|()| checkout_of(&team, &shared, 99));
    let of_fork = checkout_of(&fork, &fork.commit("unmerged"), 99);
    farm.hunt(&of_fork, false);
    assert_eq!(farm.hunt(&of_team, true), ("main".into(), shared.clone()));
    assert_eq!(farm.hunt(&of_fork, false), (String::new(), shared.clone()));
    assert_eq!(farm.hunt(&checkout_of(&fork, &shared, 1), false), ("main".into(), shared));
    let next = team.commit("two");
    assert_eq!(farm.hunt(&checkout_of(&team, &next, 1), false), ("main".into(), next));
}

#[test]
fn nor_does_a_fork_that_is_a_remote_of_the_followers() {
    let (team, farm) = (Repository::new(), Farm::new());
    let shared = team.commit("one");
    let [fork, follower] = [(); 2].map(|()| checkout_of(&team, &shared, 99));
    follower.git(&format!("remote add ann file://{}", fork.0.path().display()));
    farm.hunt(&follower, true);
    let of_fork = checkout_of(&fork, &fork.commit("unmerged"), 99);
    assert_eq!(farm.hunt(&of_fork, false), (String::new(), shared));
}

#[test]
fn a_mirror_speaks_for_a_branch_once_the_follower_has_named_it() {
    let (team, farm) = (Repository::new(), Farm::new());
    let shared = team.commit("one");
    let [mirror, follower] = [(); 2].map(|()| checkout_of(&team, &shared, 99));
    let mut source = follower.read(Some("main"), None).unwrap().unwrap();
    source.is_standing = true;
    let choice = SourceChoice {
        mirror: vec![mirror.0.path().display().to_string()],
        ..SourceChoice::default()
    };
    let system = Some(follower.0.path().join("system.toml"));
    choice.add_tip(&mut source, &BuildChoice { system, ..BuildChoice::default() }).unwrap();
    farm.submit(source);
    let next = mirror.commit("two");
    assert_eq!(farm.hunt(&checkout_of(&mirror, &next, 1), false), ("main".into(), next));
}

#[test]
fn a_shallow_job_of_the_tip_leaves_no_gap_after_a_push_of_several_commits() {
    let (team, farm) = (Repository::new(), Farm::new());
    let first = team.commit("first");
    farm.hunt(&checkout_of(&team, &first, 1), true);
    let [.., tip] = ["two", "three", "tip"].map(|name| team.commit(name));
    farm.hunt(&checkout_of(&team, &tip, 1), false);
    assert_eq!(farm.0.contains("pretend", &tip, &first).unwrap(), Some(true));
}

#[test]
fn a_hash_that_git_lacks_moves_a_branch_only_with_its_parent() {
    let (nowhere, farm) = (tempfile::tempdir().unwrap(), Farm::new());
    let system = Some(nowhere.path().join("system.toml"));
    let build = BuildChoice { system, ..BuildChoice::default() };
    for (commit, parent, head) in [
        ("aaaaaaa", None, "aaaaaaa"),
        ("ccccccc", None, "aaaaaaa"),
        ("ccccccc", Some("bbbbbbb"), "aaaaaaa"),
        ("bbbbbbb", Some("aaaaaaa"), "ccccccc"),
    ] {
        let choice = SourceChoice {
            branch: Some("main".into()),
            commit: Some(commit.into()),
            parent: Vec::from_iter(parent.map(String::from)),
            ..SourceChoice::default()
        };
        let mut source = choice.read(&build).unwrap().unwrap();
        choice.add_tip(&mut source, &build).unwrap();
        assert_eq!(farm.submit(source).1, head, "after {commit}");
    }
}

#[test]
fn following_from_a_stale_clone_takes_back_no_commit_that_its_remote_has() {
    for case in ["at the tip", "behind the tip", "after a fork", "cannot ask"] {
        let (team, farm) = (Repository::new(), Farm::new());
        let stale = checkout_of(&team, &team.commit("one"), 99);
        let bug = team.commit("bug");
        let mirror = checkout_of(&team, &bug, 99);
        mirror.git("checkout -B main");
        farm.hunt(&checkout_of(&mirror, &bug, 99), false);
        match case {
            "behind the tip" => _ = team.commit("next"),
            "after a fork" => {
                _ = farm.hunt(&checkout_of(&mirror, &mirror.commit("own"), 99), false)
            }
            "cannot ask" => drop(team),
            _ => {}
        }
        assert_eq!(farm.hunt(&stale, true).1, bug, "{case}");
    }
}

#[test]
fn a_follower_that_cannot_ask_admits_no_fork() {
    let (team, farm) = (Repository::new(), Farm::new());
    let shared = team.commit("one");
    let [fork, follower] = [(); 2].map(|()| checkout_of(&team, &shared, 99));
    drop(team);
    farm.hunt(&follower, true);
    let of_fork = checkout_of(&fork, &fork.commit("unmerged"), 99);
    assert_eq!(farm.hunt(&of_fork, false), (String::new(), shared));
}

#[test]
fn a_fork_that_cannot_be_asked_does_not_pass_for_the_team() {
    let (team, farm) = (Repository::new(), Farm::new());
    let shared = team.commit("one");
    let fork = checkout_of(&team, &shared, 99);
    farm.hunt(&fork, true);
    let of_fork = checkout_of(&fork, &fork.commit("unmerged"), 99);
    drop(fork);
    assert_eq!(farm.hunt(&of_fork, false).1, shared, "the fork speaks for the team");
}

#[test]
fn a_late_job_moves_a_branch_only_if_the_remote_still_has_its_commit() {
    for (depth, filters) in [(1, true), (1, false), (99, true)] {
        let (origin, farm) = (Repository::new(), Farm::new());
        origin.git(&format!("config uploadpack.allowFilter {filters}"));
        let first = origin.commit("first");
        farm.hunt(&checkout_of(&origin, &first, depth), true);
        let [kept, dropped] = ["kept", "dropped"].map(|it| origin.commit(it));
        let jobs = [&dropped, &kept].map(|it| checkout_of(&origin, it, depth));
        origin.git(&format!("reset --hard {kept}"));
        let [_, tip] = ["next", "tip"].map(|it| origin.commit(it));
        assert_eq!(jobs.each_ref().map(|it| farm.hunt(it, false).1), [first, kept.clone()]);
        assert_eq!(farm.0.contains("pretend", &tip, &kept).unwrap(), Some(true));
        assert_eq!(Checkout(jobs[1].0.path()).commit(&tip).unwrap(), None);
    }
}

#[test]
fn a_remote_that_wants_a_password_brings_no_prompt() {
    use std::io::{BufRead, BufReader, Write};
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let clone = clone_of_one_commit();
    clone.git(&format!("remote set-url origin http://{}/a", listener.local_addr().unwrap()));
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            BufReader::new(&stream).lines().map_while(Result::ok).find(String::is_empty);
            let _ = write!(stream, "HTTP/1.0 401 No\r\nWWW-Authenticate: Basic realm=a\r\n\r\n");
        }
    });
    let make = "printf '#!/bin/sh\\ntouch asked' >ask && chmod +x ask && git config http.proxy ''";
    assert!(
        Command::new("sh").args(["-c", make]).current_dir(&clone.0).status().unwrap().success()
    );
    clone.git("config core.askPass ./ask");
    assert_eq!(source_with_tip(&clone, false).tip, None);
    assert!(!clone.0.path().join("asked").exists());
}

#[test]
fn a_checkout_that_git_refuses_is_an_error() {
    assert_eq!(Repository::new().read(None, None).unwrap(), None);
    let clone = clone_of_one_commit();
    let head = clone.git("rev-parse HEAD");
    clone.git("config core.repositoryformatversion 99");
    for commit in [None, Some("HEAD")] {
        let error = format!("{:#}", clone.read(None, commit).unwrap_err());
        assert!(error.contains("git") && error.contains("99"), "{error}");
    }
    assert_eq!(clone.read(Some("main"), Some(&head)).unwrap().unwrap().commit.id, head);
}

/// Commits with merges, side lines, equal times and wrong ones. The last contains all.
fn random_history(origin: &Repository, rng: &mut fastrand::Rng) -> Vec<String> {
    let (tree, mut commits) = (origin.git("write-tree"), Vec::<String>::new());
    for number in 0..16_usize {
        let parents: BTreeSet<_> = match number {
            0 | 15 => (0..number).collect(),
            _ => (0..rng.u8(1..3)).map(|_| rng.usize(number.saturating_sub(3)..number)).collect(),
        };
        let parents = String::from_iter(parents.iter().map(|&it| format!(" -p {}", commits[it])));
        let id = origin.git_at(rng.u64(..4), &format!("commit-tree {tree} -m {number}{parents}"));
        origin.git(&format!("branch of-{id} {id}"));
        commits.push(id);
    }
    commits
}

#[test]
fn what_a_farm_says_that_a_commit_contains_is_what_git_says() {
    let mut answers = BTreeSet::new();
    for seed in 0..12 {
        let (mut rng, origin) = (fastrand::Rng::with_seed(seed), Repository::new());
        let commits = random_history(&origin, &mut rng);
        let ancestors = commits.iter().map(|id| (&**id, origin.git(&format!("rev-list {id}"))));
        let ancestors = BTreeMap::from_iter(ancestors);
        let by_git = |commit: &str, other: &str| ancestors[commit].contains(other);

        let (database, (build, packed)) = (TestDatabase::sqlite(), fake::build("any"));
        let farm = Database::open(&database.location()).unwrap();
        farm.store_build("ci", &build, std::io::Cursor::new(packed)).unwrap();
        let by_farm = |commit: &str, other: &str| farm.contains("pretend", commit, other).unwrap();
        let job = |_| (&commits[rng.usize(..15)], [1, 1, 1, 2, 3, 99][rng.usize(..6)]);
        let mut head: Option<String> = None;
        for (commit, depth) in (0..10).map(job).chain([(&commits[15], 99)]) {
            let clone = Repository::with_remote(&origin);
            clone.git(&format!("fetch --depth {depth} origin of-{commit}"));
            clone.git("checkout FETCH_HEAD");
            let source = clone.read(Some("main"), None).unwrap().unwrap();
            let source = Some(Source { is_standing: head.is_none(), ..source });
            let (priority, plain) = (Priority::Background, fake::submission("any", "0..1"));
            farm.submit("ci", &Submission { source, priority, ..plain }).unwrap();

            for (one, other) in commits.iter().flat_map(|a| commits.iter().map(move |b| (a, b))) {
                let answer = by_farm(one, other);
                answers.insert(answer);
                match answer {
                    Some(answer) => assert_eq!(answer, by_git(one, other), "seed {seed}"),
                    None => assert!(depth < 99 || !by_git(commit, one), "seed {seed}: no answer"),
                }
            }
            let new = farm.overview().unwrap().branches.remove(0).head.unwrap().id;
            let old = head.replace(new.clone()).unwrap_or(new.clone());
            for other in [&old, commit].into_iter().filter(|it| **it != new) {
                assert_ne!(by_farm(other, &new), Some(true), "seed {seed}: the head is behind");
            }
        }
        assert_eq!(head.as_ref(), commits.last(), "seed {seed}");
    }
    assert_eq!(answers, [None, Some(false), Some(true)].into());
}
