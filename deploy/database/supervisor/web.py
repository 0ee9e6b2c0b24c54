"""JSON over HTTP between members, where any failure just means "no answer"."""

import http.client
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

TIMEOUT_SECONDS = 3


def fetch(address, path, body=None, tls=None):
    """The bytes of an answer with status 200."""
    if tls is None:
        connection = http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)
    else:
        connection = http.client.HTTPSConnection(address, timeout=TIMEOUT_SECONDS, context=tls)
    try:
        if body is None:
            connection.request("GET", path)
        else:
            connection.request("POST", path, json.dumps(body))
        reply = connection.getresponse()
        return reply.read() if reply.status == 200 else None
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def ask(address, path, body=None, tls=None):
    try:
        return json.loads(fetch(address, path, body, tls) or "null")
    except ValueError:
        return None


def publish(address, current):
    """Answers every GET with `current()`, from a thread."""

    class Handler(BaseHTTPRequestHandler):
        timeout = TIMEOUT_SECONDS

        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(current()).encode() + b"\n")

        def log_message(self, *_):
            pass

    host, _, port = address.rpartition(":")
    server = ThreadingHTTPServer((host, int(port)), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
