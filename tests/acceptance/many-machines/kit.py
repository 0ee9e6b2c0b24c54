"""The programs, builds and secrets of one run."""

import json
import os
import secrets
import shutil
import subprocess
import tempfile
from argparse import Namespace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


class Kit:
    def __init__(self, folder):
        self.folder, self.tls, self.bugs = folder, folder / "tls", folder / "bugs"
        self.program, self.audit = folder / "reprise", folder / "farm-audit"
        self.trials, self.secret = folder / "trials", folder / "secret"
        self.clean, self.flood, self.executables = folder / "clean", folder / "flood", folder / "executables"
        self.authority = self.tls / "authority.crt"

    def reprise(self, *words, **options):
        """What a command answers, whether or not it finds a failure."""
        command = [self.program, *map(str, words), "--json"]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, **options)
        answer = json.loads(done.stdout.splitlines()[-1])
        # The exit status does not tell: a run that cannot be judged gives 2 as well.
        if "error" in answer:
            raise RuntimeError(f"`reprise {words[0]}` failed: {answer['error']}")
        return answer

    def serve(self, database: str, port: int | str) -> list:
        """The command of a coordinator."""
        return [self.program, "farm", "serve", "--database", database, f"--listen=0.0.0.0:{port}",
                "--tls-certificate", self.tls / "tls.crt", "--tls-key", self.tls / "tls.key",
                "--encrypted-network"]  # The test's database has no TLS, and nothing worth overhearing.

    def failing(self, args: Namespace) -> dict[Path, int]:
        """The flood's builds, and how many seeds a whole hunt of each has. Executables' seeds cost more."""
        return {self.flood: args.flood_seeds, self.executables: args.flood_seeds // 20}

    def database(self, address):
        return f"postgres://farm:{self.secret.read_text()}@{address}/postgres"


def pack(args):
    """Build this checkout into a kit"""
    kit = args.kit
    for folder in [kit.tls, kit.bugs]:
        folder.mkdir(parents=True, exist_ok=True)
    subprocess.run("cargo build --quiet --release --bin reprise --bin farm-audit".split(), cwd=ROOT, check=True)
    for program in [kit.program, kit.audit]:
        subprocess.run(["objcopy", "--strip-debug", ROOT / "target/release" / program.name, program], check=True)
    shutil.copytree(Path(__file__).parent, kit.folder / "scripts", dirs_exist_ok=True)
    shutil.copytree(args.trials, kit.trials, dirs_exist_ok=True)
    flood = {kit.bugs / bug: [f"--patch=zoo/{bug}.patch"] for bug in args.bugs}
    builds = {kit.clean: ["--optimised"], kit.flood: sum(flood.values(), []), kit.executables: ["--system", args.system]}
    for path, options in (builds | flood).items():
        with tempfile.TemporaryDirectory() as state:
            built = kit.reprise("build", *options, "--state", state, cwd=ROOT)
            path.unlink(missing_ok=True)
            shutil.copy(built["path"], path)
        print(built["build_id"][:12], path.name, flush=True)
    # It is both the database's password and the workers' token.
    kit.secret.write_text(secrets.token_hex(16))
    certify = "openssl req -x509 -days 7 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    hosts = ",".join(f"DNS:{host}" for host in args.hosts)
    for words in [
        "-keyout authority.key -out authority.crt -subj /CN=authority",
        "-keyout tls.key -out tls.crt -subj /CN=farm -CA authority.crt -CAkey authority.key"
        f" -addext basicConstraints=CA:FALSE -addext subjectAltName={hosts}",
    ]:
        subprocess.run(f"{certify} {words}".split(), cwd=kit.tls, check=True, capture_output=True)
    os.remove(kit.tls / "authority.key")


def urls(addresses):
    return ",".join(f"https://{address}" for address in addresses)


def taps(args):
    """The tap's address for each coordinator."""
    host, port = args.tap.split(":")
    return [f"{host}:{int(port) + number}" for number in range(len(args.coordinators))]


def small_farm(args: Namespace, size: int, core: int) -> str:
    """The address of the farm of this size to which a core belongs. Their ports follow the tap's."""
    host, port = args.tap.split(":")
    return f"{host}:{int(port) + 100 * (1 + args.sizes.index(size)) + core // size}"
