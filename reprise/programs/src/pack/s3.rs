//! The machine of the ready-made [S3 service](crate::s3).

use super::PackError;
use super::file::{Group, SystemFile};
use crate::description::Machine;
use crate::s3::PROGRAM;
use serde_json::json;

/// Makes it the last node, and keeps the ready-made clients away from it.
pub fn add_machine(file: &mut SystemFile) -> Result<(), PackError> {
    let Some(service) = &file.s3 else { return Ok(()) };
    let nodes = file.node.iter().filter(|group| group.faults).map(|group| u32::from(group.count));
    let Ok(nodes @ 1..) = u8::try_from(nodes.sum::<u32>()) else { return Ok(()) };
    if service.port == 0 {
        return Err(PackError::invalid("s3.port must be from 1 to 65535"));
    }
    // Steps and promises of service take every node that faults strike for one of the system's own.
    let faults = service.faults && file.operator.is_empty() && file.service.is_none();
    let aliases = service.buckets.iter().map(|bucket| format!("{bucket}.{}", service.hostname));
    let table = json!({
        "program": PROGRAM, "hostname": service.hostname, "aliases": Vec::from_iter(aliases), "faults": faults,
    });
    file.node.push(serde_json::from_value::<Group>(table).expect("those are a node's keys"));
    let used = [
        file.redis.as_mut().map(|clients| &mut clients.nodes),
        file.http.as_mut().map(|clients| &mut clients.nodes),
        file.sql.as_mut().map(|clients| &mut clients.nodes),
    ];
    used.into_iter().flatten().for_each(|used| _ = used.get_or_insert(nodes));
    Ok(())
}

/// Gives each program the variables by which it finds the service, unless it has its own.
pub fn tell_machines(file: &SystemFile, machines: &mut [Machine]) {
    for machine in machines {
        for (name, value) in file.s3.iter().flat_map(|service| service.variables()) {
            machine.environment.entry(name.into()).or_insert(value);
        }
        for commands in
            [&mut machine.before_start, &mut machine.after_start, &mut machine.before_stop]
        {
            tell_machines(file, commands);
        }
    }
}
