"""Parts about tables that are copied: backups of a running cluster, rebuilds, and the mending of rot."""
import collections
import concurrent.futures
import os
import shutil
import subprocess
import threading
import time
from time import monotonic as now

from .clients import BANKS, Load, Op, accounts, add_ballast, wrong_ballast
from .cluster import CannotRun, Cluster, Node, links_of, wait_until
from .judge import Judge
from .run import Progress, Run
from .safety import Storm, kill

BALLAST = (40_000, 500)
SETTINGS = {'checkpoint_bytes': 1 << 19, 'segment_bytes': 1 << 16, 'log_retain_bytes': 1 << 21, 'log_pin_bytes': 1 << 20,
            'table_bytes': 1 << 18, 'level_ratio': 4, 'cache_bytes': 1 << 20, 'chunk_bytes': 1 << 16, 'scrub_ms': 4000}

Backup = collections.namedtuple('Backup', 'folder node began ended')


class Backups(threading.Thread):
    """Takes one backup after another, each since the last. Some are killed, and then run again."""

    def __init__(self, run: Run, cluster: Cluster) -> None:
        super().__init__(daemon=True)
        self.check, self.cluster, self.is_over = run, cluster, False
        self.made: list[Backup] = []
        self.start()

    def run(self) -> None:
        pick, node = self.check.random, self.check.random.choice(self.cluster.nodes)
        while not self.is_over:
            node = pick.choice([node] * 9 + self.cluster.nodes)
            folder = f'{self.check.work}/backup{len(self.check.clusters)}-{len(self.made)}'
            since = ['--since', self.made[-1].folder] if self.made else []
            began, patience = now(), pick.choice([0.27, 0.3, 0.55, 0.8, 100, 100, 100])
            try:
                status, text = self.cluster.command('backup', node.file, folder, '--wait', 8, *since, seconds=patience)
            except subprocess.TimeoutExpired:
                status, text = None, 'killed'
            self.check.note(f'backup for {node} after {now() - began:.1f} s: {status} {text[-200:]!r}')
            # One that was killed after its last step is whole too.
            if self.cluster.command('verify', folder)[0] == 0:
                self.made.append(Backup(folder, node.number, began, now()))
            elif status == 0:
                self.check.expect('S67', False, f'{folder} was made, and fails `verify`')
            time.sleep(pick.random() * 2)

    def stop(self) -> list[Backup]:
        self.is_over = True
        self.join()
        return self.made


def restored(run: Run, backup: Backup, ops: list[Op]) -> Op:
    """Restores a backup, and gives all its keys as one read that lasted as long as the backup did."""
    cluster = Cluster(run)
    status, text = cluster.command('restore', cluster.nodes[backup.node].file, backup.folder)
    if status:
        raise CannotRun(f'a backup that passes `verify` cannot be restored: {text}')
    cluster.found()
    keys = sorted({key for op in ops for command in op.commands if command[0] != b'SCAN'
                   for key in (command[1::2] if command[0] == b'MSET' else command[1:2]) if key[0] in b'cru'})
    reads = [(b'MGET', *keys[at:at + 200]) for at in range(0, len(keys), 200)]
    reads += [(b'MGET', *accounts(letter, bank)) for letter in (b'a', b'b') for bank in range(BANKS)]
    reads += [(b'MGET', *(b'%b:%d:%d' % (letter, group, n) for n in range(3))) for letter in (b't', b'd') for group in range(8)]
    client = cluster.connect(cluster.nodes[0])
    replies = [client(*read) for read in reads]
    wrong = wrong_ballast(cluster, *BALLAST)
    run.expect('S66', not wrong, f'{wrong} untouched keys are wrong in {backup.folder}')
    run.check_processes(cluster)
    cluster.close()
    return Op(-10 ** 9, 0, 'backup', backup.began, backup.ended, 0, tuple(reads), True, replies)


def judge_backups(run: Run, made: list[Backup], count: int) -> None:
    """A backup must be the state at one instant between its beginning and its end."""
    ops, chosen = run.records, run.random.sample(made, min(count, len(made)))
    run.expect('S66', len(made) >= 2, f'{len(made)} backups were made')
    for backup in made:
        if backup not in chosen:
            shutil.rmtree(backup.folder)
    spoiled = [it.folder for it in chosen if run.clusters[-1].command('verify', it.folder)[0]]
    run.expect('S67', not spoiled, f'later backups, and deleting the others, spoiled {spoiled}')
    reads = [restored(run, it, ops)._replace(connection=-10 ** 9 - n) for n, it in enumerate(chosen)]
    complaints = [text for texts in Judge(ops + reads).complaints.values() for text, _ in texts]
    run.expect('S66', not complaints, complaints[0] if complaints else f'{len(reads)} of {len(made)} backups were restored')
    for read in sorted(reads, key=lambda it: it.sent)[:1]:
        if not Judge(ops + [read._replace(sent=now(), answered=now())]).complaints:
            raise CannotRun('the judge took an early backup for a late one')


def backups(run: Run) -> None:
    """Incremental backups under load, first with no fault, then through kills, pauses and rebuilds."""
    cluster = run.cluster(settings=SETTINGS)
    add_ballast(cluster, *BALLAST)
    clients, taking = Load(cluster, 4000, keys=20_000), Backups(run, cluster)
    time.sleep(5)

    def wipe(node: Node):
        node.kill()
        node.wipe()
        return node.start
    for _ in range(8 * run.scale):
        node = run.random.choice(run.settle(cluster, 'a fault', 'S41', steady=0.3))
        fault = run.random.choice([kill, Node.pause, wipe, wipe, lambda it: cluster.net.drop(links_of(it.number))])
        run.note(f'{fault.__name__} {node}')
        undo = fault(node)
        time.sleep(run.random.choice([0.1, 2, 4]))
        undo()
        # The lender fails in the middle of a copy, so the rest comes from another.
        if wait_until(lambda: int(node.field('rebuild_bytes') or 0) > 1, 1.5, 0.005):
            lender = next(line for _, line in reversed(node.lines) if 'copying a snapshot' in line).partition('from n')[2][:1]
            run.note(f'its lender n{lender} fails')
            undo = run.random.choice([kill, Node.pause])(cluster.nodes[int(lender or 0)])
            time.sleep(run.random.choice([0.1, 4.5]))
            undo()
    run.settle(cluster, 'a fault', 'S41')
    made = taking.stop()
    run.finish(clients, replicas=cluster.nodes)
    judge_backups(run, made, 5)


def stormy_backups(run: Run) -> None:
    """The same through random faults of every kind."""
    cluster = run.cluster(settings=SETTINGS, false_clocks=True)
    add_ballast(cluster, *BALLAST)
    clients, taking = Load(cluster, 4000, keys=20_000), Backups(run, cluster)
    faults = Storm(run, cluster, with_damage=True)
    faults.blow(60 * run.scale)
    run.settle(cluster, f'{faults.count} faults')
    made = taking.stop()
    run.finish(clients, replicas=[node for node in cluster.nodes if node is not faults.rotten])
    judge_backups(run, made, 5)


def rot_a_table(run: Run, node: Node) -> None:
    """Changes one bit in a table that holds only ballast, which the load never reads."""
    def is_cold(name: str) -> bool:
        with open(f'{node.data}/{name}', 'rb') as file:
            return b'/0;' in file.read(100)
    resume, node.may_exit = node.pause(), True
    time.sleep(0.02)
    name = run.random.choice([it for it in sorted(os.listdir(node.data)) if it.startswith('table.') and is_cold(it)])
    run.note(f'{node}: {node.damage(run.random, "flip", name, at=run.random.randrange(2000))}')
    resume()


def rot(run: Run) -> None:
    """Cold tables rot on up to four nodes at once, while backups are taken and a node is rebuilt."""
    cluster = run.cluster(settings=SETTINGS)
    add_ballast(cluster, *BALLAST)
    clients, spans = Load(cluster, 3000, scans=False), []
    time.sleep(8)    # until the ballast is merged, and no longer moves
    taking = Backups(run, cluster)
    for count, has_wipe in [(1, False), (4, False), (3, True)] * run.scale:
        *others, last = run.random.sample(cluster.nodes, 5)
        began, victims = now(), others[:count]
        for node in victims:
            rot_a_table(run, node)
        if has_wipe:
            last.kill()
            last.wipe()
            last.start()

        def unmended() -> list[Node]:
            return [node for node in victims if not any(at > began and 'setting the data aside' in line for at, line in node.lines)]
        wait_until(lambda: not unmended(), 60)
        run.expect('S68', not unmended(), f'of {victims}, these kept their rot: {unmended()}')
        run.settle(cluster, f'rot on {count} nodes', 'S68')
        spans.append((began, now()))
        fewest = min(len(chain) for at, chain, _ in cluster.chains if chain and at > began)
        run.expect('S69', fewest >= 4, f'with rot on {victims}, the shortest chain had {fewest} nodes')
    made = taking.stop()
    wrong = wrong_ballast(cluster, *BALLAST)
    run.expect('S1', not wrong, f'{wrong} untouched keys are wrong')
    run.finish(clients, replicas=cluster.nodes)
    for began, ended in spans:
        stop, since = Progress(clients).longest_stop(began, ended)
        run.within('S69', stop, 4, since, f'mending stopped writes for {stop:.2f} s')
    judge_backups(run, made, 3)


def full_disks(run: Run) -> None:
    """One, three and then all five disks fill up under load, and so does one that is being rebuilt."""
    cluster = run.cluster(settings=SETTINGS)
    add_ballast(cluster, *BALLAST)
    clients, taking = Load(cluster, 4000, keys=20_000), Backups(run, cluster)
    for count in (1, 3, 5, 0) * run.scale:
        victims = run.random.sample(run.settle(cluster, 'a full disk', 'S70'), max(count, 1))
        run.note(f'{victims} run out of room')
        for node in victims:
            node.may_exit = True
            if not count:
                node.kill()
                node.wipe()
            node.resize_disk(node.used_bytes() + run.random.choice([600_000, 3_000_000]))
            node.start()
        time.sleep(9)
        run.note(f'waits: {[node.field("wait") for node in cluster.nodes]}, exits: {[len(node.exits) for node in cluster.nodes]}')
        for node in victims:
            node.resize_disk(cluster.disk_mb << 20)
    run.settle(cluster, 'a full disk', 'S70')
    made = taking.stop()
    run.finish(clients, replicas=cluster.nodes)
    judge_backups(run, made, 3)


def overlapping_backups(run: Run) -> None:
    """A second backup for the same node begins while the first is still copying."""
    cluster = run.cluster()
    add_ballast(cluster, 100_000, 1000)
    for node in cluster.nodes:
        node.set_disk(read_us=100_000)

    def back_up(name: str) -> int:
        return cluster.command('backup', cluster.nodes[2].file, f'{run.work}/{name}', '--wait', 6)[0]
    if back_up('alone'):
        raise CannotRun('a single backup fails too')
    with concurrent.futures.ThreadPoolExecutor() as pool:
        statuses = list(pool.map(back_up, ['first', 'second']))
    run.expect('S71', statuses == [0, 0], f'they exited with {statuses}')
