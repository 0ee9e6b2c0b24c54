"""What is done to a loaded cluster. Each story leaves all three members started."""

import time

from cluster import settle, wait_for
from supervisor import web


def kill(*machines):
    for machine in machines:
        machine.freeze()
    for machine in machines:
        machine.kill()


def start(*machines):
    for machine in machines:
        machine.start()


def primary_is_killed(clients, primary, *_):
    primary.kill()
    clients.progress()
    primary.start()


def primary_is_frozen_and_returns(clients, primary, *_):
    primary.freeze()
    clients.progress()
    primary.thaw()


def primary_is_cut_off_and_returns(clients, primary, *others):
    primary.cut_off_from(*others)
    # Commits alone would not do: a wrongly configured primary goes on acknowledging them.
    wait_for("a successor", lambda: any(web.ask(it.member.patroni, "/primary") for it in others))
    clients.progress()
    primary.reconnect()


def parts_of_the_primary_are_killed(clients, *machines):
    for program in ("postgres", "patroni", "etcd"):
        settle(machines)[0].kill_only(program)
        clients.progress()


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


ALL = [
    primary_is_killed,
    primary_is_frozen_and_returns,
    primary_is_cut_off_and_returns,
    parts_of_the_primary_are_killed,
    standby_is_frozen_and_returns,
    primary_is_back_at_once_with_an_empty_disk,
    primary_is_back_at_once_with_an_old_disk,
    the_only_synchronous_standby_gets_an_old_disk_as_the_primary_dies,
    all_lose_power_and_only_one_disk_is_current,
    all_lose_power_after_a_failover,
    the_disk_of_the_primary_fills,
    every_disk_fills,
]
