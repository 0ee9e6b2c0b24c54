// The words around the diagram: the verdict, the story and the selected event.

const definitions = (pairs) => pairs.flatMap(([term, text]) => [html("dt", {}, term), html("dd", {}, text)]);
const note = (text) => html("div", { class: "note" }, text);

function showVerdict() {
  document.title = `${story.title} · reprise`;
  byId("kind").textContent = story.kind ?? "pass";
  byId("kind").classList.toggle("pass", !story.kind);
  byId("title").textContent = story.title;
  byId("summary").textContent = story.summary;
  byId("promise").textContent = story.promise && `Promised: ${story.promise}`;
  byId("evidence").append(...story.evidence.map((line) => html("div", { role: "listitem" }, line)));
  byId("replay").textContent = story.replay;
  const counts = [run.events.length, run.total].map((count) => count.toLocaleString("en"));
  const shown = run.events.length < run.total ? counts.join(" of ") : counts[1];
  byId("origin").textContent = `${story.system}, ${story.origin}; ${shown} events`;
}

function storyRow({ number, tone, event, at, who, lines, notes }) {
  const click = () => (eventsByNumber.has(event) ? select(eventsByNumber.get(event)) : reveal(at));
  return html("button", { class: `row tone-${tone}`, "data-event": event, click },
    html("span", { class: "number" }, `${number}`),
    html("span", { class: "time" }, clock(at)),
    html("span", { class: "who" }, who.join(",").replaceAll(",n", ",")),
    html("span", { class: "text" }, lines.map((line) => html("div", {}, line)), notes.map(note)));
}

function showStory() {
  const faultRow = (fault) => storyRow({ ...fault, number: fault.name, tone: "fault", who: [], lines: [fault.text] });
  byId("faults").append(...(faults.length ? faults.map(faultRow) : [note("No fault struck.")]));
  if (story.odds) showOdds(story.odds);
  byId("moments").append(...story.moments.map(storyRow));
  if (story.untold) byId("moments").append(note(`${story.untold} lesser moments are left out.`));
  byId("states-heading").textContent = `State at ${clock(micros(story.crux_at))}`;
  byId("states").append(...definitions(story.states));
  byId("states").append(...definitions(story.traffic.map((line, index) => [index ? "" : "traffic", line])));
  byId("setting").append(...definitions(story.setting));
}

/** A button that selects another event, or a plain mention if that is not on the page. */
function linkTo(reference, text) {
  const event = eventsByNumber.get(reference.n);
  if (!event) return html("span", { class: "note" }, `#${reference.n} (left out of this page)`);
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
  for (const row of byId("story").querySelectorAll(".row")) {
    if (Number(row.dataset.event) === event.n) row.setAttribute("aria-current", "true");
    else row.removeAttribute("aria-current");
  }
}
