"""A read-only HTTP server that callers with no password cannot tie up.

A caller costs no thread, and when there are too many the oldest goes. Callers that ask for the same
path at once share one answer, so whatever gives the answers sees little load.
"""

import asyncio
import contextlib
import http
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

# Two servers, and as many again being accepted, stay well within the usual 1,024 open files.
CONNECTIONS_MAX = 128
ACCEPTS_AT_ONCE = 32
REQUEST_BYTES_MAX = 8 << 10
SECONDS_MAX = 10


def start(address, paths, answer):
    """Serves GETs of `paths` from a thread. `answer(path)` gives a status and bytes, or None."""
    host, _, port = address.rpartition(":")
    listener = socket.create_server((host, int(port)))
    threading.Thread(target=asyncio.run, args=[Server(paths, answer).run(listener)], daemon=True).start()
    return listener.getsockname()


class Server:
    def __init__(self, paths, answer):
        self.paths = paths
        self.answer = answer
        self.threads = ThreadPoolExecutor(len(paths))
        self.under_way = {}
        # By age. The values mean nothing.
        self.callers = {}

    async def run(self, listener):
        server = await asyncio.start_server(self.serve, sock=listener, limit=REQUEST_BYTES_MAX,
                                            backlog=ACCEPTS_AT_ONCE)
        listener.listen(socket.SOMAXCONN)
        await server.serve_forever()

    async def serve(self, reader, writer):
        if len(self.callers) == CONNECTIONS_MAX:
            self.drop(next(iter(self.callers)))
        self.callers[writer] = None
        try:
            with contextlib.suppress(OSError, EOFError, ValueError, asyncio.LimitOverrunError):
                await asyncio.wait_for(self.reply(reader, writer), SECONDS_MAX)
        finally:
            self.drop(writer)

    def drop(self, writer):
        self.callers.pop(writer, None)
        writer.transport.abort()

    async def reply(self, reader, writer):
        method, path, _ = (await reader.readuntil(b"\r\n\r\n")).decode("latin-1").split(" ", 2)
        if method not in ("GET", "HEAD") or path not in self.paths:
            answer = 403, b"this port only tells how the member is\n"
        else:
            if path not in self.under_way or self.under_way[path].done():
                loop = asyncio.get_running_loop()
                self.under_way[path] = loop.run_in_executor(self.threads, self.answer, path)
            answer = await asyncio.shield(self.under_way[path])
        if answer:
            status, body = answer
            kind = "application/json" if body.startswith(b"{") else "text/plain"
            head = (f"HTTP/1.0 {status} {http.HTTPStatus(status).phrase}\r\n"
                    f"Content-Type: {kind}\r\nContent-Length: {len(body)}\r\n\r\n")
            writer.write(head.encode() + (b"" if method == "HEAD" else body))
            writer.close()
            await writer.wait_closed()
