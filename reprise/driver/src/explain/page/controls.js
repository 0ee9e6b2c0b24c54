// Moving about: by pointer, wheel, keyboard and toolbar.

/** Shows a stretch of the axis, kept no narrower than a few microseconds and near the run. */
function look(from, until) {
  const length = view.axis.length;
  const width = Math.min(until - from, length * 1.1);
  if (width < view.until - view.from && view.axis.time(until) - view.axis.time(from) < 4) return;
  view.from = Math.min(Math.max(from, -width / 2), length - width / 2);
  view.until = view.from + width;
  draw();
}

/** Shows a stretch of time with a little room on either side. */
function frame(from, until) {
  const [left, right] = [view.axis.position(from), view.axis.position(Math.max(until, from + 10))];
  const room = (right - left) * 0.025;
  Object.assign(view, { from: left - room, until: right + room });
  draw();
}

/** Shows the report from its first fault or evidence on, or as much of its end as stays legible. */
function frameReport() {
  const opening = report.steps.findIndex((step) => ["fault", "evidence"].includes(step.tone));
  const rest = report.steps.slice(Math.max(0, Math.min(opening, report.steps.length - 6)));
  const legible = rest.slice(-Math.max(8, Math.floor(innerWidth / 28)));
  const causes = legible.flatMap((step) => step.chain.map((number) => eventsByNumber.get(number)));
  const times = [...legible, ...causes.filter((event) => event && event.kind !== "boot")].map((step) => step.at);
  if (times.length < 2) frame(0, run.end);
  else frame(Math.min(...times), Math.max(...times));
}

function zoom(factor, centre) {
  const selected = view.selected && view.axis.position(view.selected.at);
  centre ??= selected > view.from && selected < view.until ? selected : (view.from + view.until) / 2;
  look(centre - (centre - view.from) / factor, centre + (view.until - centre) / factor);
}

function pan(pixels) {
  const shift = (pixels / plotWidth()) * (view.until - view.from);
  look(view.from + shift, view.until + shift);
}

/** Brings a time into view, if it is not. */
function reveal(time) {
  const x = xOf(time);
  if (x < GUTTER + 8 || x > diagramWidth - 8) pan(x - diagramWidth / 2);
  else draw();
}

function useTrueScale(wanted) {
  const [from, until] = [view.from, view.until].map((end) => Math.min(Math.max(view.axis.time(end), 0), run.end));
  byId("true-time").checked = wanted;
  view.axis = wanted ? Axis.trueScale() : Axis.elastic();
  frame(from, until);
}

function select(event) {
  if (!event) return;
  view.selected = event;
  showEvent(event);
  reveal(event.at);
  byId("steps")?.querySelector("[aria-current]")?.scrollIntoView({ block: "nearest" });
}

/** The next event in the selected one's lane, forwards or backwards. */
function along(direction) {
  const inLane = run.events.filter((event) => laneOf(event.who) === laneOf(view.selected.who));
  return inLane[inLane.indexOf(view.selected) + direction];
}

/** The event nearest in time in the next lane that has any, up or down. */
function across(direction) {
  const order = [worldLane, ...lanes];
  const gap = (event) => Math.abs(event.at - view.selected.at);
  for (let index = order.indexOf(laneOf(view.selected.who)) + direction; order[index]; index += direction) {
    const inLane = run.events.filter((event) => laneOf(event.who) === order[index]);
    if (inLane.length) return inLane.reduce((best, event) => (gap(event) < gap(best) ? event : best));
  }
}

function onKey(press) {
  if (press.ctrlKey || press.metaKey || press.altKey || !view.selected) return;
  const number = view.selected.n;
  const eventOf = (step) => eventsByNumber.get(step?.event);
  const actions = {
    ArrowLeft: () => (press.shiftKey ? pan(-120) : select(along(-1))),
    ArrowRight: () => (press.shiftKey ? pan(120) : select(along(1))),
    c: () => select(eventsByNumber.get(view.selected.cause?.n)),
    e: () => select(effectsOf(view.selected)[0]),
    n: () => select(eventOf(report.steps.find((step) => step.event > number))),
    p: () => select(eventOf(report.steps.findLast((step) => step.event < number))),
    t: () => useTrueScale(!byId("true-time").checked),
    a: () => frame(0, run.end),
    0: frameReport,
    "+": () => zoom(1.6),
    "=": () => zoom(1.6),
    "-": () => zoom(1 / 1.6),
  };
  // In the panels below, up and down scroll as usual.
  if (!press.target.closest("main, header")) {
    Object.assign(actions, { ArrowUp: () => select(across(-1)), ArrowDown: () => select(across(1)) });
  }
  if (!Object.hasOwn(actions, press.key)) return;
  press.preventDefault();
  actions[press.key]();
}

function showTooltip(event, x, y) {
  const tooltip = byId("tooltip");
  tooltip.hidden = !event;
  byId("diagram").classList.toggle("pointing", Boolean(event));
  if (!event) return;
  const step = report.steps.find((step) => step.event === event.n || step.repeats.includes(event.n));
  tooltip.textContent = `${clock(event.at)} ${event.who} ${clip(step?.lines[0]?.text ?? event.text, 200)}`;
  tooltip.style.left = "0";
  tooltip.style.left = `${Math.max(0, Math.min(x + 12, diagramWidth - tooltip.offsetWidth - 8))}px`;
  tooltip.style.top = `${byId("toolbar").offsetHeight + y + 16}px`;
}

function followPointer(diagram) {
  let drag = null;
  const place = (pointer) => {
    const box = diagram.getBoundingClientRect();
    return [pointer.clientX - box.left, pointer.clientY - box.top];
  };
  diagram.addEventListener("pointerdown", (pointer) => {
    drag = { x: pointer.clientX, moved: false };
    diagram.setPointerCapture(pointer.pointerId);
  });
  diagram.addEventListener("pointermove", (pointer) => {
    showTooltip(drag ? null : eventNear(...place(pointer)), ...place(pointer));
    if (!drag || (!drag.moved && Math.abs(pointer.clientX - drag.x) < 4)) return;
    pan(drag.x - pointer.clientX);
    drag = { x: pointer.clientX, moved: true };
  });
  diagram.addEventListener("pointerup", (pointer) => {
    if (drag && !drag.moved) select(eventNear(...place(pointer)));
    drag = null;
  });
  diagram.addEventListener("pointercancel", () => (drag = null));
  diagram.addEventListener("pointerleave", () => showTooltip(null));
  diagram.addEventListener("wheel", (wheel) => {
    wheel.preventDefault();
    showTooltip(null);
    const pixels = wheel.deltaMode === WheelEvent.DOM_DELTA_PIXEL ? 1 : 30;
    if (Math.abs(wheel.deltaX) > Math.abs(wheel.deltaY)) pan(wheel.deltaX * pixels);
    else zoom(Math.exp((-wheel.deltaY * pixels) / 300), positionAt(place(wheel)[0]));
  }, { passive: false });
}

function start() {
  showVerdict();
  showReport();
  view.axis = Axis.elastic();
  frameReport();
  // Open on what a node did wrong, rather than on the client that heard of it.
  const evidence = report.steps.findLast((step) => step.chain.length)?.chain ?? [];
  const chain = evidence.map((number) => eventsByNumber.get(number)).filter(Boolean);
  const last = eventsByNumber.get(report.steps.at(-1)?.event) ?? run.events.at(-1);
  select(chain.slice(0, 2).find((event) => laneOf(event.who).node) ?? chain[0] ?? last);
  startViews();
  byId("report").scrollTop = 0;
  scrollTo(0, 0);

  followPointer(byId("diagram"));
  addEventListener("keydown", onKey);
  addEventListener("resize", draw);
  byId("show-report").addEventListener("click", frameReport);
  byId("show-all").addEventListener("click", () => frame(0, run.end));
  byId("zoom-in").addEventListener("click", () => zoom(1.6));
  byId("zoom-out").addEventListener("click", () => zoom(1 / 1.6));
  byId("true-time").addEventListener("change", (change) => useTrueScale(change.target.checked));
}
