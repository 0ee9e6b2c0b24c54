// Draws the part of the run that is in view. Everything is drawn afresh each time; routine
// messages share one path and overlapping dots are skipped, which keeps that quick.

const [GUTTER, MARGIN, AXIS_HEIGHT, FAULT_ROW, FAULT_ROWS] = [64, 16, 22, 19, 4];
const [NODE_LANE, CLIENT_LANE] = [48, 30];

/** Gives every fault a row and every lane a height, and returns the height of it all. */
function layOut() {
  const busyUntil = [];
  for (const fault of faults) {
    const free = faults.length <= FAULT_ROWS ? -1 : busyUntil.findIndex((until) => until < fault.at);
    fault.row = free >= 0 ? free : busyUntil.length < FAULT_ROWS ? busyUntil.length : busyUntil.indexOf(Math.min(...busyUntil));
    busyUntil[fault.row] = Math.max(busyUntil[fault.row] ?? 0, fault.until);
  }
  let y = AXIS_HEIGHT + busyUntil.length * FAULT_ROW + 20;
  worldLane.y = y - 8;
  for (const lane of lanes) {
    lane.height = lane.node ? NODE_LANE : CLIENT_LANE;
    lane.y = y + lane.height / 2;
    y += lane.height;
  }
  return y + 4;
}

const diagramHeight = layOut();
let diagramWidth = 0;
const plotWidth = () => diagramWidth - GUTTER - MARGIN;
const xOf = (time) => GUTTER + ((view.axis.position(time) - view.from) / (view.until - view.from)) * plotWidth();
const positionAt = (x) => view.from + ((x - GUTTER) / plotWidth()) * (view.until - view.from);
const timeAt = (x) => view.axis.time(positionAt(x));
const pointOf = (event) => [xOf(event.at), laneOf(event.who).y];
const inView = (x1, x2 = x1) => x2 >= GUTTER && x1 <= diagramWidth;
const onScreen = (x) => Math.min(Math.max(x, GUTTER - 2), diagramWidth + 2);

/** A rectangle over a stretch of time, or nothing if that is out of view. */
function band(className, from, until, y, height) {
  if (!inView(xOf(from), xOf(until))) return [];
  const x = onScreen(xOf(from));
  const width = Math.max(onScreen(xOf(until)) - x, 3);
  return [svg("rect", { class: className, x, y, width, height, rx: 3 })];
}

/** Path data for a line, cut at the edges because browsers misdraw huge coordinates. */
function segment([x1, y1], [x2, y2]) {
  if (!inView(x1, x2)) return "";
  const cut = (x, y) => (onScreen(x) === x ? [x, y] : [onScreen(x), y1 + ((onScreen(x) - x1) / (x2 - x1)) * (y2 - y1)]);
  return `M${cut(x1, y1)}L${cut(x2, y2)}`;
}

function drawAxis() {
  const parts = [];
  for (let x = GUTTER; x < diagramWidth - 110; x += 130) {
    const time = roundest(timeAt(x + 35), timeAt(x + 95));
    if (time === null) continue;
    parts.push(
      svg("path", { class: "grid", d: `M${xOf(time)},${AXIS_HEIGHT - 4}V${diagramHeight}` }),
      svg("text", { class: "tick", x: xOf(time), y: 14, "text-anchor": "middle" }, `${time / 1e6}s`),
    );
  }
  return parts;
}

function drawGaps() {
  return run.gaps.flatMap(([from, until, count]) => {
    const [left, right] = [onScreen(xOf(from)), onScreen(xOf(until))];
    if (right - left < 6) return [];
    const label = right - left > 120 ? `${count.toLocaleString("en")} events left out` : "";
    return [
      ...band("gap", from, until, worldLane.y, diagramHeight),
      svg("text", { x: (left + right) / 2, y: diagramHeight - 4, "text-anchor": "middle" }, label),
    ];
  });
}

function drawFaults() {
  return faults.flatMap((fault, index) => {
    const y = AXIS_HEIGHT + fault.row * FAULT_ROW;
    const bar = band("fault-bar", fault.at, fault.until, y, FAULT_ROW - 3);
    if (!bar.length) return [];
    const next = faults.find((other, later) => later > index && other.row === fault.row);
    const x = onScreen(xOf(fault.at)) + 7;
    const room = (next ? onScreen(xOf(next.at)) : diagramWidth) - x;
    const label = room > 40 ? clip(`${fault.name} ${fault.text}`, Math.floor(room / 5.6)) : "";
    // A fault on every node would only tint the whole picture.
    const struck = fault.nodes.length < run.nodes.length && faults.length < 30 ? fault.nodes : [];
    return [
      ...bar,
      svg("text", { class: "fault-label", x, y: y + 12 }, label),
      ...struck.flatMap((node) => band("fault-band", fault.at, fault.until, laneOf(`n${node}`).y - 22, 44)),
    ];
  });
}

const largestSkew = Math.max(250e3, ...run.nodes.map((node) => Math.max(...node.skew.map(([, skew]) => Math.abs(skew)))));

/** A node's wall-clock error, as an area above its line when ahead and below when behind. */
function drawSkew(lane) {
  let outline = "";
  const [left, right] = [onScreen(xOf(0)), onScreen(xOf(run.end))];
  for (let x = left; x <= right; x += 2) {
    const share = (stepAt(lane.node.skew, timeAt(x)) ?? 0) / largestSkew;
    outline += `L${x},${lane.y - Math.sign(share) * Math.sqrt(Math.abs(share)) * 14}`;
  }
  return svg("polygon", { class: "skew", points: `${left},${lane.y}${outline.replaceAll("L", " ")} ${right},${lane.y}` });
}

function drawRoles(lane) {
  return lane.node.roles.flatMap(([at, roles], index) => {
    const x = onScreen(xOf(at));
    const room = onScreen(xOf(lane.node.roles[index + 1]?.[0] ?? run.end)) - x - 6;
    if (room < 24 || !roles) return [];
    return [
      svg("path", { class: "role-tick", d: `M${x},${lane.y}v-20` }),
      svg("text", { class: "role halo", x: x + 4, y: lane.y - 13 }, clip(roles, Math.floor(room / 5))),
    ];
  });
}

function drawLane(lane) {
  const line = svg("path", { class: "lane", d: segment([xOf(0), lane.y], [xOf(run.end), lane.y]) });
  if (!lane.node) return [line];
  const outages = lane.node.outages.flatMap(([from, until]) =>
    ["blank", "outage"].flatMap((layer) => band(layer, from, until ?? run.end, lane.y - 7, 14)));
  return [drawSkew(lane), line, ...outages];
}

function drawTraffic() {
  const [messages, losses, dots] = [new Set(), new Set(), new Map()];
  const snapped = (event) => pointOf(event).map((value) => Math.round(value * 2) / 2);
  for (const event of run.events) {
    const [x, y] = snapped(event);
    if (event.cause && ["message", "connection"].includes(event.kind)) messages.add(segment(snapped(event.cause), [x, y]));
    for (const effect of event.effects) {
      if (effect.arrives && !eventsByNumber.has(effect.arrives.n)) messages.add(segment([x, y], snapped(effect.arrives)));
      if (effect.lost && inView(x)) {
        const reach = Math.sign(laneOf(effect.lost).y - y) * 15;
        losses.add(`M${Math.round(x)},${y}l3,${reach}m-2.5,-2.5l5,5m0,-5l-5,5`);
      }
    }
    if (inView(x)) dots.set(`${Math.round(x / 3)} ${y}`, event);
  }
  // The more there are, the fainter, so that they stay a background.
  const opacity = (count) => Math.min(0.9, Math.max(0.22, 7 / Math.sqrt(count + 1)));
  return [
    svg("path", { class: "messages", opacity: opacity(messages.size), d: [...messages].join("") }),
    svg("path", { class: "losses", opacity: opacity(losses.size), d: [...losses].join("") }),
    ...[...dots.values()].map((event) => {
      const [cx, cy] = pointOf(event);
      return svg("circle", { class: "dot", "data-event": event.n, cx, cy, r: dots.size > 400 ? 1.6 : 2.5 });
    }),
  ];
}

/** The link from an event's cause to the event: straight between lanes, an arc along one. */
function drawLink(event, style, labelled) {
  const [[x1, y1], [x2, y2]] = [pointOf(event.cause), pointOf(event)];
  if (!inView(x1, x2)) return [];
  if (y1 === y2) {
    const [from, to] = [onScreen(x1), onScreen(x2)];
    return [svg("path", { class: `arrow ${style}`, d: `M${from},${y1}Q${(from + to) / 2},${y1 + 22} ${to},${y1}` })];
  }
  const parts = [svg("path", { class: `arrow ${style}`, d: segment([x1, y1], [x2, y2]) })];
  if (!inView(x2)) return parts;
  const degrees = (Math.atan2(y2 - y1, x2 - x1) * 180) / Math.PI;
  const transform = `translate(${x2},${y2}) rotate(${degrees})`;
  parts.push(svg("polygon", { class: `arrow-head ${style}`, points: "-5,0 -14,-3.5 -14,3.5", transform }));
  if (labelled && inView(x1) && event.kind === "message") {
    const turned = `translate(${(x1 + x2) / 2},${(y1 + y2) / 2}) rotate(${degrees})`;
    const attributes = { class: `arrow-label halo ${style}`, transform: turned, y: -4, "text-anchor": "middle" };
    parts.push(svg("text", attributes, clip(event.label, 16)));
  }
  return parts;
}

function drawChains() {
  const selected = view.selected;
  const causes = selected ? causesOf(selected) : [];
  const lit = selected ? [selected, ...causes].slice(0, Math.max(causes.length, 1)) : [];
  const evidence = [...evidenceChains].map((number) => eventsByNumber.get(number));
  return [
    ...evidence
      .filter((event) => evidenceChains.has(event?.cause?.n) && !lit.includes(event))
      .flatMap((event) => drawLink(event, "evidence", true)),
    ...(selected ? effectsOf(selected) : []).flatMap((event) => drawLink(event, "effect", false)),
    ...lit.filter((event) => event.cause).flatMap((event) => drawLink(event, "cause", true)),
    ...causes.filter((event) => inView(xOf(event.at))).map((event) => {
      const [cx, cy] = pointOf(event);
      return svg("circle", { class: "cause-dot", "data-event": event.n, cx, cy, r: 4 });
    }),
  ];
}

function drawMoments() {
  const badge = (step, number) => {
    const event = eventsByNumber.get(number);
    if (!event || !inView(xOf(event.at))) return [];
    const classes = `badge tone-${step.tone} ${number === step.event ? "" : "repeat"}`;
    const attributes = { class: classes, "data-event": number, transform: `translate(${pointOf(event)})` };
    return svg("g", attributes, svg("circle", { r: 9 }), svg("text", { y: 3.5 }, `${step.number}`));
  };
  return [
    ...report.steps.flatMap((step) => step.repeats.flatMap((number) => badge(step, number))),
    ...report.steps.flatMap((step) => badge(step, step.event)),
  ];
}

function drawMarkers() {
  const parts = [];
  const failure = xOf(micros(report.failed_at));
  if (report.kind && inView(failure)) parts.push(svg("path", { class: "failure", d: `M${failure},${AXIS_HEIGHT - 4}V${diagramHeight}` }));
  if (view.selected && inView(xOf(view.selected.at))) {
    const [cx, cy] = pointOf(view.selected);
    parts.push(svg("circle", { class: "selected", cx, cy, r: 12 }));
  }
  return parts;
}

/** The lanes' names, each with its clock's skew at the selected event. */
function drawGutter() {
  const time = view.selected?.at ?? timeAt(diagramWidth / 2);
  return [
    svg("rect", { class: "gutter", width: GUTTER - 2, height: diagramHeight }),
    ...lanes.flatMap((lane) => {
      const skew = lane.node && stepAt(lane.node.skew, time);
      return [
        svg("text", { class: "name", x: 14, y: lane.y + 4 }, lane.name),
        svg("text", { class: "skew-label", x: 14, y: lane.y + 16 }, Math.abs(skew) >= 1000 ? signed(skew) : ""),
      ];
    }),
  ];
}

function draw() {
  const diagram = byId("diagram");
  diagram.setAttribute("height", diagramHeight);
  diagramWidth = diagram.getBoundingClientRect().width;
  const hatch = svg("pattern",
    { id: "hatch", width: 5, height: 5, patternUnits: "userSpaceOnUse", patternTransform: "rotate(45)" },
    svg("path", { class: "hatch", d: "M1,0V5" }));
  diagram.replaceChildren(svg("g", {},
    hatch, drawGaps(), drawAxis(), drawFaults(), lanes.flatMap(drawLane), drawTraffic(),
    lanes.filter((lane) => lane.node).flatMap(drawRoles), drawMarkers(), drawChains(), drawMoments(), drawGutter(),
  ));
}

/** The event drawn nearest to a point, if any is near. Those of the report win close calls. */
function eventNear(x, y) {
  let [best, least] = [null, 12];
  for (const event of x < GUTTER ? [] : run.events) {
    const [eventX, eventY] = pointOf(event);
    const distance = Math.hypot(eventX - x, eventY - y) * (told.has(event.n) ? 1 : 1.5) - (told.has(event.n) ? 8 : 0);
    if (distance < least) [best, least] = [event, distance];
  }
  return best;
}
