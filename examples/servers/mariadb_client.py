"""Reads and writes InnoDB rows."""

import pymysql
import workload


class Connection:
    def __init__(self, address: str) -> None:
        connection = pymysql.connect(
            host=address, autocommit=True, connect_timeout=2, read_timeout=2, write_timeout=2
        )
        self.cursor, self.close = connection.cursor(), connection.close
        self.cursor.execute("create database if not exists test")
        self.cursor.execute("create table if not exists test.kv (k varchar(8) primary key, v text)")

    def read(self, key: str) -> str | None:
        self.cursor.execute("select max(v) from test.kv where k = %s", [key])
        return self.cursor.fetchone()[0]

    def write(self, key: str, value: str) -> None:
        self.cursor.execute("replace into test.kv values (%s, %s)", [key, value])


workload.run(Connection)
