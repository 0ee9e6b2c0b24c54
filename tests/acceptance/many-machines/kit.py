"""The programs, builds and secrets of one run."""

import json
import os
import secrets
import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parents[3]


class Kit:
    def __init__(self, folder):
        self.folder, self.tls, self.bugs = folder, folder / "tls", folder / "bugs"
        self.program, self.audit = folder / "reprise", folder / "farm-audit"
        self.xtask, self.trials, self.secret = folder / "xtask", folder / "trials", folder / "secret"
        self.clean, self.flood, self.executables = folder / "clean", folder / "flood", folder / "executables"
        self.failing = [self.flood, self.executables]
        self.authority = self.tls / "authority.crt"

    def reprise(self, *words, **options):
        """What a command answers, whether or not it finds a failure."""
        command = [self.program, *map(str, words), "--json"]
        done = subprocess.run(command, stdout=subprocess.PIPE, text=True, **options)
        if done.returncode not in (0, 1):
            sys.exit(f"`reprise {words[0]}` failed: {done.stdout}")
        return json.loads(done.stdout.splitlines()[-1])

    def undisturbed(self, build):
        return self.folder / f"undisturbed-{build.name}.json"

    def database(self, address):
        return f"postgres://farm:{self.secret.read_text()}@{address}/postgres"


def pack(args):
    """Build this checkout into a kit"""
    kit = args.kit
    for folder in [kit.tls, kit.bugs]:
        folder.mkdir(parents=True, exist_ok=True)
    for packages in ["", "--package xtask"]:
        subprocess.run(f"cargo build --quiet --release {packages}".split(), cwd=ROOT, check=True)
    for program in [kit.program, kit.audit, kit.xtask]:
        subprocess.run(["objcopy", "--strip-debug", ROOT / "target/release" / program.name, program], check=True)
    shutil.copytree(args.trials, kit.trials, dirs_exist_ok=True)
    patches = {kit.bugs / bug: [f"--patch=zoo/{bug}.patch"] for bug in args.bugs}
    builds = {kit.clean: ["--optimised"], kit.flood: sum(patches.values(), []), kit.executables: ["--system", args.system]}
    for path, options in (builds | patches).items():
        built = kit.reprise("build", *options, cwd=ROOT)
        path.unlink(missing_ok=True)
        shutil.copy(ROOT / built["path"], path)
        print(built["build_id"][:12], path.name)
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
