"""What is done to a loaded cluster. Each scenario leaves all three members started."""

import base64
import contextlib
import socket
import ssl
import threading
import time
from pathlib import Path

import psycopg2

from clients import Clients, accepts_writes
from cluster import PASSWORD, Machine, nobody_reaps, settle, wait_for
from supervisor import certificate, web


def kill(*machines):
    for machine in machines:
        machine.freeze()
    for machine in machines:
        machine.kill()


def start(*machines):
    for machine in machines:
        machine.start()


def await_successor(*others):
    wait_for("a successor", lambda: any(web.ask(it.member.patroni, "/primary") for it in others))


def primary_is_killed(clients, primary, *_):
    primary.kill()
    clients.progress()
    primary.start()


def the_role_of_an_earlier_version_gets_its_grant(clients: Clients, primary: Machine, *others: Machine) -> None:
    def ask(machine: Machine, user: str, statement: str) -> psycopg2.extensions.cursor:
        member = machine.member
        connection = psycopg2.connect(host=member.host, port=member.port, user=user, password=PASSWORD, dbname="farm")
        connection.autocommit = True
        cursor = connection.cursor()
        cursor.execute(statement)
        return cursor

    def has_it(machine: Machine) -> bool:
        return ask(machine, "farm", "SELECT pg_has_role('pg_read_all_stats', 'USAGE')").fetchone()[0]

    ask(primary, "postgres", "REVOKE pg_read_all_stats FROM farm")
    assert not has_it(primary)
    primary.kill()
    clients.progress()
    wait_for("the grant", lambda: all(map(has_it, others)))
    primary.start()


def primary_is_frozen_and_returns(clients, primary, *_):
    primary.freeze()
    clients.progress()
    primary.thaw()


def primary_is_cut_off_and_returns(clients, primary, *others):
    primary.cut_off_from(*others)
    # Commits alone would not do: a wrongly configured primary goes on acknowledging them.
    await_successor(*others)
    clients.progress()
    primary.reconnect()


def parts_of_the_primary_are_killed(clients, *machines):
    for program in ("postgres", "patroni", "etcd"):
        settle(machines)[0].kill_only(program)
        clients.progress()


def patroni_hangs_after_it_is_deposed(clients, primary, *others):
    patroni = primary.running("patroni")[0]
    primary.cut_off_from(*others)
    await_successor(*others)
    patroni.suspend()
    primary.reconnect()
    # It was once given the two minutes that a first start may need.
    wait_for("that Patroni to be ended", lambda: not patroni.is_running(), seconds=90)


def patroni_freezes_while_it_leads(_, primary, *others):
    primary.running("patroni")[0].suspend()
    await_successor(*others)


def patroni_hangs_while_it_leads_but_still_answers(_, primary, *others):
    primary.hang_main_thread("patroni")
    await_successor(*others)


def the_primary_takes_no_new_connections(_, primary, *others):
    primary.running("postgres")[0].suspend()
    machines = [primary, *others]
    wait_for("a new connection", lambda: any(accepts_writes(it.member) for it in machines))


def postgres_of_the_primary_is_killed_and_never_reaped(clients, *machines):
    with nobody_reaps():
        kill(*machines)
        start(*machines)
        primary = settle(machines)[0]
        clients.progress()
        primary.kill_only("postgres")
        clients.progress()


def both_standbys_are_copies_still_being_made(clients, _, *standbys):
    fetches = [standby.stall_a_fresh_copy() for standby in standbys]
    time.sleep(1)
    before = len(clients.acknowledged)
    # Long enough for Patroni to find no standby, and for a copy to report its progress twice.
    time.sleep(30)
    alone = len(clients.acknowledged) - before
    assert alone == 0, f"{alone} commits were acknowledged with no standby"
    for fetch in fetches:
        fetch.resume()


def standby_is_frozen_and_returns(clients, _, standby, __):
    standby.freeze()
    clients.progress()
    standby.thaw()


def primary_is_back_at_once_with_an_empty_disk(_, primary, *__):
    primary.kill()
    primary.empty_disk()
    primary.start()


def primary_is_back_at_once_with_an_old_disk(clients, primary, *_):
    primary.photograph_disk()
    clients.progress()
    primary.kill()
    primary.put_back_old_disk()
    primary.start()


def the_only_synchronous_standby_gets_an_old_disk_as_the_primary_dies(clients, primary, standby, lagging):
    standby.photograph_disk()
    lagging.freeze()
    clients.progress()
    kill(primary, standby)
    standby.put_back_old_disk()
    standby.start()
    lagging.thaw()
    # Long enough for the leader key to lapse, and for either of the two to be tempted.
    time.sleep(35)
    primary.start()


def all_lose_power_and_only_one_disk_is_current(clients, primary, intact, emptied):
    primary.photograph_disk()
    clients.progress()
    kill(primary, intact, emptied)
    primary.put_back_old_disk()
    emptied.empty_disk()
    start(primary, emptied)
    time.sleep(25)
    intact.start()


def all_lose_power_after_a_failover(clients, former, *others):
    former.kill()
    clients.progress()
    kill(*others)
    start(former, *others)


def a_cold_start_is_abandoned_by_a_leader_with_a_fast_clock(clients, fast, *others):
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    # The primary goes last, so its log is the longest.
    kill(*others)
    time.sleep(1)
    fast.kill()
    start(*others)
    fast.start(LD_PRELOAD=str(library), FAKETIME="+1h")
    state = lambda: (web.ask(fast.member.status, "/") or {}).get("state")
    leads = lambda: state() in ("leading a cold start", "serving")
    wait_for("a cold start", lambda: leads() or any(accepts_writes(it.member) for it in others))
    kill(fast, *others)

    fast.photograph_disk()
    fast.empty_disk()
    start(fast, *others)
    clients.progress()
    settle([fast, *others])

    kill(fast, *others)
    fast.put_back_old_disk()
    start(fast, *others)


def the_disk_of_the_primary_fills(clients, primary, *_):
    primary.fill_disk()
    wait_for("the primary to step down", lambda: not web.ask(primary.member.patroni, "/primary"))
    clients.progress()
    primary.free_disk()


def every_disk_fills(_, *machines):
    for machine in machines:
        machine.fill_disk()
    time.sleep(20)
    for machine in machines:
        machine.free_disk()


def a_client_with_no_certificate_calls_etcd(_, primary, *others):
    def showing(password):
        directory = primary.disk / password
        directory.mkdir(exist_ok=True)
        certificate.install(directory, password, [it.member.host for it in (primary, *others)])
        return credulous(certificate.context(directory))

    def credulous(tls):
        tls.check_hostname, tls.verify_mode = False, ssl.CERT_NONE
        return tls

    strangers = [None, credulous(ssl.create_default_context()), showing("a guess")]
    for address in (primary.member.etcd, primary.member.etcd_peer):
        assert web.ask(address, "/version", tls=showing(PASSWORD)), "a member was refused"
        for tls in strangers:
            assert not web.ask(address, "/version", tls=tls), f"{address} answered a client with no certificate"


def a_stranger_listens_on_the_ports_of_a_dead_primary(_, primary, *others):
    heard = []

    def overhear(caller):
        with caller, contextlib.suppress(OSError):
            request = caller.recv(4096)
            if request.endswith(b"\x04\xd2\x16\x2f"):
                caller.sendall(b"N")  # No TLS here.
                request = caller.recv(4096)
            if b"user\0replicator" in request or b"user\0postgres" in request:
                caller.sendall(b"R\0\0\0\x08\0\0\0\x03")  # The password, in the clear.
                request = caller.recv(4096)
            heard.append(request)

    def listen(listener):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=overhear, args=[listener.accept()[0]], daemon=True).start()

    primary.kill()
    listeners = [socket.create_server((primary.member.host, primary.member.port + it)) for it in (0, 1)]
    for listener in listeners:
        threading.Thread(target=listen, args=[listener], daemon=True).start()
    await_successor(*others)
    for listener in listeners:
        listener.shutdown(socket.SHUT_RDWR)
        listener.close()
    primary.start()
    assert any(it.startswith(b"GET /patroni") for it in heard), "no member called"
    for form in (PASSWORD.encode(), base64.b64encode(f"postgres:{PASSWORD}".encode())):
        assert not any(form in it for it in heard), "the administrator's password was overheard"


def strangers_hold_silent_connections(clients, *machines):
    # Long enough for a member to give up on a Patroni that does not answer.
    end = time.monotonic() + 60

    def hold(host, port):
        while time.monotonic() < end:
            with contextlib.suppress(OSError), socket.create_connection((host, port), 15) as caller:
                caller.recv(1)
            time.sleep(0.2)

    patronis = [machine.running("patroni")[0] for machine in machines]
    strangers = [threading.Thread(target=hold, args=[it.member.host, it.member.port + offset])
                 for it in machines for offset in (1, 4) for _ in range(30)]
    for stranger in strangers:
        stranger.start()
    for stranger in strangers:
        stranger.join()
    assert all(it.is_running() for it in patronis), "a member gave up on a healthy Patroni"


ALL = [
    primary_is_killed,
    the_role_of_an_earlier_version_gets_its_grant,
    primary_is_frozen_and_returns,
    primary_is_cut_off_and_returns,
    parts_of_the_primary_are_killed,
    patroni_hangs_after_it_is_deposed,
    patroni_freezes_while_it_leads,
    patroni_hangs_while_it_leads_but_still_answers,
    the_primary_takes_no_new_connections,
    postgres_of_the_primary_is_killed_and_never_reaped,
    both_standbys_are_copies_still_being_made,
    standby_is_frozen_and_returns,
    primary_is_back_at_once_with_an_empty_disk,
    primary_is_back_at_once_with_an_old_disk,
    the_only_synchronous_standby_gets_an_old_disk_as_the_primary_dies,
    all_lose_power_and_only_one_disk_is_current,
    all_lose_power_after_a_failover,
    a_cold_start_is_abandoned_by_a_leader_with_a_fast_clock,
    the_disk_of_the_primary_fills,
    every_disk_fills,
    a_client_with_no_certificate_calls_etcd,
    a_stranger_listens_on_the_ports_of_a_dead_primary,
    strangers_hold_silent_connections,
]
