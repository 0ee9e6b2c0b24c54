"""JSON over HTTP between members, where any failure just means "no answer"."""

import http.client
import json

TIMEOUT_SECONDS = 3


def request(address, path, body=None, tls=None):
    """The answer's status and bytes."""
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
        return reply.status, reply.read()
    except (OSError, http.client.HTTPException):
        return None
    finally:
        connection.close()


def fetch(address, path, body=None, tls=None):
    """The bytes of an answer with status 200."""
    status, answer = request(address, path, body, tls) or (None, None)
    return answer if status == 200 else None


def ask(address, path, body=None, tls=None):
    try:
        return json.loads(fetch(address, path, body, tls) or "null")
    except ValueError:
        return None
