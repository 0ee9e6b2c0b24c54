// The words around the diagram: the verdict, the report and the selected event.

const definitions = (pairs) => pairs.flatMap(([term, text]) => [html("dt", {}, term), html("dd", {}, text)]);
const note = (text) => html("div", { class: "note" }, text);

function showVerdict() {
  document.title = `${report.title} · reprise`;
  byId("kind").textContent = report.kind ?? "pass";
  byId("kind").classList.toggle("pass", !report.kind);
  byId("title").textContent = report.title;
  byId("summary").textContent = [report.summary, report.answer ?? ""].join(" ").trim();
  byId("promise").textContent = report.promise && `Promised: ${report.promise}`;
  byId("evidence").append(...report.evidence.map((line) => html("div", { role: "listitem" }, line)));
  byId("replay").textContent = report.replay;
  const counts = [run.events.length, run.total].map((count) => count.toLocaleString("en"));
  const shown = run.events.length < run.total ? counts.join(" of ") : counts[1];
  byId("origin").textContent = `${report.system}, ${report.origin}; ${shown} events`;
}

/** The summary opens on this many steps, the heaviest. */
const FIRST_STEPS = 12;

function reportRow({ number, tone, event, at, who, lines }) {
  const click = () => (eventsByNumber.has(event) ? select(eventsByNumber.get(event)) : reveal(at));
  return html("button", { class: `row tone-${tone}`, "data-event": event, click },
    html("span", { class: "number" }, `${number}`),
    html("span", { class: "time" }, clock(at)),
    html("span", { class: "who" }, who.join(",").replaceAll(",n", ",")),
    html("span", { class: "text" }, lines.map((line) => (line.is_detail ? note(line.text) : html("div", {}, line.text)))));
}

function showSteps() {
  const heaviest = report.steps.toSorted((a, b) => b.weight - a.weight).slice(0, FIRST_STEPS);
  const rows = report.steps.map((step) => Object.assign(reportRow(step), { hidden: !heaviest.includes(step) }));
  const [more, hidden] = [byId("more-steps"), report.steps.length - heaviest.length];
  byId("steps").append(...rows);
  Object.assign(more, { hidden: !hidden, textContent: `Show ${hidden} more` });
  more.addEventListener("click", () => [...rows, more].forEach((row) => (row.hidden = row === more)));
}

function showComparison({ heading, only_failing, only_passing }) {
  const rows = (name, lines) => lines.map(([line], index) => [index ? "" : name, line]);
  const both = [...rows("only failing", only_failing), ...rows("only passing", only_passing)];
  byId("comparison").append(html("p", {}, heading), html("dl", {}, definitions(both)));
  byId("comparison").hidden = false;
}

function showReport() {
  const faultRow = (fault) => {
    const needed = fault.changes.filter((change) => change.needed);
    const lines = [{ text: fault.text }, ...needed, ...fault.notes.map((text) => ({ text, is_detail: true }))];
    return reportRow({ ...fault, number: fault.name, tone: "fault", who: [], lines });
  };
  byId("faults").append(...(faults.length ? faults.map(faultRow) : [note("No fault was injected.")]));
  if (report.odds) showOdds(report.odds);
  showSteps();
  byId("afterwards").append(...definitions(report.afterwards.map((line, index) => [index ? "" : "just after", line])));
  if (report.comparison) showComparison(report.comparison);
  byId("states-heading").textContent = `State at ${clock(micros(report.failed_at))}`;
  byId("states").append(...definitions(report.states));
  byId("states").append(...definitions(report.traffic.map((line, index) => [index ? "" : "traffic", line])));
  byId("setting").append(...definitions(report.setting));
}

/** A button that selects another event, or a plain mention if that is not on the page. */
function linkTo(reference, text, otherwise = `#${reference.n} (left out of this page)`) {
  const event = eventsByNumber.get(reference.n);
  if (!event) return html("span", { class: "note" }, otherwise);
  const click = () => {
    select(event);
    byId("inspector").focus();
  };
  return html("button", { class: "link", "data-event": event.n, click }, text);
}

function effectRows(event) {
  return event.effects.flatMap((effect) => {
    const rest = html("dd", { class: effect.verb }, effect.text, " ");
    if (effect.arrives) rest.append(linkTo(effect.arrives, `→ handled ${roughly(effect.arrives.at - event.at)} later`));
    if (effect.lost) rest.append(html("span", { class: "lost" }, "× never handled"));
    if (effect.places) rest.append(placesOf(effect.places));
    return [html("dt", {}, effect.verb), rest];
  });
}

function causeRows(event) {
  const causes = causesOf(event);
  if (!causes.length) return event.cause ? linkTo(event.cause, "") : note("None: it came from outside.");
  return causes.map((cause) => linkTo(cause, `${signed(cause.at - event.at)} ${cause.who} ${cause.label}`));
}

function stateRows(event) {
  return event.state.flatMap((index) => {
    const [, name, value] = /^(?:([^:]*):)?(.*)$/s.exec(run.lines[index]);
    return [html("dt", {}, name ?? ""), html("dd", { class: event.changed.includes(index) ? "changed" : "" }, value)];
  });
}

function showEvent(event) {
  const skew = Math.abs(event.skew) >= 1000 ? ` · wall clock ${signed(event.skew)}` : "";
  const section = (heading, body) => (body.hasChildNodes() ? html("div", {}, html("h2", {}, heading), body) : "");
  byId("inspector").replaceChildren(
    html("h3", { id: "selected" }, `${event.who} · ${event.kind.replace("_", " ")}`,
      html("span", { class: "note" }, `#${event.n} · ${clock(event.at)}${skew}`)),
    html("div", { id: "payload" }, event.text),
    html("div", { class: "columns" },
      html("div", {},
        section("Effects", html("dl", { id: "effects" }, effectRows(event))),
        section("Causes, nearest first", html("div", { id: "causes" }, causeRows(event)))),
      section(`State of ${event.who} afterwards`, html("dl", { id: "state" }, stateRows(event)))),
  );
  byId("inspector").scrollTop = 0;
  for (const row of byId("report").querySelectorAll(".row")) {
    if (Number(row.dataset.event) === event.n) row.setAttribute("aria-current", "true");
    else row.removeAttribute("aria-current");
  }
}
