"""What a member decides about timings that a scenario cannot force. Run it with `python -m unittest`."""

import itertools
import unittest

from supervisor.watch import HUNG_SECONDS, STARTING_SECONDS, STUCK_SECONDS, Observation, Watch

LEADING = Observation(healthy=True, responsive=True)
CAUGHT_UP = LEADING._replace(streaming=True, replayed=500, primary_log_end=500)


def seconds_until_restart(*observations, then):
    """Until the first restart_reason, with a look each second. None if there is none in an hour."""
    watch = Watch()
    looks = itertools.islice(itertools.chain(observations, then), 3600)
    for now, observation in enumerate(looks, start=1000):
        if watch.restart_reason(now, observation):
            return now - 1000 - len(observations)
    return None


class WatchTest(unittest.TestCase):
    def test_a_primary_and_standbys_that_are_level_or_replaying_are_left_alone(self):
        self.assertIsNone(seconds_until_restart(then=itertools.repeat(LEADING)))
        self.assertIsNone(seconds_until_restart(then=itertools.repeat(CAUGHT_UP)))
        behind = (CAUGHT_UP._replace(replayed=at, primary_log_end=at + 9) for at in itertools.count(1))
        self.assertIsNone(seconds_until_restart(then=behind))

    def test_a_diverged_copy_is_given_up_although_it_streams_now_and_then(self):
        diverged = CAUGHT_UP._replace(primary_log_end=9000)
        flapping = itertools.cycle([diverged, diverged._replace(streaming=False)])
        self.assertEqual(seconds_until_restart(diverged, then=flapping), STUCK_SECONDS + 1)

    def test_a_standby_is_not_blamed_for_a_primary_that_does_not_answer(self):
        orphaned = CAUGHT_UP._replace(streaming=False, primary_log_end=None)
        self.assertIsNone(seconds_until_restart(CAUGHT_UP, then=itertools.repeat(orphaned)))

    def test_only_a_first_start_may_be_slow(self):
        silent = itertools.repeat(Observation(primary_log_end=500))
        self.assertEqual(seconds_until_restart(then=silent), STARTING_SECONDS + 1)
        self.assertEqual(seconds_until_restart(LEADING, then=silent), STUCK_SECONDS + 1)

    def test_a_primary_that_hangs_is_given_up_even_if_it_is_called_healthy(self):
        hung = itertools.repeat(LEADING._replace(responsive=False))
        self.assertEqual(seconds_until_restart(LEADING, then=hung), HUNG_SECONDS + 1)

    def test_a_long_recovery_is_not_a_hang(self):
        self.assertIsNone(seconds_until_restart(then=itertools.repeat(Observation())))
        self.assertIsNone(seconds_until_restart(LEADING, then=itertools.repeat(Observation(responsive=True))))

    def test_time_spent_frozen_does_not_count(self):
        watch = Watch()
        self.assertIsNone(watch.restart_reason(1000, CAUGHT_UP))
        self.assertIsNone(watch.restart_reason(2000, CAUGHT_UP._replace(responsive=False, streaming=False)))
