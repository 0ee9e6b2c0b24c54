//! What the lab's clients and its operator do.

use crate::lab::{ALL, Lab};
use chainkv_core::NODES;
use reprise::test::{Connection, Span};

const PATIENCE: Span = Span::secs(30);

fn last_line(bytes: &[u8]) -> Option<String> {
    String::from_utf8_lossy(bytes).lines().last().map(String::from)
}

impl Lab {
    /// Whether exactly these machines are in a serving chain.
    pub fn is_chain(&self, machines: &[usize]) -> bool {
        machines.iter().all(|&it| {
            self.field(it, "chain").split('>').count() == machines.len()
                && self.field(it, "promised") == self.field(machines[0], "promised")
                && self.field(it, "last_position").starts_with(&self.field(it, "promised"))
                && self.field(it, "committed_index") == self.field(it, "last_index")
                && self.field(it, "serving") == "1"
        })
    }

    pub fn is_proposing(&self, machine: usize) -> bool {
        self.field(machine, "proposing") == "1"
    }

    /// The chain that has all five, head first.
    pub fn order_of_chain(&self) -> [usize; NODES] {
        let chain = self.field(0, "chain");
        let nodes: Vec<_> = chain.split('>').map(|node| node[1..2].parse().unwrap()).collect();
        nodes.try_into().expect("all five are members")
    }

    /// Sends a write through `machine` every 100 ms, for this long. Gives the longest time in which
    /// none was acknowledged.
    pub fn longest_stop(&mut self, machine: usize, span: Span) -> Span {
        let (mut times, mut conns) = (vec![self.now()], Vec::new());
        while self.now() < times[0] + span {
            let next = self.now() + Span::millis(100);
            conns.push(self.send(machine, "SET key value"));
            self.wait(next - self.now());
        }
        let replies = conns.into_iter().map(|conn| self.seen().received(conn));
        let acknowledged = replies.filter(|it| it.bytes == b"+OK\r\n").map(|it| it.at - times[0]);
        // As a client would see them that looks every 25 ms.
        let rounded =
            acknowledged.map(|after| Span::micros(after.as_micros().next_multiple_of(25_000)));
        let rounded: Vec<_> = rounded.map(|after| times[0] + after).collect();
        times.extend(rounded.into_iter().chain([self.now()]));
        times.sort();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    #[track_caller]
    pub fn await_chain(&mut self, machines: &[usize]) {
        for _ in 0..PATIENCE.as_micros() / 100_000 {
            if self.is_chain(machines) {
                return;
            }
            self.wait(Span::millis(100));
        }
        panic!("no chain of {machines:?} formed");
    }

    /// Sends a command on a new connection.
    pub fn send(&mut self, machine: usize, command: &str) -> Connection {
        let target = self.target(machine);
        self.story().send(target, [command, "\r\n"].concat())
    }

    /// The last line of its reply, if that has come.
    pub fn reply(&self, conn: Connection) -> Option<String> {
        last_line(&self.seen().received(conn).bytes)
    }

    #[track_caller]
    pub fn ask(&mut self, machine: usize, command: &str) -> String {
        let conn = self.send(machine, command);
        last_line(&self.story().await_reply(conn, |bytes| bytes.ends_with(b"\r\n"))).unwrap()
    }

    /// The reply to one of a few tries, unless all fail.
    pub fn persist(&mut self, machine: usize, command: &str) -> Option<String> {
        (0..4).map(|_| self.ask(machine, command)).find(|reply| !reply.starts_with('-'))
    }

    #[track_caller]
    pub fn set(&mut self, machine: usize, key: &str, value: &str) {
        assert_eq!(self.persist(machine, &format!("SET {key} {value}")).as_deref(), Some("+OK"));
    }

    #[track_caller]
    pub fn get(&mut self, machine: usize, key: &str) -> String {
        self.persist(machine, &format!("GET {key}")).expect("the cluster does not serve")
    }

    /// The command that forces recovery with these machines' processes.
    pub fn order(&self, machines: &[usize]) -> String {
        let ids: Vec<_> = machines.iter().map(|&it| self.field(it, "boot_id")).collect();
        format!("CHAINKV RECOVER {}", ids.join(" "))
    }

    /// Gives the order to the first of the machines, once they have had time to hear each other.
    pub fn force(&mut self, machines: &[usize]) -> String {
        self.wait(Span::secs(3));
        self.ask(machines[0], &self.order(machines))
    }

    #[track_caller]
    pub fn recover(&mut self, machines: &[usize]) {
        assert_eq!(self.force(machines), "+OK");
        self.await_chain(machines);
    }

    /// Checks that no node serves, though all five have had time to, and that each says why.
    #[track_caller]
    pub fn assert_waits_for_an_order(&mut self) {
        self.wait(PATIENCE);
        assert_eq!(self.persist(0, "DBSIZE"), None, "it serves without an order");
        assert_eq!(ALL.map(|it| self.field(it, "quorum")), ["0"; NODES]);
        assert!(ALL.iter().all(|&it| self.field(it, "wait") != "none"));
        assert!(ALL.into_iter().filter(|&it| self.field(it, "blank") == "1").count() >= 3);
    }
}
