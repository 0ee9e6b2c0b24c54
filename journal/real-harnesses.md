# Running other people's harnesses as written

Of ten public harnesses for Antithesis, eight deployed in a way that reprise refused or changed. We added what they use to the description first, and then had the readers of compose files and manifests map to that. So a TOML file can say all of it but balancers, and a pod's loss of its files.
[Shared folders](shared-folders.md) and [AddressSanitizer](address-sanitizer.md) have entries of their own.

## Addresses

Each kernel had worked out every address from a machine's number. A `Cluster` now holds them for the run, and `/etc/hosts` is made from it at each read, which serves fixed, changing and per-machine names alike.
A name server would have been truer, with SRV records and only ready pods, but every lookup would cost two datagrams, and no harness that we read needs it.

An address changes at a power loss, and not at a crash: Docker and Kubernetes both keep it when only a container restarts. It is on for pods. For compose it is off, since existing descriptions pass `10.0.0.1` to their clients.

## Which machines get faults

Formance and Cardano label some services as exempt from faults. Making those clients was the shortest way, and is wrong: a client is stopped before the final commands, and a system with a client must show work. So a spared server is numbered with the clients, and judged as a node.

Formance also has a service that makes a bucket and exits, and that nobody waits for. As a node it was started again for ever. But a server that exits with 0 after a fault must be started again, so only a service that did so in the trial run stays down.

## Kubernetes

| Question | Choice |
|---|---|
| A Service with an address | It leads only to pods that pass their probe. Naming all the pods would have been simpler, but then a correct system that relies on its probe is blamed for what an unready pod answers. |
| HTTP probes | A guest program of 90 lines makes them, so that they are ordinary `ready_check`s, and need nothing in an image. |
| A second container | Refused. A kernel has one root, and separate machines would not share loopback. |
| Operators | Refused. ParadeDB's database is an object of CloudNativePG, so its harness does not run as written. |

## 32 machines

The search keeps sets of nodes in 32 bits already, so only a few tables grew. The numbers by which luck tells clients from nodes were left alone, since changing them would redraw every saved plan: a node from the 17th on shares its stream with a client. All machines still have 127 processes between them.

## What was tried

The tests have a small set-up of our own for each harness. Nine pass hunts under faults, and the tenth is the refusal of an operator's object.
We also gave the real files to the reader, with stand-ins for their images, which we do not have. So no real harness has run.

| Real file | The reader |
|---|---|
| etcd, Graft, Formance's compose file, Filecoin with all profiles, both of Bitcoin's | Takes it as written. Bitcoin's default build has ThreadSanitizer, which cannot run. |
| Cardano's | Takes it once `INTERNAL_NETWORK` is set. |
| ParadeDB's database; Formance's workload for Kubernetes | Refuses the operator's object, and the second container, by name. |
| Turso, OrioleDB, AvalancheGo | Not tried. AvalancheGo generates its file. |
