"""A key-value service over HTTP, which the manual uses for its examples.

It has a bug on purpose: it acknowledges a write without syncing its log.
"""

import os
import sys
import zlib
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, HTTPServer


class Store:
    """Keeps the items in memory, and every write in a log."""

    def __init__(self) -> None:
        self.log = os.open("items.db", os.O_RDWR | os.O_CREAT | os.O_APPEND)
        self.items: dict[bytes, bytes] = {}
        for record in os.read(self.log, os.fstat(self.log).st_size).split(b"\n"):
            checksum, _, item = record.partition(b" ")
            if item and checksum == b"%d" % zlib.crc32(item):
                key, _, value = item.partition(b" ")
                self.items[key] = value
        # An earlier process may have died before its sync, and we are about to serve its writes.
        os.fsync(self.log)

    def put(self, key: bytes, value: bytes) -> None:
        item = key + b" " + value
        # The first newline ends a torn record, if the log has one.
        os.write(self.log, b"\n%d %s\n" % (zlib.crc32(item), item))
        self.items[key] = value


class Handler(BaseHTTPRequestHandler):
    timeout = 1

    def do_GET(self) -> None:
        value = STORE.items.get(self.path.encode())
        self.answer(HTTPStatus.NOT_FOUND if value is None else HTTPStatus.OK, value or b"")

    def do_PUT(self) -> None:
        length = int(self.headers.get("Content-Length", 0))
        value = self.rfile.read(length)
        if not value or len(value) < length or b"\n" in value:
            self.answer(HTTPStatus.BAD_REQUEST, b"")
            return
        STORE.put(self.path.encode(), value)
        self.answer(HTTPStatus.OK, b"")

    def answer(self, status: HTTPStatus, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


STORE = Store()
HTTPServer(("", int(sys.argv[1])), Handler).serve_forever()
