// The horizontal axis. A message takes 100 µs and a fault takes seconds, so on a true scale a
// report is a few vertical strokes. The elastic axis gives each step of the report some room.

class Axis {
  /** `knots` are [time, position] pairs that rise in both. Between them the scale is even. */
  constructor(knots) {
    this.knots = knots;
  }

  static trueScale() {
    return new Axis([[0, 0], [Math.max(run.end, 1), 1]]);
  }

  static elastic() {
    const steps = [...report.steps.map((step) => step.event), ...evidenceChains];
    const times = steps.map((number) => eventsByNumber.get(number)?.at ?? 0);
    const sorted = [...new Set([0, Math.max(run.end, 1), ...times])].sort((a, b) => a - b);
    let position = 0;
    return new Axis(sorted.map((time, index) => {
      if (index > 0) position += 1 + 0.7 * Math.log10(1 + (time - sorted[index - 1]) / 1000);
      return [time, position];
    }));
  }

  convert(value, from, to) {
    const before = countUpTo(this.knots, value, (knot) => knot[from]);
    const index = Math.min(Math.max(before, 1), this.knots.length - 1);
    const [a, b] = [this.knots[index - 1], this.knots[index]];
    return a[to] + ((value - a[from]) / (b[from] - a[from])) * (b[to] - a[to]);
  }

  position(time) {
    return this.convert(time, 0, 1);
  }

  time(position) {
    return this.convert(position, 1, 0);
  }

  get length() {
    return this.knots.at(-1)[1];
  }
}

/** The roundest whole number of microseconds in a range, if there is one. */
function roundest(from, until) {
  for (let power = 1e9; power >= 1; power /= 10) {
    for (const step of [5 * power, power]) {
      const time = Math.ceil(Math.max(from, 0) / step) * step;
      if (time <= Math.min(until, run.end)) return time;
    }
  }
  return null;
}
