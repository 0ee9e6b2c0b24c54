// The plot of how likely the failure was at each step.

function showOdds({ branches, points, inevitable_from }) {
  const [left, right, top, bottom] = [36, 592, 16, 76];
  const [start, end] = [points[0], points.at(-1)].map((point) => micros(point.at));
  const x = (at) => left + ((right - left) * (at - start)) / Math.max(end - start, 1);
  const y = (count) => bottom - ((bottom - top) * count) / branches;
  const label = (text, x, y, anchor, kind = "") => svg("text", { x, y, "text-anchor": anchor, class: kind }, text);
  const curve = (field) =>
    svg("polyline", { class: field, points: points.map((it) => `${x(micros(it.at))},${y(it[field])}`).join(" ") });

  // Faults that are close together share one label.
  const marks = [];
  for (const fault of faults.filter((fault) => start <= fault.at && fault.at <= end)) {
    const near = marks.at(-1);
    if (near && x(fault.at) - near.x < 6 * near.name.length + 4) near.name += `,${fault.name.slice(1)}`;
    else marks.push({ x: x(fault.at), name: fault.name });
    marks.at(-1).lines = [...(marks.at(-1).lines ?? []), x(fault.at)];
  }

  const from = micros(inevitable_from);
  const verdict = `From ${clock(from)} on it failed under any luck tried, with no further fault.`;
  byId("odds").hidden = false;
  byId("odds").append(
    html("button", { class: "link", click: () => reveal(from) }, verdict),
    svg("svg", { viewBox: "0 0 640 92", role: "img", "aria-label": verdict },
      svg("rect", { x: left, y: top, width: right - left, height: bottom - top }),
      marks.flatMap((mark) => [
        ...mark.lines.map((x) => svg("line", { x1: x, x2: x, y1: top - 3, y2: bottom })),
        label(mark.name, mark.x - 3, top - 6, "start", "name"),
      ]),
      curve("as_planned"), curve("left_alone"),
      label("all", left - 4, top + 4, "end"), label("none", left - 4, bottom + 2, "end"),
      label(clock(start), left, bottom + 13, "start"), label(clock(end), right, bottom + 13, "end")),
    html("div", { class: "note" }, `How many of ${branches} reruns fail, given fresh luck from each step: `,
      html("span", { class: "as_planned" }, "as planned"), ", and ",
      html("span", { class: "left_alone" }, "with no further fault"), "."));
}
