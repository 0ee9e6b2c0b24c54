"""The command line, and the three members that it names."""

import argparse
import os
import shutil
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class Member:
    """A member listens on five ports in a row, of which PostgreSQL's is the first."""

    name: str
    host: str
    port: int

    @property
    def postgres(self):
        return f"{self.host}:{self.port}"

    @property
    def patroni(self):
        return f"{self.host}:{self.port + 1}"

    @property
    def etcd(self):
        return f"{self.host}:{self.port + 2}"

    @property
    def etcd_peer(self):
        return f"{self.host}:{self.port + 3}"

    @property
    def status(self):
        return f"{self.host}:{self.port + 4}"


@dataclass(frozen=True)
class Settings:
    me: Member
    members: list
    listen: str
    directory: Path
    programs: Path
    reserve_bytes: int
    farm_password: str
    admin_password: str

    @property
    def others(self):
        return [member for member in self.members if member != self.me]

    @property
    def data(self):
        return self.directory / "postgres"

    def listening(self, address):
        return f"{self.listen}:{address.rpartition(':')[2]}"


def members(text):
    try:
        pairs = [entry.split("=") for entry in text.split(",")]
        found = [Member(name, at.split(":")[0], int(at.split(":")[1])) for name, at in pairs]
    except (ValueError, IndexError):
        raise argparse.ArgumentTypeError("write each member as NAME=HOST:PORT") from None
    if len(found) != 3 or len({member.name for member in found}) != 3:
        raise argparse.ArgumentTypeError("name three different members")
    return sorted(found, key=lambda member: member.name)


def parse():
    parser = argparse.ArgumentParser(
        description="Runs one of the three members of the farm's database.",
        epilog="FARM_PASSWORD (of the role and database `farm`) and FARM_ADMIN_PASSWORD (of "
        "`postgres`, `replicator` and etcd) must be set, and be the same on all three.",
    )
    option = parser.add_argument
    option("--name", required=True, help="which of the members this is")
    option("--members", required=True, type=members, metavar="NAME=HOST:PORT,...",
           help="all three; each uses PORT for PostgreSQL, and the next four ports too")
    option("--dir", required=True, type=Path, help="needs room for two copies of the database")
    option("--listen", default="127.0.0.1", help="the IP address to bind (%(default)s)")
    option("--programs", type=Path, default="/usr/lib/postgresql/15/bin",
           help="where PostgreSQL is installed (%(default)s)")
    option("--reserve-mib", type=int, default=128,
           help="leave when the disk has less than this free (%(default)s)")
    given = parser.parse_args()

    me = next((member for member in given.members if member.name == given.name), None)
    passwords = [os.environ.get(name) for name in ("FARM_PASSWORD", "FARM_ADMIN_PASSWORD")]
    if me is None:
        parser.error(f"{given.name} is not among --members")
    if not all(passwords):
        parser.error("set FARM_PASSWORD and FARM_ADMIN_PASSWORD")
    if os.geteuid() == 0:
        parser.error("PostgreSQL does not run as root; start this as `postgres`")
    for program in ("etcd", "patroni", "setpriv", str(given.programs / "postgres")):
        if not shutil.which(program):
            parser.error(f"cannot find {program}")
    return Settings(me, given.members, given.listen, given.dir.resolve(), given.programs,
                    given.reserve_mib << 20, *passwords)
