"""Asking a farm's coordinators directly, and waiting for what they say."""

import http.client
import json
import os
import ssl
import subprocess
import time
from collections.abc import Callable
from typing import Any

from kit import Kit, urls


class Farm:
    def __init__(self, kit: Kit, database: str, addresses: list[str]) -> None:
        """Waits for the database, makes an admin's token in it, and lets the kit's workers in."""
        self.kit, self.addresses = kit, list(addresses)
        self.tls = ssl.create_default_context(cafile=kit.authority)
        create = [kit.program, "farm", "token", "create", "admin", "--role=admin", "--database", database, "--encrypted-network"]
        while (made := subprocess.run(create, capture_output=True, text=True)).returncode:
            time.sleep(1)
        self.token = made.stdout.strip()
        self.ask("/tokens", {"name": "workers", "role": "worker", "secret": kit.secret.read_text()})

    def ask_one(self, address: str, path: str, body: str | None = None) -> str:
        connection = http.client.HTTPSConnection(address, context=self.tls, timeout=6)
        try:
            connection.request("POST" if body else "GET", path, body, {"authorization": f"Bearer {self.token}"})
            answer = connection.getresponse()
            text = answer.read().decode()
        except http.client.HTTPException as error:
            raise OSError(error) from error
        finally:
            connection.close()
        if answer.status != 200:
            raise OSError(text)
        return text

    def ask(self, path: str, body: dict | None = None) -> Any:
        for _ in range(600):
            address, *others = self.addresses
            try:
                return json.loads(self.ask_one(address, "/v1" + path, None if body is None else json.dumps(body)))
            except OSError as error:
                self.addresses, last = [*others, address], error
                time.sleep(0.2)
        raise OSError(f"no coordinator answers {path}: {last}")

    def access(self, addresses: list[str]) -> dict[str, Any]:
        """The environment in which `reprise` reaches this farm."""
        return os.environ | {"REPRISE_FARM": urls(addresses), "REPRISE_TOKEN": self.token, "REPRISE_FARM_CA": self.kit.authority}

    def cores(self, suffix: str = "") -> int:
        """Of the living workers whose names end so."""
        return sum(it["cores"] for it in self.ask("/overview")["workers"] if it["alive"] and it["name"].endswith(suffix))

    def gather(self, cores: int, suffix: str = "") -> int:
        """Waits for so many cores, or for most of them and then a while. Gives how many came."""
        wait_for(lambda: self.cores(suffix) >= 0.7 * cores, 300)
        wait_for(lambda: self.cores(suffix) >= cores, 20)
        return self.cores(suffix)

    def progress(self) -> dict[str, list]:
        counts = "seeds_checked", "seeds_failed", "leases", "findings", "findings_shrunk", "finished"
        return {f"{it['id']}-{it['nonce']:08x}": [it["owner"], it["cpu"]["secs"], *map(it.get, counts)]
                for it in self.ask("/campaigns")}

    def metrics(self, address: str) -> dict[str, float]:
        lines = self.ask_one(address, "/metrics").splitlines()
        wanted = (it.rsplit(" ", 1) for it in lines if it.startswith("reprise_") and "user=" not in it)
        return {name.removeprefix("reprise_"): float(value) for name, value in wanted}


def wait_for(condition: Callable[[], bool], seconds: float) -> None:
    deadline = time.time() + seconds
    while not condition() and time.time() < deadline:
        time.sleep(0.5)
