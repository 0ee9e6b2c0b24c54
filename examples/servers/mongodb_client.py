"""Forms the replica set, and then uses majority writes and linearizable reads."""

import sys
import time

import pymongo
import workload

ALREADY_INITIALISED = 23


def initiate(addresses: list[str]) -> None:
    members = [{"_id": number, "host": it} for number, it in enumerate(addresses)]
    settings = {"electionTimeoutMillis": 2000, "heartbeatIntervalMillis": 500}
    with pymongo.MongoClient(addresses[0], directConnection=True) as client:
        while True:
            try:
                return client.admin.command("replSetInitiate", {"_id": "rs", "members": members, "settings": settings})
            except pymongo.errors.PyMongoError as error:
                if getattr(error, "code", None) == ALREADY_INITIALISED:
                    return
                time.sleep(0.3)


class Connection:
    def __init__(self, addresses: str) -> None:
        client = pymongo.MongoClient(
            f"mongodb://{addresses}/?replicaSet=rs&w=majority&journal=true&readConcernLevel=linearizable"
            "&serverSelectionTimeoutMS=2000&socketTimeoutMS=2000&connectTimeoutMS=2000"
        )
        self.table, self.close = client.test.kv, client.close

    def read(self, key: str) -> str | None:
        return (self.table.find_one({"_id": key}) or {}).get("v")

    def write(self, key: str, value: str) -> None:
        self.table.replace_one({"_id": key}, {"v": value}, upsert=True)


initiate(sys.argv[1].split(","))
workload.run(Connection)
