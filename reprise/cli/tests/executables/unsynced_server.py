"""A store with an HTTP API, which keeps each key in a file."""

import os
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

IS_SYNCED = False


class Handler(BaseHTTPRequestHandler):
    timeout = 1

    def do_GET(self) -> None:
        file = Path(Path(self.path).name)
        self.answer(*((200, file.read_bytes()) if file.exists() else (404, b"")))

    def do_PUT(self) -> None:
        length = int(self.headers["Content-Length"])
        value = self.rfile.read(length)
        if len(value) < length:
            return
        with Path("new").open("wb", buffering=0) as file:
            file.write(value)
            os.fsync(file.fileno())
        Path("new").rename(Path(self.path).name)
        if IS_SYNCED:
            os.fsync(FOLDER)
        self.answer(200, b"")

    def answer(self, status: int, body: bytes) -> None:
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


FOLDER = os.open(".", os.O_RDONLY)
if IS_SYNCED:
    os.fsync(FOLDER)
HTTPServer(("0.0.0.0", int(sys.argv[1])), Handler).serve_forever()
