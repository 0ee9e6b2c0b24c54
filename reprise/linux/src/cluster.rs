//! What the machines of one run have in common: their addresses and names, and what each one's
//! kernel must know of the others if they share folders.

use crate::io::Neighbour;
use reprise_host::{NodeId, address_of};
use serde::{Deserialize, Serialize};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::rc::{Rc, Weak};

/// The machine at each address of the subnet that nobody has. The simulator has none of this number,
/// so it refuses connections and drops datagrams.
pub(crate) const NOBODY: NodeId = NodeId(u8::MAX);

/// A range of addresses, such as 10.0.0.0/24.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Subnet {
    first: Ipv4Addr,
    prefix: u8,
}

impl Default for Subnet {
    fn default() -> Subnet {
        Subnet::around(address_of(NodeId(0)), 24)
    }
}

impl Subnet {
    /// The one whose addresses begin with so many bits of this one, from 1 to 30.
    pub fn around(address: Ipv4Addr, prefix: u8) -> Subnet {
        assert!((1..=30).contains(&prefix), "a subnet has room for machines");
        Subnet { first: (address.to_bits() & !(u32::MAX >> prefix)).into(), prefix }
    }

    /// Whether it has this address.
    pub fn contains(self, address: Ipv4Addr) -> bool {
        Subnet::around(address, self.prefix) == self
    }

    /// The addresses that machines can have, in order.
    pub fn hosts(self) -> impl Iterator<Item = Ipv4Addr> + Clone {
        (self.first.to_bits() + 1..self.broadcast().to_bits()).map(Ipv4Addr::from)
    }

    pub(crate) fn prefix(self) -> u8 {
        self.prefix
    }

    pub(crate) fn broadcast(self) -> Ipv4Addr {
        (self.first.to_bits() | u32::MAX >> self.prefix).into()
    }
}

/// A line of `/etc/hosts`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostName {
    /// What the names stand for.
    pub named: Named,
    /// The first is the one that its address gives back.
    pub names: Vec<String>,
    /// The only machine that knows them, if not all do.
    pub known_to: Option<NodeId>,
}

/// What a host name stands for.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Named {
    /// Whichever address this machine has.
    Machine(NodeId),
    /// This one.
    Address(std::net::IpAddr),
}

/// An address that leads each connection to one of some machines that is in service.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Balancer {
    /// Its address, which is no machine's.
    pub address: Ipv4Addr,
    /// For each of its TCP ports, the machines and their ports.
    pub ports: BTreeMap<u16, Vec<(NodeId, u16)>>,
}

/// The machines of one run. By default they have the addresses from 10.0.0.1 on, and no names.
#[derive(Default)]
pub struct Cluster {
    subnet: Subnet,
    /// By machine. If this is empty, each has its usual one.
    addresses: RefCell<Vec<Ipv4Addr>>,
    /// How often a machine has changed its address.
    moves: Cell<u64>,
    names: &'static [HostName],
    balancers: &'static [Balancer],
    /// The machines to which balancers lead nothing, although their programs may be running.
    out_of_service: RefCell<BTreeSet<NodeId>>,
    /// The kernels that run.
    kernels: RefCell<Vec<Weak<Neighbour>>>,
}

impl Cluster {
    /// `addresses` has one for each machine.
    pub fn new(
        subnet: Subnet,
        addresses: &[Ipv4Addr],
        names: &'static [HostName],
        balancers: &'static [Balancer],
    ) -> Cluster {
        let addresses = RefCell::new(addresses.into());
        Cluster { subnet, addresses, names, balancers, ..Cluster::default() }
    }

    /// The address that a machine has now.
    pub fn address_of(&self, machine: NodeId) -> Ipv4Addr {
        let addresses = self.addresses.borrow();
        addresses.get(machine.index()).copied().unwrap_or_else(|| address_of(machine))
    }

    /// Gives a machine the next free address after the highest in use, or else the lowest.
    pub fn give_new_address(&self, machine: NodeId) {
        let mut addresses = self.addresses.borrow_mut();
        let highest = addresses.iter().copied().filter(|&taken| self.subnet.contains(taken)).max();
        let mut free = self.subnet.hosts().skip(1).filter(|address| !addresses.contains(address));
        if let Some(new) = free.clone().find(|&address| Some(address) > highest).or(free.next()) {
            addresses[machine.index()] = new;
            self.moves.update(|moves| moves + 1);
        }
    }

    /// Says whether balancers may lead to a machine, as they do at first.
    pub fn set_in_service(&self, machine: NodeId, is_in_service: bool) {
        let mut others = self.out_of_service.borrow_mut();
        others.remove(&machine);
        others.extend((!is_in_service).then_some(machine));
    }

    pub(crate) fn subnet(&self) -> Subnet {
        self.subnet
    }

    pub(crate) fn moves(&self) -> u64 {
        self.moves.get()
    }

    /// The machine that has an address other than those of loopback, if the address can be reached.
    pub(crate) fn machine_at(&self, address: Ipv4Addr) -> Option<NodeId> {
        let addresses = self.addresses.borrow();
        let index = match addresses.is_empty() {
            true => self.subnet.hosts().position(|usual| usual == address),
            false => addresses.iter().position(|&own| own == address),
        };
        let known = index.map(|index| NodeId(index as u8));
        known.or(self.subnet.contains(address).then_some(NOBODY))
    }

    /// The machines in service, with their ports, to which a balancer leads. `None` for other addresses.
    pub(crate) fn behind(&self, address: Ipv4Addr, port: u16) -> Option<Vec<(NodeId, u16)>> {
        let balancer = self.balancers.iter().find(|balancer| balancer.address == address)?;
        let running = Vec::from_iter(self.kernels().iter().map(|kernel| kernel.machine));
        let serves = |(machine, _): &(NodeId, u16)| {
            running.contains(machine) && !self.out_of_service.borrow().contains(machine)
        };
        Some(balancer.ports.get(&port).into_iter().flatten().copied().filter(serves).collect())
    }

    /// What a machine has in `/etc/hosts`, unless that is left to its root.
    pub(crate) fn hosts_file(&self, reader: NodeId) -> Option<String> {
        let line = |HostName { named, names, .. }: &HostName| match *named {
            Named::Machine(machine) => {
                format!("{} {}\n", self.address_of(machine), names.join(" "))
            }
            Named::Address(address) => format!("{address} {}\n", names.join(" ")),
        };
        let known = self.names.iter().filter(|name| name.known_to.is_none_or(|own| own == reader));
        (!self.names.is_empty()).then(|| known.map(line).collect())
    }

    /// Adds a kernel, for as long as that keeps what this returns.
    pub(crate) fn join(&self, machine: NodeId) -> Rc<Neighbour> {
        let (mut kernels, new) = (self.kernels.borrow_mut(), Rc::new(Neighbour::new(machine)));
        kernels.retain(|kernel| kernel.strong_count() > 0);
        kernels.push(Rc::downgrade(&new));
        new
    }

    pub(crate) fn kernels(&self) -> Vec<Rc<Neighbour>> {
        self.kernels.borrow().iter().filter_map(Weak::upgrade).collect()
    }
}

#[test]
fn a_machine_that_moves_leaves_its_old_address_to_nobody() {
    let address = |last| Ipv4Addr::new(172, 30, 0, last);
    let cluster = Cluster::new(Subnet::around(address(0), 29), &[address(2), address(5)], &[], &[]);
    for expected in [6, 2, 6] {
        let old = cluster.address_of(NodeId(0));
        cluster.give_new_address(NodeId(0));
        assert_eq!(cluster.machine_at(address(expected)), Some(NodeId(0)));
        assert_eq!(cluster.machine_at(old), Some(NOBODY));
    }
    assert_eq!(cluster.machine_at(address(9)), None);
}
