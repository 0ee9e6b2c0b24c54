"""Keeps each key in a znode. A read follows a write to another znode, since `sync` alone does not make it fresh."""

import logging

import workload
from kazoo.client import KazooClient

logging.disable()


class Connection:
    def __init__(self, address: str) -> None:
        self.client = KazooClient(f"{address}:2181", timeout=4)
        self.client.start(timeout=2)
        self.has_keys = False

    def set(self, key: str, value: str) -> None:
        if not self.has_keys:
            for it in [*workload.KEYS, "barrier"]:
                self.client.ensure_path_async(f"/{it}").get(timeout=2)
            self.has_keys = True
        self.client.set_async(f"/{key}", value.encode()).get(timeout=2)

    def read(self, key: str) -> str | None:
        self.set("barrier", "")
        return self.client.get_async(f"/{key}").get(timeout=2)[0].decode()

    write = set

    def close(self) -> None:
        self.client.stop()
        self.client.close()


workload.run(Connection)
