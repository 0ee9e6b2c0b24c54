# Services that wait for others

All services of a compose file started together, with a note that `depends_on` was not honoured and that a service which fails is started again. But a client's failure is a finding. So a workload that
relies on `service_healthy` and connects once, as it may under Docker, failed every run as `client_exit`.

| Option | Result |
|---|---|
| Give such a client `may_fail` | It would also hide the failures of its checks. |
| Refuse the file | Most compose files have `depends_on`. |
| **Honour it, through the general keys `after` and `ready_check`** | Chosen. They are conditions of readiness, so no fault strikes while a machine waits. |

A health check runs only until it first succeeds, and only if a service waits for it. Its interval and retries are ignored: `ready_within` is the limit.
