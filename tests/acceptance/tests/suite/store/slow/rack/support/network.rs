//! A network namespace for each node. The test's own routes between them, and holds the clients.
//! Faults meet only forwarded packets, so clients can reach a node that is cut off from its peers.

use super::*;
use acceptance::support::process::Process;
use std::process::Command;

/// From which node, and to which.
pub type Link = (usize, usize);

/// A node needs TLS beyond loopback, so the namespaces are joined by loopback addresses.
pub fn host(node: usize) -> String {
    format!("127.1.{node}.2")
}

pub(super) fn join_machines() {
    let prepare =
        "ip link set lo up; ip addr del 127.0.0.1/8 dev lo; ip addr add 127.0.0.1/32 dev lo
        cd /proc/sys/net/ipv4/conf
        for it in all default; do echo 1 > $it/route_localnet; echo 0 > $it/rp_filter; done";
    sh(format!(
        "mount -t tmpfs run /run; {prepare}; ip addr add 127.0.0.2/32 dev lo; echo 1 > ../ip_forward"
    ));
    for n in 0..5 {
        let host = host(n);
        sh(format!(
            "ip netns add n{n}; ip link add v{n} type veth peer name eth netns n{n}
            ip addr add 127.1.{n}.1/24 dev v{n} scope global; ip link set v{n} up
            nsenter --net=/run/netns/n{n} sh -ec '{prepare}; echo 1 > eth/route_localnet
            ip addr add {host}/24 dev eth scope global; ip link set eth up
            ip route add default via 127.1.{n}.1 src {host}'"
        ));
    }
}

pub fn links(is_wanted: impl Fn(usize, usize) -> bool) -> Vec<Link> {
    let all = (0..5).flat_map(|from| (0..5).map(move |to| (from, to)));
    all.filter(|&(from, to)| from != to && is_wanted(from, to)).collect()
}

pub fn incoming(node: Node) -> Vec<Link> {
    links(|_, to| to == node.number)
}

pub fn outgoing(node: Node) -> Vec<Link> {
    links(|from, _| from == node.number)
}

/// The links, in both directions, that have so many of their ends among these nodes.
pub fn links_with_ends(ends: &[usize], nodes: &[Node]) -> Vec<Link> {
    links(|from, to| {
        ends.contains(&nodes.iter().filter(|it| [from, to].contains(&it.number)).count())
    })
}

pub fn links_of(node: Node) -> Vec<Link> {
    links_with_ends(&[1], &[node])
}

fn add_rules(rules: impl Iterator<Item = String>) -> Undo {
    let (table, rules) = (format!("table ip fault{}", serial()), Vec::from_iter(rules).join("\n"));
    sh(format!(
        "nft '{table} {{ chain it {{ type filter hook forward priority 0\n{rules}\n}}\n}}'"
    ));
    Box::new(move || drop(sh(format!("nft delete {table}"))))
}

/// Drops the packets that meet a condition of nftables.
pub fn drop_if(condition: &str, links: &[Link]) -> Undo {
    let rules =
        links.iter().map(|(from, to)| format!("iifname v{from} oifname v{to} {condition} drop"));
    add_rules(rules)
}

pub fn cut(links: &[Link]) -> Undo {
    drop_if("", links)
}

pub fn cut_off(node: Node) -> Undo {
    cut(&links_of(node))
}

pub fn lose(percent: u32, links: &[Link]) -> Undo {
    drop_if(&format!("numgen random mod 100 < {percent}"), links)
}

pub fn delay(millis: u32, links: &[Link]) -> Undo {
    let table = 1000 + serial();
    let (device, mut command) = (format!("t{table}"), Command::new("./delay"));
    command.args([&device, &millis.to_string()]);
    let process = Process::start(&mut command, format!("logs/{device}").as_ref()).unwrap();
    assert!(eventually(30.0, || !process.stdout().is_empty()), "{}", process.stderr());
    let rules = |verb: &str| {
        let rule = |&(from, to): &Link| {
            format!("rule {verb} iif v{from} to {} lookup {table} priority 1000\n", host(to))
        };
        format!("printf '{}' | ip -batch -", String::from_iter(links.iter().map(rule)))
    };
    sh(format!(
        "ip link set {device} up txqueuelen 20000; ip route add default dev {device} table {table}; {}",
        rules("add")
    ));
    let removal = rules("del");
    Box::new(move || {
        sh(removal);
        // The packets that it holds must still arrive.
        spawn(move || {
            rest(f64::from(millis) / 1000.0 + 0.2);
            drop(process);
        });
    })
}

/// Limits the bandwidth at which each of these nodes receives from its peers.
pub fn throttle(kbits: u32, nodes: &[Node]) -> Undo {
    let (numbers, burst) = (Vec::from_iter(nodes.iter().map(|it| it.number)), kbits.max(4000));
    for n in &numbers {
        sh(format!(
            "tc qdisc add dev v{n} root handle 1: htb
            tc class add dev v{n} parent 1: classid 1:1 htb rate 20gbit quantum 60000
            tc qdisc add dev v{n} parent 1:1 tbf rate {kbits}kbit burst {burst} latency 50ms"
        ));
    }
    let unmark = add_rules(numbers.iter().map(|n| format!("oifname v{n} meta priority set 1:1")));
    Box::new(move || {
        unmark();
        numbers.iter().for_each(|n| drop(sh(format!("tc qdisc del dev v{n} root"))));
    })
}

/// Otherwise the kernel passes up to 64 KiB between namespaces as one packet.
pub fn use_small_packets() {
    sh("for n in 0 1 2 3 4; do ip -n n$n link set eth gso_max_segs 1; done");
}

pub fn received_bytes(node: Node) -> u64 {
    let text = sh(format!("ip -j -s link show v{}", node.number));
    let links: serde_json::Value = serde_json::from_str(&text).unwrap();
    links[0]["stats64"]["tx"]["bytes"].as_u64().unwrap()
}
