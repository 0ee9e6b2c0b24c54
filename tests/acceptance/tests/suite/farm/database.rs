//! The three members of `deploy/database`, and the faults that can strike them.

use crate::support::*;
use std::os::unix::fs::MetadataExt;
use std::sync::Mutex;

pub const PASSWORD: &str = "PGPASSWORD=only-for-tests";
pub const URL: &str = "postgres://farm@127.0.0.1:21000,127.0.0.1:21005,127.0.0.1:21010/farm";
const MEMBERS: &str = "a=127.0.0.1:21000,b=127.0.0.1:21005,c=127.0.0.1:21010";
/// In seconds, for anything that the database or a farm on it has to do.
pub const RECOVERY: u64 = 240;

/// Installs Patroni and the recipe where the user `postgres` can read them, and gives the
/// environment that finds them.
fn install(t: &Case) -> String {
    let path = once("database", |path| {
        t.run(format!("cp -rT \"$ROOT/deploy/database\" {path}"));
        t.run(format!("cp -rT \"$ROOT/target/patroni\" {path}/patroni"));
        t.run(format!("chmod -R a+rX {path}"));
    });
    format!(
        "PATH={path}/patroni/bin:/usr/sbin:/usr/bin:/sbin:/bin PYTHONPATH={path}/patroni RECIPE={path}"
    )
}

pub struct Member<'a> {
    t: &'a Case,
    /// Also the name of its directory.
    name: &'static str,
    /// The first of five. It is the member's group ID too, by which the firewall knows it.
    port: u16,
    pub disk: SmallDisk,
    process: Mutex<Option<Process>>,
}

impl<'a> Member<'a> {
    pub fn start_all(t: &'a Case) -> [Member<'a>; 3] {
        [("a", 21000), ("b", 21005), ("c", 21010)].map(|(name, port)| {
            let disk = SmallDisk::mount(t, name, 1500);
            t.run(format!("install -d -o postgres -m 700 {name}"));
            let member = Member { t, name, port, disk, process: None.into() };
            member.start();
            member
        })
    }

    pub fn start(&self) {
        let (Member { t, name, port, .. }, environment) = (self, install(self.t));
        *self.process.lock().unwrap() = Some(t.start(format!(
            "-C {name} {environment} HOME=$PWD/{name} FARM_PASSWORD=only-for-tests \
             FARM_ADMIN_PASSWORD=only-for-tests setpriv --reuid=postgres --regid={port} \
             --clear-groups sh -c 'exec $RECIPE/member --members={MEMBERS} --name={name} --dir=$HOME'"
        )));
    }

    /// PostgreSQL is nobody's child, so a member's processes are found by their group.
    fn processes(&self) -> BTreeSet<u32> {
        let ours = |entry: &fs::DirEntry| {
            entry.metadata().is_ok_and(|it| it.gid() == u32::from(self.port))
        };
        let entries = fs::read_dir("/proc").unwrap().flatten().filter(ours);
        entries
            .filter_map(|it| it.file_name().to_str()?.parse().ok())
            .filter(|&it| is_alive(it))
            .collect()
    }

    pub fn signal(&self, signal: Signal) {
        let mut signalled = BTreeSet::new();
        while let fresh @ [_, ..] = &Vec::from_iter(&self.processes() - &signalled)[..] {
            fresh.iter().for_each(|&pid| send(pid, signal));
            signalled.extend(fresh);
        }
    }

    pub fn kill(&self) {
        self.signal(Signal::STOP);
        self.signal(Signal::KILL);
        wait_until("its processes to end", RECOVERY, || self.processes().is_empty());
        self.process.lock().unwrap().take();
    }

    /// Clients can still reach it. `heal` undoes this.
    pub fn cut_off_from(&self, others: &[&Member]) {
        let mut rules = String::new();
        for (sender, to) in
            others.iter().flat_map(|it| [(self.port, it.port), (it.port, self.port)])
        {
            for end in ["sport", "dport"] {
                rules += &format!("meta skgid {sender} tcp {end} {to}-{} drop;", to + 4);
            }
        }
        firewall(self.t, &rules);
    }

    pub fn back_up_disk(&self) {
        self.signal(Signal::STOP);
        self.t.run(format!("cp -a {0} {0}.old", self.name));
        self.signal(Signal::CONT);
    }

    pub fn empty_disk(&self) {
        self.t.run(format!("find {} -mindepth 1 -delete", self.name));
    }

    pub fn restore_disk(&self) {
        self.empty_disk();
        self.t.run(format!("cp -a {0}.old/. {0}", self.name));
    }

    /// Asks Patroni whether it is `primary`, or a `synchronous` standby.
    pub fn is(&self, role: &str) -> bool {
        matches!(
            http(&format!("http://127.0.0.1:{}/{role}", self.port + 1), "", None),
            Some((200, _))
        )
    }
}

pub fn firewall(t: &Case, rules: &str) {
    t.run(format!(
        "nft 'table ip cut {{ chain out {{ type filter hook output priority 0; {rules} }}; }}'"
    ));
}

pub fn heal(t: &Case) {
    t.run("nft delete table ip cut");
}

/// Waits for a primary with two synchronous standbys, and gives them, primary first.
pub fn settle<'a, 'b>(members: &'a [Member<'b>; 3]) -> [&'a Member<'b>; 3] {
    wait_for("a primary and two synchronous standbys", RECOVERY, || {
        let primary = members.iter().position(|it| it.is("primary"))?;
        let ordered = [0, 1, 2].map(|offset| &members[(primary + offset) % 3]);
        ordered[1..].iter().all(|it| it.is("synchronous")).then_some(ordered)
    })
}
