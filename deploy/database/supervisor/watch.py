"""When to give up on a Patroni that is still running. It only decides, from what it is told."""

from typing import NamedTuple, Optional

# A standby that is behind and replays nothing has diverged, or needs log that is gone.
STUCK_SECONDS = 15
STARTING_SECONDS = 120
# Longer than the leader key lasts, so that Patroni has the first try.
HUNG_SECONDS = 30


class Observation(NamedTuple):
    """One look at this member."""

    # Patroni says that PostgreSQL is up.
    healthy: bool = False
    # Patroni's main loop goes round, and PostgreSQL answers a new connection, if only to refuse it.
    responsive: bool = False
    streaming: bool = False
    replayed: Optional[int] = None
    # Only if another member is the primary, and its PostgreSQL answers. Else the copy is not to blame.
    primary_log_end: Optional[int] = None

    def is_behind(self):
        if self.primary_log_end is None:
            return False
        # A copy that has diverged streams too, the same stretch over and over.
        return not self.streaming or (self.replayed or 0) < self.primary_log_end


class Watch:
    def __init__(self):
        self.has_started = False
        self.replayed = None
        self.stuck_since = self.hung_since = None

    def restart_reason(self, now, observation):
        """Why the database must be stopped and copied afresh, if it must."""
        # Only a first start may be slow. Patroni can hang after it has stopped a primary.
        self.has_started |= observation.healthy
        stuck = observation.is_behind() and observation.replayed == self.replayed
        hung = self.has_started and not observation.responsive
        self.replayed = observation.replayed
        # From the first bad look, so that time spent frozen before it does not count.
        self.stuck_since = (self.stuck_since or now) if stuck else None
        self.hung_since = (self.hung_since or now) if hung else None

        timeout = STUCK_SECONDS if self.has_started else STARTING_SECONDS
        if stuck and now - self.stuck_since > timeout:
            return "this copy cannot follow the primary"
        if hung and now - self.hung_since > HUNG_SECONDS:
            return "Patroni or PostgreSQL has hung"
        return None
