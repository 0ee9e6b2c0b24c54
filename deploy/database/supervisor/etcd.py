"""etcd, whose data is never used for a second start."""

import json
import shutil
from base64 import b64decode, b64encode
from typing import NamedTuple

from . import certificate, child, web
from .settings import Member

KEYS = "/service/farm/"


class Leadership(NamedTuple):
    """One unbroken holding of the leader key."""

    leader: Member
    cluster: str
    since: str


def encode(text):
    return b64encode(text.encode()).decode()


def first_answer(settings, members, path, body):
    tls = certificate.context(settings.directory)
    for member in members:
        if (answer := web.ask(member.etcd, f"/v3/{path}", body, tls)) is not None:
            return answer
    return None


def leadership(settings):
    """Who holds the leader key. The read is linearizable, so a minority cannot answer."""
    read = {"key": encode(KEYS + "leader")}
    answer = first_answer(settings, [settings.me, *settings.others], "kv/range", read) or {}
    for key in answer.get("kvs", []):
        for member in settings.members:
            if member.name == b64decode(key["value"]).decode():
                return Leadership(member, answer["header"]["cluster_id"], key["create_revision"])
    return None


def configure_patroni(settings, rules):
    write = {"key": encode(KEYS + "config"), "value": encode(json.dumps(rules))}
    return first_answer(settings, [settings.me], "kv/put", write) is not None


def bootstrap(settings, token):
    """Starts as a member of a new cluster, which only holders of the same token can join."""
    peers = {member.name: f"https://{member.etcd_peer}" for member in settings.members}
    return start(settings, peers, "new", token)


def join(settings, through):
    """Replaces this member's former self by a learner, which has no vote. None if refused."""
    own_url = f"https://{settings.me.etcd_peer}"
    listed = first_answer(settings, [through], "cluster/member/list", {}) or {}
    for former in listed.get("members", []):
        if own_url in former["peerURLs"]:
            first_answer(settings, [through], "cluster/member/remove", {"ID": former["ID"]})
    learner = {"peerURLs": [own_url], "isLearner": True}
    added = first_answer(settings, [through], "cluster/member/add", learner)
    if added is None:
        return None
    names = {f"https://{member.etcd_peer}": member.name for member in settings.members}
    peers = {names[url]: url for member in added["members"] for url in member["peerURLs"]}
    return start(settings, peers, "existing", "unused"), added["member"]["ID"]


def promote(settings, learner):
    """Gives the learner its vote. etcd refuses until it has caught up."""
    first_answer(settings, settings.others, "cluster/member/promote", {"ID": learner})
    listed = first_answer(settings, settings.others, "cluster/member/list", {}) or {}
    return any(m["ID"] == learner and not m.get("isLearner") for m in listed.get("members", []))


def forget(settings):
    if (settings.directory / "etcd").exists():
        shutil.rmtree(settings.directory / "etcd")


def start(settings, peers, state, token):
    forget(settings)
    me = settings.me
    flags = {
        "name": me.name,
        "data-dir": settings.directory / "etcd",
        "listen-client-urls": f"https://{settings.listening(me.etcd)}",
        "advertise-client-urls": f"https://{me.etcd}",
        "listen-peer-urls": f"https://{settings.listening(me.etcd_peer)}",
        "initial-advertise-peer-urls": f"https://{me.etcd_peer}",
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
        "initial-cluster-state": state,
        "initial-cluster-token": token,
        "pre-vote": "true",
        "heartbeat-interval": 200,
        "election-timeout": 2000,
        "auto-compaction-retention": "10m",
        "logger": "zap",
        "log-level": "error",
        # The certificate is the proof. A peer's address need not be the one that its name has.
        "experimental-peer-skip-client-san-verification": "true",
    }
    public, private = certificate.files(settings.directory)
    tls = {"client-cert-auth": "true", "cert-file": public, "key-file": private,
           "trusted-ca-file": public}
    flags |= tls | {f"peer-{flag}": value for flag, value in tls.items()}
    return child.start(["etcd", *(f"--{flag}={value}" for flag, value in flags.items())])
