// Pays through ioredis with its default options, until the file `stop` exists.
// Takes a port. Prints how many calls of each kind it made, by the key that they add 1 to.

const assert = require("node:assert");
const { randomUUID } = require("node:crypto");
const { existsSync, writeFileSync } = require("node:fs");
const { setTimeout } = require("node:timers/promises");
const Redis = require("ioredis");

const CALLERS = 8;
const totals = [];
const counts = {};

async function transfer(store, payment) {
  assert.equal(await store.call("TRANSFER", "bank", "node:transfer", 1, "ID", payment), 1);
}

async function transaction(store, payment) {
  const multi = store.multi().call("ID", payment).decrby("bank", 1);
  const replies = await multi.incrby("node:transaction", 1).get("node:transaction").exec();
  const [, , [, total], [, read]] = replies;
  assert.strictEqual(Number(read), total);
  totals.push(total);
}

async function bare(store) {
  if ((await store.incrby("node:bare", 1)) > counts["node:bare"]) writeFileSync("node.doubled", "");
}

async function keepPaying(store, pay) {
  const key = `node:${pay.name}`;
  let payment;
  let isSettled = true;
  while (!(isSettled && existsSync("stop"))) {
    if (isSettled || pay === bare) {
      counts[key] = (counts[key] ?? 0) + 1;
      payment = randomUUID();
    }
    isSettled = false;
    try {
      await pay(store, payment);
      isSettled = true;
    } catch (error) {
      const isBroken = ["AbortError", "MaxRetriesPerRequestError"].includes(error.name);
      if (!isBroken && !/^(UNKNOWN|UNAVAILABLE)/.test(error.message)) throw error;
      // A call that had no effect would hide one that had two.
      if (pay === bare && error.message.startsWith("UNAVAILABLE")) counts[key] -= 1;
      await setTimeout(100);
    }
  }
}

// A connection has one batch under way, so each kind needs its own for a fault to meet them all.
async function share(pay) {
  const store = new Redis(Number(process.argv[2]), "127.0.0.1");
  store.on("error", () => {});
  await Promise.all(Array.from({ length: CALLERS }, () => keepPaying(store, pay)));
  store.disconnect();
}

Promise.all([transfer, transaction, bare].map(share)).then(() => {
  totals.sort((a, b) => a - b);
  assert(totals.every((total, at) => total === at + 1), "a retry did not get the first reply");
  console.log(JSON.stringify(counts));
});
