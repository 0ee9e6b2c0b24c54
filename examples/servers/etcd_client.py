"""Uses etcd's JSON gateway."""

import base64
import http.client
import json

import workload


def encode(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class Connection:
    def __init__(self, address: str) -> None:
        self.http = http.client.HTTPConnection(address, 2379, timeout=2)
        self.close = self.http.close

    def post(self, method: str, **fields: str) -> dict:
        self.http.request("POST", f"/v3/kv/{method}", json.dumps(fields))
        reply = self.http.getresponse()
        body = json.load(reply)
        if reply.status != 200:
            raise OSError(body)
        return body

    def read(self, key: str) -> str | None:
        pairs = self.post("range", key=encode(key)).get("kvs")
        return pairs and base64.b64decode(pairs[0]["value"]).decode()

    def write(self, key: str, value: str) -> None:
        self.post("put", key=encode(key), value=encode(value))


workload.run(Connection)
