"""Parts that check what clients.md says of each command, and what operating.md says of each tool."""
import fnmatch
import glob
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import threading
import time
from time import monotonic as now

from .cluster import CannotRun, Cluster, address, host, wait_until
from .resp import Client, NO_REPLY, encode, is_error, words

ERR = '-ERR'


def brief(reply):
    """Errors are compared by their first word."""
    return reply.split()[0] if is_error(reply) else [brief(it) for it in reply] if type(reply) is list else reply


class Model:
    """The commands as clients.md describes them."""

    def __init__(self):
        self.keys, self.ids = {}, {}

    @staticmethod
    def integer(text):
        return int(text) if re.fullmatch(rb'0|-?[1-9][0-9]*', text) and -2 ** 63 <= int(text) < 2 ** 63 else None

    def add(self, key, amount):
        old = self.integer(self.keys.get(key, b'0'))
        if old is None or not -2 ** 63 <= old + amount < 2 ** 63:
            return ERR
        self.keys[key] = b'%d' % (old + amount)
        return old + amount

    def transfer(self, payer, payee, amount):
        has, gets = (self.integer(self.keys.get(key, b'0')) for key in (payer, payee))
        if has is None or gets is None:
            return ERR
        if has < amount:
            return 0
        if payer != payee:
            if self.add(payee, amount) == ERR:
                return ERR
            self.add(payer, -amount)
        return 1

    def run(self, name, *rest):
        keys = self.keys
        if name == b'SET':
            holds = len(rest) == 2 or {b'NX': rest[0] not in keys, b'XX': rest[0] in keys,
                                       b'IFEQ': keys.get(rest[0]) == rest[-1]}[rest[2]]
            keys.update([rest[:2]] if holds else [])
            return 'OK' if holds else None
        if name == b'TRANSFER':
            if rest[4] not in self.ids:
                self.ids[rest[4]] = rest, self.transfer(*rest[:2], int(rest[2]))
            return self.ids[rest[4]][1] if self.ids[rest[4]][0] == rest else ERR
        return {b'GET': lambda: keys.get(rest[0]), b'MGET': lambda: [keys.get(it) for it in rest],
                b'EXISTS': lambda: sum(it in keys for it in rest),
                b'MSET': lambda: keys.update(zip(rest[::2], rest[1::2])) or 'OK',
                b'DEL': lambda: sum(keys.pop(it, None) is not None for it in rest),
                b'INCR': lambda: self.add(rest[0], 1), b'DECR': lambda: self.add(rest[0], -1),
                b'INCRBY': lambda: self.add(rest[0], int(rest[1])), b'DECRBY': lambda: self.add(rest[0], -int(rest[1]))}[name]()


def compare_with_model(run, cluster):
    pick, model, count = run.random, Model(), 0
    names = [b'', b'a', b'b', b'ab', b'a\0', b'\xff', b'\xff\xff', b'\xffchainkv', b'\xffchainkv;', b'k\r\n', b'L' * 65536]
    values = [b'', b'0', b'5', b'-1', b'100', b'007', b'+1', b' 1', b'-0', b'1.0', b'x', b'\r\n', b'v' * 65536,
              b'%d' % (2 ** 63 - 1), b'%d' % (2 ** 63 - 3), b'%d' % -2 ** 63, b'%d' % 2 ** 63]
    key, value = lambda: pick.choice(names), lambda: pick.choice(values)
    amount = lambda: pick.choice([1, 2, 5, 100, 2 ** 63 - 1])

    new_ids = (f'new-{number}' for number in range(2 ** 63))

    def command():
        return words(*pick.choice([
            ('GET', key()), ('MGET', *(key() for _ in range(pick.randint(1, 3)))), ('EXISTS', key(), key()),
            ('SET', key(), value()), ('SET', key(), value(), pick.choice(['NX', 'XX'])), ('SET', key(), value(), 'IFEQ', value()),
            ('MSET', key(), value(), key(), value()), ('DEL', key(), key()), ('INCR', key()), ('DECR', key()),
            (pick.choice(['INCRBY', 'DECRBY']), key(), amount() * pick.choice([1, -1])),
            ('TRANSFER', key(), key(), amount(), 'ID', next(new_ids)),
            ('TRANSFER', b'a', b'b', pick.choice([1, 5]), 'ID', pick.randrange(count // 20 + 1))]))
    clients = [cluster.connect(node) for node in cluster.nodes]
    for client, mode, version in zip(clients, ['AUTO', 'LEASE', 'CLOCKFREE', 'AUTO', 'AUTO'], [2, 3, 2, 3, 2]):
        client.pipeline([('READMODE', mode), ('HELLO', version)])
    for _ in range(500):
        sent, expected, client = [], [], pick.choice(clients)
        for _ in range(pick.choice([1, 3, 40])):
            group, ending = [command() for _ in range(pick.randint(1, 3))], pick.choice([None] * 8 + ['EXEC', 'EXEC', 'DISCARD'])
            sent += [('MULTI',), *group, (ending,)] if ending else group
            replies = 'OK' if ending == 'DISCARD' else [model.run(*it) for it in group]
            expected += ['OK', *['QUEUED'] * len(group), replies] if ending else replies
        count += len(sent)
        for it, wanted, got in zip(sent, expected, brief(client.pipeline(sent))):
            if wanted != got:
                return run.expect('S19', False, f'{str(it)[:150]} got {str(got)[:80]}, and not {str(wanted)[:80]}')
        if pick.random() < 0.1:
            pattern, cursor, found = pick.choice([b'*', b'a*', b'?', b'*b', b'[ab]*']), b'0', []
            while (page := client('SCAN', cursor, 'MATCH', pattern, 'COUNT', pick.choice([1, 3, 1000]))) and not is_error(page):
                cursor, found = page[0], found + page[1]
                if cursor == b'0':
                    break
            if found != sorted(it for it in model.keys if fnmatch.fnmatchcase(it, pattern)):
                return run.expect('S16', False, f'a scan for {pattern} gave {str(found)[:200]}')
            run.expect('S18', client('DBSIZE') == len(model.keys), 'DBSIZE counts the keys, and no transfer IDs')
    run.expect('S19', True, f'{count:,} commands matched the model')
    run.operations += count


def commands(run):
    """Every command against a model, every limit, and the time limits on slow clients."""
    cluster = run.cluster(settings={'checkpoint_bytes': 1 << 20, 'connections_max': 60})
    node, most = cluster.nodes[0], b'v' * 65536
    compare_with_model(run, cluster)
    client = cluster.connect(node)
    client('SET', 'big', most)
    slow_sender, slow_reader = cluster.connect(cluster.nodes[1], 40), cluster.connect(cluster.nodes[1], 5)
    slow_sender.socket.sendall(b'*2\r\n$3\r\nGET\r\n')
    slow_reader.send(*[('GET', 'big')] * 1000)
    began = now()

    def limit(what, got, wanted):
        run.expect('S20', brief(got) == wanted, f'{what}: {str(brief(got))[-100:]}')
    many = [f'k{n}' for n in range(513)]
    limit('a value or key of over 64 KiB', client.pipeline([('SET', 'k', most + b'v'), ('GET', most + b'v')]), [ERR] * 2)
    limit('a reserved key', client.pipeline([('SET', b'\xffchainkv:', 1), ('MGET', 'k', b'\xffchainkv:x'),
                                             ('TRANSFER', 'k', b'\xffchainkv:', 1, 'ID', 'reserved')]), [ERR] * 3)
    limit('512 and 513 keys', client.pipeline([('EXISTS', *many[:512]), ('EXISTS', *many)]), [0, ERR])
    limit('under and over 4 MiB read', client.pipeline([('MGET', *['big'] * 63), ('MGET', *['big'] * 64)]), [[most] * 63, ERR])
    limit('IDs of 0, 128 and 129 bytes, and an amount of 0', client.pipeline(
        [('TRANSFER', 'k1', 'k2', 1, 'ID', 'i' * size) for size in (0, 128, 129)] + [('TRANSFER', 'k1', 'k2', 0, 'ID', 'zero')]), [ERR, 0, ERR, ERR])
    for count, wanted in ((4096, list(range(1, 4097))), (4097, '-EXECABORT')):
        limit(f'a transaction of {count} keys', client.pipeline([('MULTI',), *[('INCR', 'n')] * count, ('EXEC',)])[-1], wanted)
    limit('a transaction of over 1 MiB', client.pipeline([('MULTI',), ('INCR', 'n'), *[('SET', 'k', most)] * 17, ('EXEC',), ('GET', 'n')])[-2:],
          ['-EXECABORT', b'4096'])
    replies = client.pipeline([('MULTI',), *[('GET', 'big')] * 20, ('INCR', 'n'), ('EXEC',)])[-1]
    limit('a transaction that reads over 1 MiB', replies[:15] + replies[16:], [most] * 15 + [ERR] * 4 + [4097])
    limit('a request of over 1 MiB', cluster.connect(node).pipeline([('MSET', *['k', most] * 17), ('PING',)]), [ERR, NO_REPLY])
    crowd = [cluster.connect(cluster.nodes[2]) for _ in range(70)]
    replies = [brief(it('PING')) for it in crowd]
    limit('connections_max', (50 <= replies.count('PONG') <= 60, replies[-1]), (True, ERR))
    for it in crowd:
        it.close()
    run.expect('S19', brief(client.pipeline([('PING',), ('ECHO', 'x'), ('HELLO', 4), ('WATCH', 'k'), ('SET', 'k', 1, 'EX', 1), ('EXEC',)]))
               == ['PONG', b'x', '-NOPROTO', ERR, ERR, ERR], 'local commands and unknown ones')

    cursor = client('SCAN', 0, 'COUNT', 1)[0]
    run.expect('S16', is_error(cluster.connect(cluster.nodes[3])('SCAN', cursor)), 'another process refuses the cursor')
    cluster.connect(node).pipeline([('SCAN', 0, 'COUNT', 1)] * 1100)
    page = client('SCAN', cursor, 'COUNT', 1)
    run.expect('S17', not is_error(page), f'after another client had begun 1,100 scans, the second page of a scan got: {str(page)[:110]}')

    try:
        import redis
        store = redis.Redis(*address(3))
        run.expect('S19', store.pipeline().set('p', 1).incr('p').get('p').execute() == [True, 2, b'2']
                   and b'p' in set(store.scan_iter()), 'redis-py works')
    except ImportError:
        pass
    slow_sender.receive()
    took = now() - began
    limit(f'a request that never ends, after {took:.0f} s', (29 < took < 33, slow_sender.receive()), (True, NO_REPLY))
    time.sleep(max(0, began + 35 - now()))
    replies = [slow_reader.receive() for _ in range(1000)]
    limit('a client that reads nothing for 35 s', replies[-1], NO_REPLY)
    run.check_processes(cluster)


def counting(run):
    """DBSIZE on three million keys must be exact, and answered in time like any command."""
    keys, cluster = 3_000_000, run.cluster(settings={'request_timeout_ms': 500}, sync_us=1)
    client = cluster.connect(cluster.nodes[0], 60)
    for first in range(0, keys, 500):
        command = b'*1001\r\n$4\r\nMSET\r\n' + b'$7\r\n%07d\r\n$1\r\n1\r\n' * 500 % tuple(range(first, first + 500))
        for _ in range(30):
            client.socket.sendall(command)
            if client.receive() == 'OK':
                break
        else:
            raise CannotRun('cannot write the keys')
    time.sleep(1)
    for _ in range(3):
        began = now()
        reply = client('DBSIZE')
        took = now() - began
        if not is_error(reply):
            run.expect('S18', reply == keys, f'DBSIZE is {reply:,} of {keys:,}')
        run.within('S22', took, 1, began, f'with request_timeout_ms = 500, DBSIZE of {keys:,} keys answered {reply} after {took:.2f} s')


def backup(run):
    """A backup under load restores every write that was acknowledged before the node left."""
    cluster = run.cluster(settings={'checkpoint_bytes': 1 << 18, 'segment_bytes': 1 << 16})
    nodes, written, is_over = cluster.nodes, [], threading.Event()
    node = run.random.choice(nodes)
    client = cluster.connect(next(it for it in nodes if it is not node))

    def write():
        while not is_over.is_set():
            number = len(written)
            if client('MSET', f'one:{number}', number, f'two:{number}', 'x' * 300) == 'OK':
                written.append(number)
    client.pipeline([('SET', 'alice', 100), ('TRANSFER', 'alice', 'bob', 10, 'ID', 'before')])
    writer = threading.Thread(target=write, daemon=True)
    writer.start()
    time.sleep(2)
    folder = f'{cluster.root}/backup'
    run.expect('S55', cluster.command('backup', node.file, f'{folder}-live')[0] == 0, 'a running cluster is backed up')
    promised = len(written)
    node.terminate()
    status, text = cluster.command('backup', node.file, folder)
    run.expect('S55', status == 0 and 'warning' not in text, f'backup says: {text[:200]}')
    node.start()
    run.settle(cluster, 'a backup')
    is_over.set()
    writer.join()
    client('TRANSFER', 'alice', 'bob', 10, 'ID', 'after')
    modes = {oct(os.stat(it).st_mode & 0o77) for it in glob.glob(f'{folder}/*') + glob.glob(f'{node.data}/*')}
    run.expect('S56', modes == {'0o0'}, f'others may do {modes} to data files and backups')
    node.kill()
    is_killed_node_backed_up = cluster.command('backup', node.file, f'{folder}-killed')[0] == 0
    status, text = cluster.command('backup', '--salvage', node.file, f'{folder}-salvaged')
    run.expect('S55', status == 0 and 'warning' in text, 'a salvaged copy warns')
    for it in nodes:
        it.kill()
        it.wipe()
    for how in ('missing', 'short', 'changed'):
        shutil.copytree(folder, f'{folder}-{how}')
        path = run.random.choice([it for it in glob.glob(f'{folder}-{how}/*') if os.path.getsize(it)])
        data = bytearray(open(path, 'rb').read())
        data[run.random.randrange(len(data))] ^= how == 'changed'
        os.remove(path) if how == 'missing' else open(path, 'wb').write(data[:len(data) // 2] if how == 'short' else data)
        status, _ = cluster.command('restore', node.file, f'{folder}-{how}')
        left = os.listdir(node.data) if os.path.isdir(node.data) else []
        run.expect('S55', status != 0 and not left, f'restore with {os.path.basename(path)} {how}: status {status}, files left {left}')
        node.wipe()
    status, text = cluster.command('restore', node.file, folder)
    others = [it for it in nodes if it is not node]
    for it in others:
        it.start()
    cluster.wait_answering(others)
    run.expect('S55', status == 0 and cluster.recover()[0] != 0, 'recover refuses until the restored node answers')
    node.start()
    cluster.wait_answering([node])
    run.expect('S53', cluster.command('recover', *cluster.addresses())[0] != 0 and not cluster.chain(), 'recover asks first')
    cluster.recover()
    run.settle(cluster, 'a restore', 'S55')
    client = cluster.connect(others[0])
    pairs = client.pipeline([('EXISTS', f'one:{n}', f'two:{n}') for n in written])
    run.expect('S55', set(pairs[:promised]) == {2} and 1 not in pairs and pairs == sorted(pairs, reverse=True),
               f'{pairs[:promised].count(2)} of the {promised} writes before the stop were restored, and {pairs.count(1)} in part')
    replies = client.pipeline([('TRANSFER', 'alice', 'bob', 10, 'ID', it) for it in ('before', 'after', 'after')] + [('GET', 'bob')])
    run.expect('S55', replies == [1, 1, 1, b'20'], f'transfers from before and after the backup, repeated: {replies}')
    run.expect('S53', cluster.recover()[0] != 0, 'recover refuses while a chain serves')
    run.check_processes(cluster)

    # The backup of the killed node must have been refused, or be complete.
    for it in nodes:
        it.kill()
        it.wipe()
    run.expect('S55', cluster.command('restore', node.file, f'{folder}-salvaged')[0] != 0, 'a salvaged copy needs a flag')
    status, text = cluster.command('restore', node.file, f'{folder}-killed')
    run.expect('S55', (status == 0) == is_killed_node_backed_up, f'restoring the backup of a killed node: {text[:200]}')
    if status == 0:
        for it in nodes:
            it.start()
        cluster.wait_answering(nodes)
        cluster.recover()
        run.settle(cluster, 'a restore of a killed node', 'S55')
        client = cluster.connect(others[0])
        pairs = client.pipeline([('EXISTS', f'one:{n}', f'two:{n}') for n in written])
        run.expect('S55', set(pairs) == {2} and client('GET', 'bob') == b'20',
                   f'the backup of a killed node holds {pairs.count(2)} of {len(written)} writes')
        run.check_processes(cluster)


METRICS = ('chain_members lease commands_total chains_total command_seconds quorum disk_free_bytes state_bytes sync_seconds '
           'keys_estimate evictions_total denials_total unreadable_messages_total').split()


def operator(run):
    """init, TLS and passwords, status, relocate, metrics, wrong directories, and `chainkv cluster`."""
    cluster = Cluster(run)
    folder, nodes = f'{cluster.root}/orders', cluster.nodes
    if cluster.command('init', '--dir', folder, '--cluster', 'orders', *(host(n) for n in range(5)))[0]:
        raise CannotRun('chainkv init failed')
    os.environ['CHAINKV_CREDENTIALS'] = f'{folder}/operator'
    tls = ssl.create_default_context(cafile=f'{folder}/client/authority.crt')
    password, operator_password, token = (open(f'{folder}/operator/{it}').read().strip()
                                          for it in ('password', 'operator-password', 'metrics-token'))

    def connect(node, timeout=10):
        client = Client(address(node.machine), timeout, tls)
        client('AUTH', password)
        return client
    cluster.connect = connect
    for node in nodes:
        node.file, node.data = f'{folder}/node{node.number}/node.toml', f'{folder}/node{node.number}/data'
    cluster.boot()
    time.sleep(2)
    status = lambda: cluster.command('status', *cluster.addresses())[0]
    run.expect('S3', not cluster.chain() and status() == 1, 'a new cluster waits for an operator')
    cluster.recover()
    run.settle(cluster, 'the first recover', 'S53')
    run.expect('S54', status() == 0, 'status exits with 0 when all five are in the chain')

    client, stranger = connect(nodes[0]), Client(address(0), 5, tls)
    client('SET', 'secret', 'dummy')
    replies = brief(stranger.pipeline([('GET', 'secret'), ('INFO',), ('AUTH', token), ('AUTH', 'operator', password), ('CHAINKV', 'RESTART')]))
    run.expect('S56', replies == ['-NOAUTH', '-NOAUTH', '-WRONGPASS', '-WRONGPASS', '-NOAUTH'], f'a stranger gets {replies}')
    replies = brief(client.pipeline([('CHAINKV', 'RESTART'), ('CHAINKV', 'RECOVER', 1, 2, 3)]))
    run.expect('S56', replies == ['-NOPERM'] * 2, f"a client gets {replies} for the operators' commands")
    plain = socket.create_connection(address(0), 5)
    plain.sendall(encode(words('AUTH', password)) + encode(words('GET', 'secret')))
    old_tls = ssl.create_default_context(cafile=f'{folder}/client/authority.crt')
    old_tls.maximum_version = ssl.TLSVersion.TLSv1_2
    for what, attempt in (('plain text', lambda: plain.recv(999)), ('TLS 1.2', lambda: Client(address(0), 5, old_tls) and b'dummy')):
        try:
            run.expect('S56', b'dummy' not in attempt(), f'{what} gets no data')
        except OSError:
            run.expect('S56', True, f'{what} is refused')

    def scrape(header):
        connection = Client(address(1), 5, tls).socket
        connection.sendall(f'GET /metrics HTTP/1.1\r\n{header}\r\n'.encode())
        return b''.join(iter(lambda: connection.recv(1 << 16), b'')).decode()
    page = scrape(f'Authorization: Bearer {token}\r\n')
    missing = [name for name in METRICS if f'chainkv_{name}' not in page]
    run.expect('S60', not missing and 'chainkv_chain_members 5' in page, f'metrics that are missing: {missing}')
    run.expect('S56', 'chainkv_' not in scrape(''), 'metrics need the token')

    moved = run.random.choice(nodes)
    moved.kill()
    run.expect('S54', status() == 1, 'status exits with 1 as soon as a node is down')
    other, text = next(it for it in nodes if it is not moved), open(moved.file).read()
    # A password without TLS is refused too, which would hide whether the directory is.
    plain = ''.join(line for line in text.split('[tls]')[0].splitlines(True) if 'password_file' not in line)
    for what, edited in (('another cluster', plain.replace('"orders"', '"other"')),
                         ('another node', plain.replace(f'node = {moved.number}', f'node = {other.number}')),
                         ('a setting out of range', text.replace('[settings]', '[settings]\nlanes = 0')),
                         ('an open address without TLS', text.split('[tls]')[0].replace(f'listen = "{host(moved.number)}:6379', 'listen = "0.0.0.0:6379'))):
        with open(f'{moved.file}.edited', 'w') as file:
            file.write(edited)
        code = subprocess.run(['timeout', '5', 'nsenter', f'--net=/run/netns/n{moved.number}', cluster.program, 'serve',
                               f'{moved.file}.edited'], capture_output=True).returncode
        run.expect('S56' if 'TLS' in what else 'S57', code == 2, f'serve with {what} exits with {code}')
    processes, moved.machine = [it.process for it in nodes], 5
    moved.wipe()
    cluster.command('relocate', moved.number, host(5), '--dir', folder)
    moved.start()
    run.settle(cluster, 'relocate', 'S58')
    run.expect('S58', connect(moved)('GET', 'secret') == b'dummy' and sum(it.process in processes for it in nodes) == 4,
               'the moved node serves, and no other restarted')
    run.check_processes(cluster)
    cluster.close()

    del os.environ['CHAINKV_CREDENTIALS']
    for turn in range(2):
        process = subprocess.Popen([cluster.program, 'cluster', '--dir', f'{run.work}/demo', '--port', '7000', '--json'],
                                   stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        pids = json.loads(process.stdout.readline())['pids']
        reply = Client(('127.0.0.1', 7003))('INCR', 'greeting')
        os.kill(pids[0], signal.SIGKILL)
        time.sleep(0.5)
        is_back = wait_until(lambda: cluster.command('status', '--port', 7000)[0] == 0, 20, 0.3)
        process.terminate()
        process.wait(30)
        left = [pid for pid in pids if os.path.exists(f'/proc/{pid}')]
        run.expect('S59', reply == turn + 1 and is_back and not left, f'run {turn + 1}: INCR gave {reply}; restarted: {is_back}; left: {left}')
