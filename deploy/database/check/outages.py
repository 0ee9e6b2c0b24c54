"""How long commits stop for when a member fails, and that they do stop when two have."""

import time
from collections.abc import Callable

import scenarios
from clients import Clients
from cluster import Machine


def within(seconds: float, scenario: Callable[..., None], clients: Clients, *machines: Machine) -> None:
    scenario(clients, *machines)
    assert clients.longest_pause() <= seconds, f"commits stopped for {clients.longest_pause():.1f} s"


def a_killed_primary_is_replaced_in_80_s(clients: Clients, *machines: Machine) -> None:
    within(80, scenarios.primary_is_killed, clients, *machines)


def a_frozen_primary_is_replaced_in_80_s(clients: Clients, *machines: Machine) -> None:
    within(80, scenarios.primary_is_frozen_and_returns, clients, *machines)


def a_primary_that_is_cut_off_is_replaced_in_80_s(clients: Clients, *machines: Machine) -> None:
    within(80, scenarios.primary_is_cut_off_and_returns, clients, *machines)


def a_silent_standby_holds_commits_for_about_9_s(clients: Clients, *machines: Machine) -> None:
    # Half as much again, as the store's tests allow for "about".
    within(13.5, scenarios.standby_is_frozen_and_returns, clients, *machines)


def serves_nothing(clients: Clients, *down: Machine) -> None:
    scenarios.kill(*down)
    time.sleep(1)
    before = len(clients.acknowledged)
    time.sleep(60)
    assert len(clients.acknowledged) == before, "one member acknowledged commits alone"
    scenarios.start(*down)


def the_primary_alone_serves_nothing(clients: Clients, _: Machine, *standbys: Machine) -> None:
    serves_nothing(clients, *standbys)


def a_standby_alone_serves_nothing(clients: Clients, primary: Machine, standby: Machine, _: Machine) -> None:
    serves_nothing(clients, primary, standby)


ALL = [
    a_killed_primary_is_replaced_in_80_s,
    a_frozen_primary_is_replaced_in_80_s,
    a_primary_that_is_cut_off_is_replaced_in_80_s,
    a_silent_standby_holds_commits_for_about_9_s,
    the_primary_alone_serves_nothing,
    a_standby_alone_serves_nothing,
]
