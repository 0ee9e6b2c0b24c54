"""Publishes to a quorum queue and, more often, takes from it."""

import itertools
import random
import sys
import time

import pika
from pika.adapters.blocking_connection import BlockingChannel


def put(channel: BlockingChannel) -> None:
    item = f"{random.getrandbits(64):016x}"
    print(f"history: 1 enqueue items {item}", flush=True)
    channel.basic_publish("", "items", item, mandatory=True)
    print("history: 1 ok", flush=True)


def take(channel: BlockingChannel) -> None:
    print("history: 1 dequeue items", flush=True)
    try:
        delivery, _, item = channel.basic_get("items")
    except Exception:
        # An item that is not acknowledged is delivered again.
        print("history: 1 fail", flush=True)
        raise
    print("history: 1 ok", item.decode() if delivery else "", flush=True)
    if delivery:
        channel.basic_ack(delivery.delivery_tag)


for address in itertools.cycle(sys.argv[1:]):
    try:
        with pika.BlockingConnection(pika.ConnectionParameters(address, heartbeat=2, socket_timeout=2, stack_timeout=3)) as connection:
            channel = connection.channel()
            channel.queue_declare("items", durable=True, arguments={"x-queue-type": "quorum"})
            channel.confirm_delivery()
            while True:
                random.choice([put, put, take, take, take])(channel)
                time.sleep(0.2)
    except Exception as error:
        print(f"error: {error!r:.200}", flush=True)
        time.sleep(0.2)
