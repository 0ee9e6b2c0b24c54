//! The machines' addresses and names.

use super::PackError;
use super::file::{Balanced, SystemFile};
use super::placeholders;
use crate::description::{Machine, Network};
use reprise_host::NodeId;
use reprise_linux::{Balancer, HostName, Named, Subnet};
use std::net::Ipv4Addr;

/// Balancers have the addresses after this one, as Services do in Kubernetes.
const BALANCERS_AFTER: Ipv4Addr = Ipv4Addr::new(10, 96, 0, 10);

fn on(machine: NodeId, problem: String) -> PackError {
    PackError::Machine(machine, Box::new(PackError::Invalid(problem)))
}

/// By machine, the address that the file gives it, if any.
fn given_addresses(file: &SystemFile) -> Result<Vec<Option<Ipv4Addr>>, PackError> {
    let mut addresses = Vec::new();
    for (group, id) in file.machines() {
        let Some(text) = &group.address else {
            addresses.push(None);
            continue;
        };
        let text = placeholders::fill(text, id, None, &[]);
        let is_for_a_machine =
            |address: &Ipv4Addr| matches!(address.octets(), [1..=126 | 128..=223, ..]);
        let address = text.parse().ok().filter(is_for_a_machine);
        let problem = match addresses.iter().position(|&other| other == address) {
            _ if address.is_none() => {
                format!("`{text}` is no address for a machine; write one such as 172.30.0.11")
            }
            _ if group.changes_address => "give it `address` or `changes_address`, not both".into(),
            Some(other) => {
                format!("n{other} has the address {text} too; give each machine its own")
            }
            None => {
                addresses.push(address);
                continue;
            }
        };
        return Err(on(id, problem));
    }
    Ok(addresses)
}

/// The file's own, or else the 256 addresses around the first that it gives.
pub fn subnet(file: &SystemFile) -> Result<Subnet, PackError> {
    let Some(text) = &file.subnet else {
        let first = given_addresses(file)?.into_iter().flatten().next();
        return Ok(first.map_or_else(Subnet::default, |address| Subnet::around(address, 24)));
    };
    let parts = text.split_once('/');
    match parts.map(|(address, prefix)| (address.parse::<Ipv4Addr>(), prefix.parse())) {
        Some((Ok(address), Ok(prefix @ 8..=30))) if !address.is_loopback() => {
            Ok(Subnet::around(address, prefix))
        }
        _ => Err(PackError::Invalid(format!(
            "`{text}` is no subnet; write one such as 172.30.0.0/24"
        ))),
    }
}

/// The first address of each machine, and after those the operator's.
pub fn addresses(file: &SystemFile, subnet: Subnet) -> Result<Vec<Ipv4Addr>, PackError> {
    let mut given = given_addresses(file)?;
    given.extend((!file.operator.is_empty()).then_some(None));
    // Docker keeps the first for its gateway.
    let hosts = subnet.hosts().skip(usize::from(subnet != Subnet::default()));
    let mut free = hosts.filter(|&address| !given.contains(&Some(address)));
    let all = given.iter().map(|address| address.or_else(|| free.next())).collect::<Option<_>>();
    all.ok_or_else(|| PackError::invalid("the subnet has too few addresses; give a wider one"))
}

/// The machines that have a name.
pub fn called(name: &str, machines: &[Machine]) -> impl Iterator<Item = NodeId> {
    let numbered = machines.iter().zip((0..).map(NodeId));
    let has_name = move |(machine, id): &(&Machine, NodeId)| {
        machine.hostname == name
            || machine.aliases.iter().any(|alias| alias == name)
            || id.to_string() == name
    };
    numbered.filter(has_name).map(|(_, id)| id)
}

pub fn describe(
    file: &SystemFile,
    machines: &[Machine],
    subnet: Subnet,
    addresses: &[Ipv4Addr],
) -> Result<Network, PackError> {
    let fixed = |address: Ipv4Addr, names| HostName {
        named: Named::Address(address.into()),
        names,
        known_to: None,
    };
    let mut names = vec![fixed(Ipv4Addr::LOCALHOST, vec!["localhost".into()])];
    for (group, id) in file.machines() {
        for (name, meaning) in &group.hosts {
            let named = match meaning.parse() {
                Ok(address) => vec![Named::Address(address)],
                Err(_) => called(meaning, machines).map(Named::Machine).collect(),
            };
            if named.is_empty() {
                return Err(on(
                    id,
                    format!("`{meaning}`, for the host `{name}`, is no address and no machine"),
                ));
            }
            let line = |named| HostName { named, names: vec![name.clone()], known_to: Some(id) };
            names.extend(named.into_iter().map(line));
        }
    }
    for ((group, id), machine) in file.machines().zip(machines) {
        let full = group.domain.iter().map(|domain| format!("{}.{domain}", machine.hostname));
        let usual = [machine.hostname.clone(), id.to_string()];
        let mut own = Vec::from_iter(full.chain(usual).chain(machine.aliases.clone()));
        own.dedup();
        names.push(HostName { named: Named::Machine(id), names: own, known_to: None });
    }
    let mut balancers = Vec::new();
    for (Balanced { names: own, ports }, number) in file.balancers.iter().zip(1..) {
        let address = Ipv4Addr::from(BALANCERS_AFTER.to_bits() + number);
        let behind = |ends: &[(String, u16)]| {
            let each =
                ends.iter().flat_map(|(name, port)| called(name, machines).map(|id| (id, *port)));
            Vec::from_iter(each)
        };
        let ports = ports.iter().map(|(&port, ends)| (port, behind(ends))).collect();
        balancers.push(Balancer { address, ports });
        names.push(fixed(address, own.clone()));
    }
    names.iter().try_for_each(check_names)?;
    Ok(Network { subnet, addresses: addresses.into(), names, balancers })
}

fn check_names(line: &HostName) -> Result<(), PackError> {
    let is_odd = |letter: char| !letter.is_ascii_alphanumeric() && !"-._".contains(letter);
    let Some(name) = line.names.iter().find(|name| name.is_empty() || name.contains(is_odd)) else {
        return Ok(());
    };
    let problem = format!("`{name}` is no host name; use letters, digits, `-`, `.` and `_`");
    Err(match (line.known_to, line.named) {
        (Some(machine), _) | (None, Named::Machine(machine)) => on(machine, problem),
        _ => PackError::Invalid(problem),
    })
}
