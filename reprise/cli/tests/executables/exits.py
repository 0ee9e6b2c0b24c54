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


WAYS = [time.time, alone, in_a_thread, while_a_thread_goes_on, in_a_fork, in_a_worker, in_a_task, through_a_hook]
WAYS += [in_a_request, in_a_request_whose_peer_has_gone, caught_at_the_top]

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
