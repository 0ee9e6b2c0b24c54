// The run, indexed for drawing, and the few helpers that all parts share.

const run = JSON.parse(document.getElementById("data").textContent);
const report = run.report;
const eventsByNumber = new Map(run.events.map((event) => [event.n, event]));

/** Microseconds from a span as Rust writes it, such as "1.5ms". */
function micros(span) {
  const [, number, unit] = /^([\d.]+)(us|ms|s)$/.exec(span);
  return Math.round(number * { us: 1, ms: 1e3, s: 1e6 }[unit]);
}

const clock = (time) => (time / 1e6).toFixed(6) + "s";

function roughly(time) {
  const [unit, size] = Math.abs(time) >= 1e6 ? ["s", 1e6] : Math.abs(time) >= 1e3 ? ["ms", 1e3] : ["µs", 1];
  return Number((time / size).toPrecision(3)) + unit;
}

const signed = (time) => (time > 0 ? "+" : "") + roughly(time).replace("-", "−");
const clip = (text, length) => (text.length > length ? text.slice(0, length - 1) + "…" : text);

/** The number of items, in a list sorted by `key`, whose key is at most `value`. */
function countUpTo(items, value, key) {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    if (key(items[middle]) <= value) low = middle + 1;
    else high = middle;
  }
  return low;
}

/** The value that a list of [time, value] steps has at a time. */
const stepAt = (steps, time) => steps[countUpTo(steps, time, (step) => step[0]) - 1]?.[1];

/** Builds an element. Strings among the children become text nodes, never markup. */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element.addEventListener(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat());
  return element;
}

const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS(byId("diagram").namespaceURI, tag), attributes, children);
const byId = (id) => document.getElementById(id);

report.steps.forEach((step, index) => Object.assign(step, { at: micros(step.at), number: index + 1 }));
const faults = report.faults
  .filter((fault) => fault.at)
  .map((fault) => ({ ...fault, at: micros(fault.at), until: Math.min(micros(fault.until), run.end) }));

/** The events of the evidence and all their causes. */
const evidenceChains = new Set(report.steps.flatMap((step) => step.chain));

/** Those, and the events of the report's steps. */
const told = new Set([...report.steps.flatMap((step) => [step.event, ...step.repeats]), ...evidenceChains]);

/** Nodes first. The clients in the evidence get a lane each, and the others share one. */
const lanes = (() => {
  const lanes = run.nodes.map((node, index) => ({ name: `n${index}`, node }));
  // The machines that run client programs are numbered like nodes, after the last of those.
  const notClients = new Set([undefined, "world", ...lanes.map((lane) => lane.name)]);
  const isClient = (who) => !notClients.has(who);
  const witnesses = [...evidenceChains].map((number) => eventsByNumber.get(number)?.who).filter(isClient);
  const named = [...new Set(witnesses)].slice(0, 3);
  lanes.push(...named.map((name) => ({ name })));
  if (run.events.some((event) => isClient(event.who) && !named.includes(event.who))) {
    lanes.push({ name: named.length ? "others" : "clients", shared: true });
  }
  return lanes;
})();

/** The simulator's own events sit above the nodes. */
const worldLane = { name: "world" };
const lanesByName = new Map([...lanes, worldLane].map((lane) => [lane.name, lane]));
const laneOf = (who) => lanesByName.get(who) ?? lanes.at(-1);

/** An event's causes, nearest first, until they leave the page or begin to go in circles. */
function causesOf(event) {
  const signature = (event) => [event.who, event.kind, event.label].join(" ");
  const [causes, seen] = [[], new Map([[signature(event), 1]])];
  for (let cause = event; (cause = eventsByNumber.get(cause.cause?.n)) && causes.length < 24; ) {
    const times = seen.get(signature(cause)) ?? 0;
    if (times >= (cause.kind === "timer" ? 1 : 2) && causes.length) break;
    seen.set(signature(cause), times + 1);
    causes.push(cause);
  }
  return causes;
}

/** The events on the page that an event caused. */
const effectsOf = (event) => run.events.filter((other) => other.cause?.n === event.n);

/** What the reader is looking at. `from` and `until` are positions on `axis`. */
const view = { axis: null, from: 0, until: 1, selected: null };
