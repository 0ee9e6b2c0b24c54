// The views beside the summary: one key's history, one node's disk, and the source.

/** A row of buttons of which one is pressed, above what that one shows. */
function chooser(id, names, show, first = 0) {
  const body = html("div", {});
  const choose = (index) => {
    buttons.forEach((button, other) => button.setAttribute("aria-pressed", index === other));
    body.replaceChildren(...show(index));
  };
  const buttons = names.map((name, index) => html("button", { click: () => choose(index) }, name));
  choose(first);
  return [html("div", { id, class: "chooser" }, buttons), body];
}

const eventButton = (number) => linkTo({ n: number }, `#${number}`, `#${number}`);
const cells = (tag, ...contents) => html("tr", {}, contents.map((content) => html(tag, {}, content)));
const table = (id, headings, rows) => html("table", { id }, cells("th", ...headings), rows);

/** A table with a column for each node, so that what one node did not do shows as a gap. */
function historyOf(history) {
  const columns = ["clients", ...run.nodes.map((_, index) => `n${index}`)];
  const rows = history.entries.map((entry) => {
    const column = columns.includes(entry.who) ? entry.who : "clients";
    const mark = html("span", { class: `verb ${entry.verb}` }, entry.verb);
    const text = column === "clients" ? `${entry.who} ${entry.text}` : entry.text;
    const marks = columns.map((name) => (name === column ? mark : ""));
    return cells("td", clock(micros(entry.at)), eventButton(entry.event), ...marks, text);
  });
  return [
    html("p", { id: "difference" }, history.difference ?? ""),
    history.since ? note(`Since ${history.since}`) : "",
    html("dl", {}, definitions(history.rows.map(([node, phrases]) => [node, phrases.join(" → ") || "nothing"]))),
    table("history", ["time", "event", ...columns, "what"], rows),
  ];
}

function showHistories() {
  const advice = note("To follow another key, value or file, run explain again with --follow TEXT.");
  if (!report.histories.length) return [note("The failure names no key, value or file that the trace shows."), advice];
  const texts = report.histories.map((history) => history.text);
  return [...chooser("texts", texts, (index) => historyOf(report.histories[index])), advice];
}

function powerCutsOf(node) {
  return faults.flatMap((fault) => {
    const changes = fault.changes.filter((change) => change.node === node);
    if (!changes.length) return [];
    const rows = changes.map((change) => {
      const fate = html("span", { class: `verb ${change.fate}` }, change.fate === "dropped" ? "lost" : change.fate);
      const needed = { true: "yes", false: "no" }[change.needed] ?? (change.fate === "kept" ? "" : "not tried");
      const row = cells("td", change.event === null ? "" : eventButton(change.event), change.call, fate, needed);
      row.classList.toggle("needed", change.needed === true);
      return row;
    });
    return [
      html("h2", {}, `Unsynced at ${fault.name}, the power cut at ${clock(fault.at)}`),
      table("unsynced", ["made in", "change", "fate", "the failure needs it"], rows),
    ];
  });
}

/** A node's files in rows, with a column for each event after which they were listed. */
function filesOf(node) {
  const concerns = (listing) => listing.who === node || listing.event === report.failed_event;
  const listings = run.disks.filter((listing, index) => concerns(listing) || run.disks[index + 1]?.who === node);
  const own = listings.map((listing) => listing.files.filter((file) => file.node === node));
  const names = [...new Set(own.flat().map((file) => file.name))].sort();
  const state = (file) => (file ? html("span", { class: file.state === "synced" ? "" : "at-risk" },
    `${file.size} B${file.state === "synced" ? "" : `, ${file.state}`}`) : "–");
  const rows = names.map((name) => cells("td", name, ...own.map((files) => state(files.find((file) => file.name === name)))));
  const heading = (listing) => {
    if (listing.event === report.failed_event) return "at the failure";
    return listing.who === node ? `after ${listing.label} #${listing.event}` : `at #${listing.event}`;
  };
  return table("files", ["file", ...listings.map(heading)], rows);
}

function diskCallsOf(node) {
  const changes = (effect) => effect.verb === "disk" && !/^(read|measure|open|list|stat)/.test(effect.text);
  const events = run.events.filter((event) => event.who === node && event.n <= report.failed_event);
  const rows = events.flatMap((event) => event.effects.filter(changes)
    .map((effect) => cells("td", clock(event.at), eventButton(event.n), effect.text)));
  return table("disk-calls", ["time", "event", "call"], rows.slice(-200).reverse());
}

function showDisks() {
  const nodes = run.nodes.map((_, index) => `n${index}`);
  const show = (index) => [
    ...powerCutsOf(nodes[index]),
    html("h2", {}, "Files"), filesOf(nodes[index]),
    note("To copy these files out, add --disk-at EVENT --export DIR to the replay command."),
    html("h2", {}, "Its changes to the disk, latest first"), diskCallsOf(nodes[index]),
  ];
  const changes = faults.flatMap((fault) => fault.changes);
  const first = (changes.find((change) => change.needed) ?? changes[0])?.node ?? view.selected?.who;
  return chooser("disks", nodes, show, Math.max(0, nodes.indexOf(first)));
}

function sourceBlock(excerpt) {
  const lines = excerpt.lines.map((line, index) => {
    const number = excerpt.first_line + index;
    return html("div", { class: number === excerpt.line ? "named" : "" }, `${`${number}`.padStart(5)}  ${line}`);
  });
  return html("pre", { class: "source" }, lines);
}

/** Places such as "src/log.rs:12 in append", innermost first, which open on the lines around them. */
function placesOf(places) {
  const parts = places.flatMap((text) => {
    const excerpt = report.sources.find((excerpt) => excerpt.place === text.split(" ")[0]);
    return [note(text), excerpt ? sourceBlock(excerpt) : ""];
  });
  return html("details", { class: "place" }, html("summary", {}, places[0].split(" ")[0].split("/").at(-1)), parts);
}

function showSources() {
  if (!report.sources.length) return [note("The source of the places in this report is not at hand.")];
  return report.sources.flatMap((excerpt) => [html("h4", {}, excerpt.place), sourceBlock(excerpt)]);
}

function startViews() {
  const summary = [...byId("report").children];
  const views = { Summary: () => summary, Key: showHistories, Disk: showDisks, Source: showSources };
  byId("report").replaceChildren(...chooser("views", Object.keys(views), (index) => Object.values(views)[index]()));
}
