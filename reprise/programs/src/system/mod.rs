//! The [`System`] behind every TOML file.

mod calm;
mod proof;
mod reports;
mod visit;

use crate::checks::computations::Computations;
use crate::checks::departures::Departures;
use crate::checks::dependencies::Dependencies;
use crate::checks::exits::Exits;
use crate::checks::liveness::Liveness;
use crate::checks::recovery::{Proofs, Witness};
use crate::checks::stray_lines::StrayLines;
use crate::checks::{assertions, disk_model, flushing, keys, steps, stops, threads};
use crate::clients::{READ_BACK, ReadyMade};
use crate::composer::{self, Composer, Phase};
use crate::description::Network;
use crate::finally;
use crate::folders;
use crate::lifecycle::NEW_ADDRESSES;
use crate::loaded::loaded;
use crate::node::{CLIENT_LATENESS, Pending, ProgramNode};
use crate::pack::trial;
use crate::readiness::{Readiness, WAIT_FOR_SERVICE};
use crate::runbook::{Guest, OPERATOR};
use crate::unused::UnusedInput;
use crate::wire;
use reprise::history::Recorder;
use reprise::registers::RegisterClients;
use reprise::{
    Arrival, ClientEvent, Clients, Damage, Host, Inspector, Machines, NodeId, Observation,
    PlanError, Rng, Setting, Setup, Span, Spec, Survival, System, Violation,
};
use reprise_linux::{Cluster, Report};
use reprise_plan::Departure;
use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

const SYNC_KEEPS_NAME: &str = "sync_keeps_name";

pub struct Programs {
    pending: Rc<RefCell<Pending>>,
    exits: Exits,
    computations: Computations,
    /// It outlives the processes that print it, so a storage engine can be its own client.
    history: Recorder,
    stray_lines: StrayLines,
    liveness: Liveness,
    /// Set if the run has passed the check of liveness, which then need not be made again.
    is_live: bool,
    is_calm: bool,
    client_lateness: Span,
    /// Whether the plan holds the clients back, so that they are not to blame for doing little.
    is_held_back: bool,
    readiness: Readiness,
    ready_made: Option<RegisterClients>,
    settings: BTreeMap<String, u64>,
    log_lines: u64,
    departures: Departures,
    dependencies: Dependencies,
    visit: visit::Visit,
    /// Whether what is being observed comes from the operator's tool, which goes by its target's name.
    is_from_tool: bool,
    proofs: Proofs,
    /// Violations that are reported only if the run shows no other.
    deferred: Vec<Violation>,
    /// The statistics by which a hunt tells what none of its runs has tested.
    coverage: BTreeMap<String, u64>,
}

impl System for Programs {
    type Node = ProgramNode;

    fn guests() -> Option<&'static dyn reprise::Guests> {
        Some(loaded())
    }

    fn spec() -> Spec {
        let description = &loaded().description;
        let setting =
            |name: &str, default, min, max| Setting { name: name.into(), default, min, max };
        let usual_settings = [
            setting(SYNC_KEEPS_NAME, 1, 0, 1),
            // This rules out findings that ext4 and XFS cannot give, so turn it on if you run only on
            // those. It is off because btrfs can give them. See journal/real-servers-checked.md.
            setting("names_keep_order", 0, 0, 1),
            // The profile turns the next four on. They are off here so that a saved plan which names
            // none keeps its meaning. See journal/whole-sectors.md, journal/readiness.md and
            // journal/proof-of-success.md.
            setting("blocks_keep_order", 0, 0, 1),
            setting(WAIT_FOR_SERVICE, 0, 0, 1),
            setting(stops::AWAIT_STOPS, 0, 0, 1),
            setting(READ_BACK, 0, 0, 1),
            // Only the driver turns this on, for one run. See journal/doubted-failures.md.
            setting(Departure::WATCH_FOR_SET_UP, 0, 0, 1),
            setting(composer::SCHEDULE, 0, 0, composer::SCHEDULE_MAX),
            setting(composer::AT_ONCE, 0, 0, composer::AT_ONCE_MAX),
            setting(CLIENT_LATENESS, 0, 0, 1_000_000),
            setting(folders::KEEPER, 0, 0, folders::KEEPER_MAX),
            setting(NEW_ADDRESSES, 0, 0, 1),
            setting("tcp_buffer_bytes", 256 << 10, 1 << 10, 16 << 20),
        ];
        Spec {
            name: &description.name,
            nodes: description.nodes,
            roles: &loaded().roles,
            operations: description.ready_made.as_ref().map_or(&[], ReadyMade::operations),
            properties: &loaded().properties,
            settings: [&usual_settings[..], &description.settings].concat(),
            reference_profile: &description.profile,
            ..Spec::default()
        }
    }

    fn machines() -> Machines {
        let loaded = loaded();
        let description = &loaded.description;
        let upgrades = description.machines.iter().map(|machine| machine.programs.len() - 1);
        Machines {
            client_machines: description.machines.len() as u8 - description.nodes,
            client_ports: &loaded.client_ports,
            initial_files: &loaded.initial_files,
            upgrades: upgrades.max().unwrap_or_default() as u8,
            finish_upgrades: description.finish_upgrades,
            kill_after: Some(description.kill_after),
            node_settings: &loaded.node_settings,
            has_machine_clock: true,
            sites: &loaded.sites,
            step_targets: &loaded.step_targets,
            required_probes: &loaded.required_probes,
            assertions: &loaded.assertions,
            host_names: &loaded.host_names,
            conversation: Some(|| Box::<wire::Protocol>::default()),
        }
    }

    fn new(setup: &Setup<'_>) -> Result<Programs, PlanError> {
        let description = &loaded().description;
        let ready_made = description.ready_made.as_ref().map(|clients| clients.start(setup));
        let composer =
            Composer::new(setup.settings[composer::SCHEDULE], setup.settings[composer::AT_ONCE]);
        let readiness = Readiness::new(setup, composer.is_setting_up());
        let visit = setup.workload.visit.as_ref().map(|it| it.command.clone()).unwrap_or_default();
        let Network { subnet, addresses, names, balancers } = &description.network;
        let buckets = description.s3.as_ref().map_or(&[][..], |service| &service.buckets);
        Ok(Programs {
            pending: Rc::new(
                Pending {
                    planned_length: setup.ends_at,
                    unready: readiness.awaited_machines(),
                    composer,
                    visit,
                    objects: Rc::new(crate::s3::Store::with_buckets(buckets).into()),
                    cluster: Rc::new(Cluster::new(*subnet, addresses, names, balancers)),
                    environment: setup.workload.environment.clone(),
                    ..Pending::default()
                }
                .into(),
            ),
            computations: Computations::default(),
            exits: Exits::new(setup, description.machines.len()),
            history: Recorder::new(setup, description.promises.clone())?,
            stray_lines: StrayLines::default(),
            liveness: Liveness::new(setup),
            is_live: false,
            is_calm: false,
            client_lateness: Span::micros(setup.settings[CLIENT_LATENESS]),
            is_held_back: setup.workload.choices.only.is_some(),
            readiness,
            departures: Departures::default(),
            dependencies: Dependencies::default(),
            visit: visit::Visit::default(),
            is_from_tool: false,
            proofs: Proofs::default(),
            deferred: Vec::new(),
            ready_made,
            settings: setup.settings.clone(),
            log_lines: 0,
            coverage: BTreeMap::new(),
        })
    }

    fn booter(&self) -> impl Fn(NodeId, &mut dyn Host) -> Option<ProgramNode> + 'static {
        let (pending, settings) = (self.pending.clone(), self.settings.clone());
        move |node, host| Some(ProgramNode::boot(node, host, &settings, pending.clone()))
    }

    fn known_bugs() -> Vec<reprise::plan::DeclaredBug> {
        loaded().description.known_bugs.clone()
    }

    fn runbook() -> &'static [reprise::Step] {
        &loaded().runbook
    }

    fn tools(
        &self,
    ) -> impl Fn(&reprise::Errand<'_>, &mut dyn Host) -> Box<dyn reprise::Tool> + 'static {
        let (pending, settings) = (self.pending.clone(), self.settings.clone());
        move |errand, host| ProgramNode::start_tool(errand, host, &settings, pending.clone())
    }

    fn operate(&mut self, clients: &mut dyn Clients, errand: &reprise::Errand<'_>) {
        self.pending.borrow_mut().guest = Some(Guest::invite(clients, errand));
    }

    /// A tool may exit with an error, which fails its step, but it must not crash.
    fn observe_tool(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        if let Observation::Emitted { event, .. } = seen
            && let Some(Report::Exited { code, .. }) = event.downcast_ref()
        {
            self.pending.borrow_mut().tool_has_succeeded = *code == 0;
            return Ok(());
        }
        if std::mem::take(&mut self.pending.borrow_mut().is_tool_new) {
            self.history.restart(OPERATOR);
        }
        self.is_from_tool = true;
        let checked = self.observe(world, seen);
        self.is_from_tool = false;
        checked
    }

    fn drive(
        &mut self,
        clients: &mut dyn Clients,
        event: ClientEvent<'_>,
    ) -> Result<(), Violation> {
        if Guest::watch(&mut self.pending.borrow_mut().guest, clients, &event) {
            return Ok(());
        }
        if let Some(ready_made) = &mut self.ready_made {
            ready_made.drive(clients, &event);
            if ready_made.has_success() {
                self.note_success(clients);
            } else if self.readiness.wants_read(clients, &event) {
                let read = Arrival {
                    client: 0,
                    operation: 0,
                    rng: Rng::new(0),
                    directed: None,
                    shape: None,
                };
                ready_made.drive(clients, &ClientEvent::Arrival(read));
            }
        }
        let checked = self.readiness.drive(clients, &event);
        self.is_calm |= matches!(event, ClientEvent::Calm);
        self.release_those_who_wait();
        if matches!(event, ClientEvent::Calm) && self.is_judged_by_test_commands() {
            let composer = &mut self.pending.borrow_mut().composer;
            self.liveness.driving_template = composer.endless_template();
            if self.liveness.driving_template.is_none() {
                // Another run may lose its last command, and then its drivers go on.
                if let Some(template) = composer.repeated_template() {
                    self.liveness.note_template(template, clients.now() / 2);
                    self.proofs.has(&Witness::Template(template.into()), clients.now() / 2);
                }
                composer.phase = Phase::Resting;
                self.is_live = true;
            }
        }
        let Err(never_ready) = checked else { return Ok(()) };
        bug_first(self.check_so_far(clients), || Err(self.with_cause(never_ready))).map_err(
            |violation| self.dependencies.put_aside(self.departures.judge(clients, violation)),
        )
    }

    fn is_ready(&self) -> bool {
        self.readiness.is_ready()
    }

    fn awaits_recovery(&self, world: &dyn Inspector) -> bool {
        !self.is_live && crate::runbook::may_need_another_recovery(world)
    }

    fn awaits_stop(&self, world: &dyn Inspector, node: NodeId) -> bool {
        self.settings[stops::AWAIT_STOPS] > 0 && self.pending.borrow().stops.needs_time(world, node)
    }

    fn lengthen_calm(&mut self, world: &dyn Inspector) -> Option<Span> {
        if self.pending.borrow().visited.is_some() {
            return self.visit.more_time();
        } else if self.dependencies.have_crashed() && self.check_liveness(world).is_err() {
            return None;
        }
        let is_ending = self.pending.borrow().final_phase.is_some();
        let for_clients = if is_ending {
            None
        } else {
            self.time_for_operator(world).or_else(|| self.time_for_clients(world))
        };
        for_clients
            .or_else(|| self.time_for_test_commands(world))
            .or_else(|| self.time_for_final_commands(world))
            .or_else(|| self.time_for_computations(world))
            .or_else(|| self.time_for_stops(world))
            .or_else(|| self.time_for_encore(world))
            .or_else(|| self.time_for_proof(world))
    }

    fn observe(&mut self, world: &dyn Inspector, seen: Observation<'_>) -> Result<(), Violation> {
        let visited = self.pending.borrow().visited;
        if let Some(visited) = visited.filter(|_| !visit::halts(&seen)) {
            return self.observe_during_visit(world, visited, seen);
        }
        if !self.is_from_tool {
            self.ready_made.iter_mut().for_each(|clients| clients.observe(world, &seen));
        }
        let checked = self.check(world, seen);
        self.release_those_who_wait();
        let Err(violation) = checked else { return Ok(()) };
        // What has gone wrong already is a bug, even if the run cannot be finished.
        bug_first(Err(violation), || self.check_so_far(world))
            .map_err(|violation| self.with_caveats(world, violation))
    }

    /// A crash or a failed assertion is a bug on whichever machine it happens.
    fn observe_replaced(
        &mut self,
        world: &dyn Inspector,
        seen: Observation<'_>,
    ) -> Result<(), Violation> {
        self.observe(world, seen)
    }

    fn finish(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        if self.pending.borrow().visited.is_some() {
            let summary = "The command outlasted the run by `finish_within`.";
            return Err(Violation::new(Violation::UNSUPPORTED, "unfinished command", summary));
        }
        self.coverage
            .extend(steps::statistics(world).chain(keys::statistics(self.history.history())));
        self.coverage.append(&mut self.pending.borrow_mut().stops.statistics);
        self.stray_lines.check()?;
        if trial::note(|trial| trial.unused.extend(self.stray_lines.unused())).is_some() {
            flushing::check(&self.history, self.liveness.received.keys().copied())?;
        }
        let checked = bug_first(self.check_so_far(world), || {
            world.reported(self.check_liveness(world)).map_err(|stuck| self.with_cause(stuck))?;
            self.check_encore().map_err(|stuck| self.with_cause(stuck))?;
            world.reported(self.check_proof(world)).map_err(|stuck| self.with_cause(stuck))?;
            let unfinished = finally::next_command(&self.pending.borrow().finished);
            let awaited = self.pending.borrow().composer.awaited().map(composer::unfinished);
            if let Some(mut violation) = awaited.or(unfinished.map(finally::unfinished)) {
                violation.evidence.extend(self.exits.quote_all().chain(self.threads()));
                return Err(violation);
            }
            for (node, process) in self.pending.borrow().living() {
                assertions::read(world, node, &process.borrow().unfinished_record(), false)?;
            }
            self.check_all_was_tested(world)
        });
        let checked = bug_first(checked, || {
            self.deferred.drain(..).try_for_each(|violation| world.reported(Err(violation)))
        });
        let checked = checked.and_then(|()| match self.computations.undecided() {
            Some((node, report)) => self.exits.check(world, node, &report),
            None => Ok(()),
        });
        checked.map_err(|violation| self.with_caveats(world, violation))
    }

    fn service(&self) -> Option<reprise::Service> {
        let promise = loaded().description.service.as_ref()?;
        let mut operations = self.history.operations();
        operations.extend(self.ready_made.iter().flat_map(RegisterClients::operations));
        Some(promise.service(operations))
    }

    fn survives(damage: &[Damage]) -> Survival {
        let damaged: BTreeSet<NodeId> = damage.iter().map(|damage| damage.node).collect();
        let is_allowed = damaged.len() <= loaded().description.damaged_disks;
        if is_allowed { Survival::Everything } else { Survival::Nothing }
    }

    /// The disks that a restore has emptied count as damaged until the system takes writes again.
    fn survives_now(&self, world: &dyn Inspector, damage: &[Damage]) -> Survival {
        let has_served =
            |since: &Span| self.ready_made.iter().any(|it| it.has_written_since(*since));
        let is_mended = |damage: &Damage| {
            world.allowed_losses().iter().any(|loss| {
                let until = loss.until.filter(has_served);
                until.is_some_and(|until| (loss.from..=until).contains(&damage.at))
            }) && damage.kind == reprise::DamageKind::Wipe
        };
        Self::survives(&Vec::from_iter(damage.iter().copied().filter(|it| !is_mended(it))))
    }

    fn last_progress(&self) -> Option<Span> {
        self.ready_made.as_ref()?.last_progress()
    }

    fn departures(&self) -> Vec<Departure> {
        self.departures.all()
    }

    fn uncounted_probes(&self) -> Vec<&'static str> {
        self.pending.borrow().probes.values().flatten().map(|site| site.name).collect()
    }

    fn stats(&self, stats: &mut BTreeMap<String, u64>) {
        if let Some(ready_made) = &self.ready_made {
            ready_made.stats(stats);
        }
        self.history.stats(stats);
        stats.extend(self.coverage.clone());
        stats.extend(self.exits.statistics());
        let description = &loaded().description;
        stats.extend(description.unused.iter().map(UnusedInput::statistic));
        let started = self.pending.borrow().composer.started;
        stats.extend((started > 0).then(|| ("test_commands".into(), started)));
        stats.insert("log_lines".into(), self.log_lines);
    }

    fn describe_stream(bytes: &[u8]) -> String {
        wire::describe_alone(bytes)
    }

    fn has_role(node: &ProgramNode, role: &str) -> bool {
        node.has_role(role)
    }

    fn describe_node(node: &ProgramNode) -> String {
        node.describe()
    }
}

/// Makes the next check unless the first has shown a bug, so that `unsupported` never hides one.
fn bug_first(
    first: Result<(), Violation>,
    next: impl FnOnce() -> Result<(), Violation>,
) -> Result<(), Violation> {
    let is_bug = |violation: &Violation| violation.kind().is_bug();
    match first {
        Ok(()) => next(),
        Err(bug) if is_bug(&bug) => Err(bug),
        Err(unsupported) => Err(next().err().filter(is_bug).unwrap_or(unsupported)),
    }
}

impl Programs {
    /// Lets machines and test commands start, if what they wait for has happened.
    fn release_those_who_wait(&mut self) {
        let Pending { unready, composer: Composer { phase, .. }, client_lateness, .. } =
            &mut *self.pending.borrow_mut();
        let is_late = self.readiness.is_ready() && !self.is_calm;
        *client_lateness = if is_late { self.client_lateness } else { Span::ZERO };
        if !unready.is_empty() {
            *unready = self.readiness.awaited_machines();
        }
        if *phase == Phase::AwaitingSetUp && self.readiness.allows_test_commands() {
            *phase = Phase::Driving;
        }
    }

    /// With no history, it is the template's own commands that show recovery.
    fn is_judged_by_test_commands(&self) -> bool {
        !loaded().description.test_commands.is_empty()
            && self.ready_made.is_none()
            && self.history.history().calls().is_empty()
            && loaded()
                .description
                .trial
                .first_calls
                .keys()
                .all(|&it| composer::has_commands(NodeId(it)))
    }

    /// The checks that are sound on any prefix of a run.
    fn check_so_far(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        self.exits.check_logs(world, false)?;
        self.check_histories(world)
    }

    fn check_histories(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        bug_first(self.history.check_so_far(world), || {
            self.ready_made.as_mut().map_or(Ok(()), |it| it.check_so_far(world))
        })
    }

    fn check_all_was_tested(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        if self.is_held_back {
            return Ok(());
        } else if world.reports(finally::FINAL_CHECK.0) {
            finally::check_had_calls(self.history.history())?;
        }
        self.history.check_all_was_tested(world)
    }

    fn check_liveness(&mut self, world: &dyn Inspector) -> Result<(), Violation> {
        steps::check_finished(world)?;
        if self.is_live || self.is_held_back {
            return Ok(());
        }
        self.liveness.had_faults = !world.fired_faults().is_empty();
        self.liveness.length = world.since_boot();
        self.ready_made.as_ref().map_or(Ok(()), |it| it.check_liveness())?;
        self.liveness.check(&self.history)
    }

    fn check_encore(&self) -> Result<(), Violation> {
        let composer = &self.pending.borrow().composer;
        let singleton = composer.unjudged_singleton().filter(|_| composer.is_in_encore());
        singleton.map_or(Ok(()), |it| self.liveness.check_drivers_are_served(it))
    }

    /// Says what is known of why the system does not serve.
    fn with_cause(&mut self, mut stuck: Violation) -> Violation {
        self.exits.last_failed_start().unwrap_or_else(|| {
            stuck.evidence.extend(self.exits.quote_all().chain(self.threads()));
            stuck
        })
    }

    fn threads(&self) -> Vec<String> {
        let pending = self.pending.borrow();
        pending
            .living()
            .flat_map(|(machine, process)| threads::describe(machine, &process.borrow()))
            .collect()
    }

    fn with_caveats(&mut self, world: &dyn Inspector, mut violation: Violation) -> Violation {
        violation.evidence.extend(disk_model::assumptions(world, &self.settings));
        self.dependencies.put_aside(self.departures.judge(world, violation))
    }
}
