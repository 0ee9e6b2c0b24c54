"""Pays through redis-py with its default options, until the file `stop` exists.

Takes a port. Prints how many calls of each kind it made, by the key that they add 1 to.
"""

import json
import sys
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis

CALLERS = 8
store = redis.Redis("127.0.0.1", int(sys.argv[1]))


def transfer(payment: str) -> None:
    assert store.execute_command("TRANSFER", "bank", "python:transfer", 1, "ID", payment) == 1


def transaction(payment: str) -> None:
    pipeline = store.pipeline().execute_command("ID", payment).decrby("bank", 1)
    _, _, total, read = pipeline.incrby("python:transaction", 1).get("python:transaction").execute()
    assert int(read) == total
    totals.append(total)


def bare(payment: str) -> None:
    bare_calls.append(payment)
    if store.incrby("python:bare", 1) > len(bare_calls):
        Path("python.doubled").touch()


def keep_paying(pay: Callable[[str], None]) -> Counter[str]:
    calls, payment, is_settled = 0, "", True
    while not (is_settled and Path("stop").exists()):
        if is_settled or pay is bare:
            calls, payment = calls + 1, str(uuid.uuid4())
        is_settled = False
        try:
            pay(payment)
            is_settled = True
        except (redis.ConnectionError, redis.TimeoutError):
            time.sleep(0.1)
        except redis.ResponseError as error:
            assert str(error).startswith(("UNKNOWN", "UNAVAILABLE")), error
            # A call that had no effect would hide one that had two.
            calls -= pay is bare and str(error).startswith("UNAVAILABLE")
    return Counter({f"python:{pay.__name__}": calls})


totals: list[int] = []
bare_calls: list[str] = []
with ThreadPoolExecutor(3 * CALLERS) as pool:
    counts = sum(pool.map(keep_paying, [transfer, transaction, bare] * CALLERS), Counter())
assert sorted(totals) == list(range(1, len(totals) + 1)), "a retry did not get the first reply"
print(json.dumps(counts))
