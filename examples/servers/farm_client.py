"""Uses the farm's tokens as registers. A write makes a token called KEY-VALUE, and a read finds the newest for its key."""

import http.client
import json
import os

import workload

with open(os.path.join(os.path.dirname(__file__), "token")) as file:
    HEADERS = {"Authorization": f"Bearer {file.read().strip()}", "Content-Type": "application/json"}


class Connection:
    def __init__(self, address: str) -> None:
        self.http = http.client.HTTPConnection(address, 7700, timeout=2)
        self.close = self.http.close

    def ask(self, method: str, body: str | None = None) -> list:
        self.http.request(method, "/v1/tokens", body, HEADERS)
        reply = self.http.getresponse()
        text = reply.read()
        if reply.status != 200:
            raise OSError(reply.status, text)
        return json.loads(text)

    def read(self, key: str) -> str | None:
        names = [it["name"] for it in sorted(self.ask("GET"), key=lambda it: -it["id"])]
        return next((it[3:] for it in names if it.startswith(key)), None)

    def write(self, key: str, value: str) -> None:
        self.ask("POST", json.dumps({"name": f"{key}-{value}", "role": "user", "secret": value * 2}))


workload.run(Connection)
