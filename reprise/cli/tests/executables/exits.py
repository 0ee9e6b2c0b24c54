"""Raises an exception once, in the way that its argument picks. Only the first way catches it."""

import os
import sys
import threading
import time
import traceback


def fail():
    raise KeyError(7)


def alone():
    fail()


def in_a_thread():
    threading.Thread(target=fail).start()


def while_a_thread_goes_on():
    threading.Thread(target=time.sleep, args=[9999]).start()
    fail()


def in_a_fork():
    if os.fork() == 0:
        fail()


def in_a_worker():
    import multiprocessing

    multiprocessing.get_context("fork").Process(target=fail).start()


def in_a_task():
    import asyncio

    async def task():
        fail()

    async def main():
        asyncio.create_task(task())
        await asyncio.sleep(1)

    asyncio.run(main())


def through_a_hook():
    sys.excepthook = traceback.print_exception
    fail()


WAYS = [time.time, alone, in_a_thread, while_a_thread_goes_on, in_a_fork, in_a_worker, in_a_task, through_a_hook]

if not os.path.exists("started"):
    os.mkdir("started")
    try:
        fail()
    except KeyError:
        traceback.print_exc()
    WAYS[int(sys.argv[1])]()
time.sleep(9999)
