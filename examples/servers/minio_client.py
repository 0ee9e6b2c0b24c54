"""Puts and gets objects. It signs its own requests, since the usual libraries repeat writes and start slowly."""

import base64
import email.utils
import hmac
import http.client

import workload

USER, PASSWORD = "minioadmin", b"minioadmin"


class Connection:
    def __init__(self, address: str) -> None:
        self.http = http.client.HTTPConnection(address, timeout=2)
        self.close = self.http.close
        self.ask("PUT", "/bucket", harmless="BucketAlreadyOwnedByYou")

    def ask(self, method: str, path: str, body: str | None = None, harmless: str | None = None) -> str | None:
        date = email.utils.formatdate(usegmt=True)
        signature = base64.b64encode(hmac.digest(PASSWORD, f"{method}\n\n\n{date}\n{path}".encode(), "sha1"))
        self.http.request(method, path, body, {"Date": date, "Authorization": f"AWS {USER}:{signature.decode()}"})
        reply = self.http.getresponse()
        text = reply.read().decode()
        if reply.status == 200:
            return text
        if f"<Code>{harmless}<" not in text:
            raise OSError(reply.status, text[38:])

    def read(self, key: str) -> str | None:
        return self.ask("GET", f"/bucket/{key}", harmless="NoSuchKey")

    def write(self, key: str, value: str) -> None:
        self.ask("PUT", f"/bucket/{key}", value)


workload.run(Connection)
