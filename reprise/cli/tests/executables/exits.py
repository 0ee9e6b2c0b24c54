"""Raises an exception once, in the way that its argument picks."""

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


def in_a_request(work=fail):
    import socket
    import socketserver

    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), lambda *_: work())
    client = socket.socket()
    client.connect(server.server_address)
    server.handle_request()


def in_a_request_whose_peer_has_gone():
    import socket

    in_a_request(lambda: socket.socketpair()[0].send(b"reply"))


def caught_at_the_top():
    raise InterruptedError("the lease is lost")


def log_from_a_thread():
    import atexit
    import logging.handlers
    import queue

    records = queue.Queue()
    logging.getLogger().addHandler(logging.handlers.QueueHandler(records))
    listener = logging.handlers.QueueListener(records, logging.StreamHandler())
    listener.start()
    atexit.register(listener.stop)
    return records


def caught_and_logged_at_exit():
    log_from_a_thread()
    caught_at_the_top()


def caught_and_logged_before_exit():
    records = log_from_a_thread()
    sys.exit = lambda status: records.join() or os._exit(status)
    caught_at_the_top()


def through_a_hook_and_a_logging_thread():
    import logging

    log_from_a_thread()
    sys.excepthook = lambda *error: logging.error("dying", exc_info=error)
    fail()


def in_a_framework(work=fail):
    sys.path.append("/site-packages")
    import framework

    framework.serve(work)


def refused_through_a_framework():
    in_a_framework(caught_at_the_top)


WAYS = [time.time, alone, in_a_thread, while_a_thread_goes_on, in_a_fork, in_a_worker, in_a_task, through_a_hook]
WAYS += [in_a_request, in_a_request_whose_peer_has_gone, caught_at_the_top]
WAYS += [caught_and_logged_at_exit, caught_and_logged_before_exit, through_a_hook_and_a_logging_thread]
WAYS += [in_a_framework, refused_through_a_framework]

if not os.path.exists("started"):
    os.mkdir("started")
    try:
        fail()
    except KeyError:
        traceback.print_exc()
    try:
        WAYS[int(sys.argv[1])]()
    except InterruptedError:
        import logging

        logging.exception("stopping")
        sys.exit(1)
time.sleep(9999)
