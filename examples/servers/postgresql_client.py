"""Reads and writes rows on the primary."""

import psycopg2
import workload


class Connection:
    def __init__(self, address: str) -> None:
        connection = psycopg2.connect(
            host=address, user="postgres", connect_timeout=2, sslmode="disable", gssencmode="disable",
            tcp_user_timeout=2000, keepalives_idle=1, keepalives_interval=1,
        )
        connection.autocommit = True
        self.cursor, self.close = connection.cursor(), connection.close
        self.cursor.execute("create table if not exists kv (k text primary key, v text)")

    def read(self, key: str) -> str | None:
        self.cursor.execute("select max(v) from kv where k = %s", [key])
        return self.cursor.fetchone()[0]

    def write(self, key: str, value: str) -> None:
        self.cursor.execute("insert into kv values (%s, %s) on conflict (k) do update set v = excluded.v", [key, value])


workload.run(Connection)
