//! Plants several bugs together, groups the flood, and scores the findings against the truth.
//!
//! ```text
//! cargo run --release -p reprise-triage --example grouping -- FAILURES SHRINKS JOBS [PROFILE] PATCH...
//! ```
//!
//! Seeds are run once each until FAILURES have failed. The first of each class is then examined,
//! and SHRINKS more. A finding belongs to the bugs on whose single-bug builds its shrunk plan
//! fails with the same symptom, and its first members are tried on those builds too.

use reprise_plan::Seed;
use reprise_runner::{Build, BuildCache, Input, Runner, Source};
use reprise_triage::{BuildOracle, Groups, Signature, examine};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

const USAGE: &str = "usage: grouping FAILURES SHRINKS JOBS [PROFILE.toml] PATCH...";
const MEMBERS_TRIED: usize = 60;

fn main() {
    let mut arguments = std::env::args().skip(1);
    let mut number = || arguments.next().and_then(|text| text.parse::<u64>().ok()).expect(USAGE);
    let (failures, shrinks, jobs) = (number(), number(), number());
    let mut files = arguments.peekable();
    let profile = files.next_if(|file| file.ends_with(".toml")).map(std::fs::read_to_string);
    let profile = profile.map(Result::unwrap);
    let profile = profile.as_deref();
    let patches: Vec<PathBuf> = files.map(PathBuf::from).collect();
    let together = build(&patches);
    let groups = Mutex::new(Groups::new(Vec::new()));

    let (seeds, failed) = (AtomicU64::new(0), AtomicU64::new(0));
    on_each_job(jobs, || {
        let mut runner = Runner::new(&together);
        let catalog = runner.catalog().unwrap();
        while failed.load(SeqCst) < failures {
            let seed = Seed(seeds.fetch_add(1, SeqCst));
            let run = runner.run(&Input::seed(seed, profile)).unwrap();
            if let Some(signature) = Signature::of(&catalog, &run) {
                failed.fetch_add(1, SeqCst);
                groups.lock().unwrap().add(seed, signature);
            }
        }
    });

    let examined = AtomicU64::new(0);
    on_each_job(jobs, || {
        let oracle = BuildOracle::new(&together, 1).unwrap();
        let next = || {
            let mut groups = groups.lock().unwrap();
            let spare = || examined.fetch_add(1, SeqCst) < shrinks;
            groups.next_to_shrink(false).or_else(|| groups.next_to_shrink(spare()))
        };
        while let Some(seed) = next() {
            let plan = Runner::new(&together).expand(seed, profile).unwrap();
            let sample = examine(&oracle, &plan).unwrap();
            groups.lock().unwrap().add_sample(seed, sample);
        }
    });

    let (seeds, failed) = (seeds.into_inner(), failed.into_inner());
    println!("{failed} of {seeds} seeds failed");
    let single = |patch: &PathBuf| {
        let name = patch.file_stem().expect(USAGE).to_string_lossy().into_owned();
        (name, Runner::new(&build(std::slice::from_ref(patch))))
    };
    let mut singles: Vec<_> = patches.iter().map(single).collect();
    let mut runner = Runner::new(&together);
    let mut blame = |input: &Input<'_>| {
        let seen = runner.run(input).unwrap().failure.expect("it failed before");
        let same = |(name, single): &mut (String, Runner)| {
            let failure = single.run(input).unwrap().failure?;
            (failure.symptom == seen.symptom).then(|| name.clone())
        };
        singles.iter_mut().filter_map(same).collect::<Vec<_>>()
    };
    for finding in groups.into_inner().unwrap().findings(seeds) {
        let owners = finding.sample.map(|sample| blame(&Input::Plan(&sample.plan)));
        let mut members = BTreeMap::<_, u32>::new();
        for &seed in finding.seeds.iter().take(MEMBERS_TRIED) {
            *members.entry(blame(&Input::seed(seed, profile))).or_default() += 1;
        }
        println!("{} has {} seeds, and its plan is {owners:?}'s", finding.id, finding.seeds.len());
        finding.cause.classes.iter().for_each(|class| println!("    {class}"));
        println!("    first members: {members:?}");
    }
}

fn build(patches: &[PathBuf]) -> Build {
    let source = Source { patches: patches.into(), ..Source::new(".") };
    BuildCache::new(".reprise").make(&source).unwrap_or_else(|error| panic!("{error}"))
}

fn on_each_job(jobs: u64, work: impl Fn() + Sync) {
    std::thread::scope(|scope| (0..jobs).for_each(|_| drop(scope.spawn(&work))));
}
