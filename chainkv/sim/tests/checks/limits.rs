//! The default search sends clients beyond each of a node's limits.

use chainkv_sim::ChainKv;
use reprise::plan::{Plan, SearchStep, Seed, Shape};
use reprise::{Profile, Search};

#[test]
fn a_search_goes_beyond_each_limit_on_clients() {
    let profile = Profile::parse::<ChainKv>("").unwrap();
    let mut search = Search::new::<ChainKv>(profile, Seed(0), &Default::default());
    let next = |_| search.prepare(SearchStep::Propose).unwrap().plan().clone();
    let plans: Vec<Plan> = (0..4_000).map(next).collect();
    let is_exceeded = |limit: &str, demand: &dyn Fn(Shape) -> u64| {
        plans.iter().any(|plan| {
            let mut shapes = plan.workload.bursts.iter().filter_map(|burst| burst.shape);
            plan.settings.get(limit).is_some_and(|&most| shapes.any(|it| demand(it) > most))
        })
    };
    let unread = |shape: Shape, percent: u32| {
        let bytes = u64::from(shape.clients * shape.depth) * u64::from(shape.value_bytes);
        shape.reads_after.map_or(0, |_| bytes * u64::from(percent) / 100)
    };
    assert!(is_exceeded("connections_max", &|it| it.clients.into()));
    assert!(is_exceeded("client_bytes", &|it| unread(it, it.writes_percent) / 2));
    assert!(is_exceeded("unsent_bytes_max", &|it| unread(it, 100 - it.writes_percent)));
}
