// The chart of user leases: missing at the bottom, then away, then at home.
import { byID, clock, count, show, svg, tabs } from "./dom.js";

// Each span has its length and the distance between its labels, in seconds.
const spans = { "30 s": [30, 5], "2 min": [120, 20], "10 min": [600, 120] };
const kept = 600_000;
// Samples that are further apart have a hole between them: nobody was watching.
const maxStep = 2500;
const margin = { left: 52, right: 8, top: 26, bottom: 22 };

export class Chart {
  #samples = [];
  #span = "30 s";
  #pointer = null;
  #element = byID("chart");

  constructor() {
    this.#pick(this.#span);
    this.#element.onpointermove = this.#element.onpointerleave = (event) => {
      this.#pointer = event.type === "pointermove" ? event.clientX - this.#element.getBoundingClientRect().left : null;
      this.#draw();
    };
  }

  latest() {
    return this.#samples.at(-1);
  }

  // add takes new samples. Those from before the first survey get its total.
  add(samples, total) {
    if (!total) return;
    for (const s of samples) {
      const of = s.of || total;
      this.#samples.push({ ...s, of, missing: Math.max(0, of - s.home - s.away) });
    }
    this.#samples = this.#samples.filter((s) => s.at >= this.latest().at - kept);
    this.#draw();
  }

  #pick(span) {
    this.#span = span;
    tabs(byID("spans"), Object.keys(spans).map((name) => [name, name]), span, (picked) => this.#pick(picked));
    this.#draw();
  }

  #draw() {
    const { width, height } = this.#element.getBoundingClientRect();
    if (width < 200 || !this.latest()) return;
    const [length, every] = spans[this.#span].map((seconds) => 1000 * seconds);
    const end = this.latest().at, start = end - length;
    const samples = this.#samples.filter((s) => s.at >= start);
    const total = this.latest().of, top = ceiling(samples, total);
    const x = (at) => margin.left + ((at - start) / length) * (width - margin.left - margin.right);
    const y = (n) => height - margin.bottom - (Math.min(n, top) / top) * (height - margin.top - margin.bottom);
    const frame = { x, y, start, end, top };

    const pointed = this.#pointer !== null && samples.findLast((s) => x(s.at) <= this.#pointer);
    this.#element.replaceChildren(svg("g", {},
      runs(samples, (s, before) => s.at - before.at <= maxStep).map((run) => [
        area("home", frame, run, (s) => s.missing + s.away, (s) => s.of),
        area("away", frame, run, (s) => s.missing, (s) => s.missing + s.away),
        area("missing", frame, run, () => 0, (s) => s.missing),
      ]),
      x(samples[0].at) > x(start) + 220 && svg("text", { x: x(samples[0].at) - 12, y: y(top / 4), "text-anchor": "end" }, "sampled only while somebody looks"),
      axes(frame, every), events(frame, samples), gaps(frame, samples),
      pointed && svg("line", { class: "cursor", x1: x(pointed.at), x2: x(pointed.at), y1: y(0), y2: y(top) })));

    show(byID("readout"), pointed
      ? `${clock(pointed.at, 1)} · ${count(pointed.home)} at home · ${count(pointed.away)} away · ${count(pointed.missing)} missing`
      : top < total && `showing the lowest ${count(top)} of ${count(total)}: the rest are at home`);
  }
}

// ceiling zooms in on trouble. One node's leases are a hundredth of a large cluster's.
function ceiling(samples, total) {
  const worst = Math.max(0, ...samples.map((s) => s.missing + s.away));
  if (worst === 0) return total;
  const wanted = Math.max(1.4 * worst, total / 50, 8);
  const unit = 10 ** Math.floor(Math.log10(wanted));
  return Math.min(total, unit * [1, 2, 3, 4, 6, 8, 10].find((n) => n * unit >= wanted));
}

// runs cuts samples wherever one does not belong with the one before.
function runs(samples, together) {
  const all = [];
  samples.forEach((s, i) => (i > 0 && together(s, samples[i - 1]) ? all.at(-1).push(s) : all.push([s])));
  return all;
}

function area(tone, { x, y }, run, low, high) {
  // A sample between two equal ones adds nothing to the outline.
  const edge = (level) => run
    .filter((s, i) => i === 0 || i === run.length - 1 || level(s) !== level(run[i - 1]) || level(s) !== level(run[i + 1]))
    .map((s) => `${x(s.at).toFixed(1)},${y(level(s)).toFixed(1)}`);
  return svg("polygon", { class: tone, points: [...edge(high), ...edge(low).reverse()].join(" ") });
}

function axes({ x, y, start, end, top }, every) {
  const marks = [];
  for (const n of new Set([0, Math.round(top / 2), top])) {
    marks.push(svg("line", { class: "grid", x1: x(start), x2: x(end), y1: y(n), y2: y(n) }),
      svg("text", { x: x(start) - 8, y: y(n) + 4, "text-anchor": "end" }, count(n)));
  }
  while (x(start + every) - x(start) < 70) every *= 2;
  for (let at = Math.ceil(start / every) * every; x(at) < x(end) - 20; at += every) {
    marks.push(svg("text", { x: x(at), y: y(0) + 17, "text-anchor": "middle" }, clock(at)));
  }
  return marks;
}

// shelf returns a function that finds room for a label in one row. It gives the
// label's middle, or nothing if an earlier label is in the way.
function shelf({ x, start, end }) {
  const placed = [];
  return (label, at) => {
    const half = 3.6 * label.length, middle = Math.max(x(start) + half, Math.min(x(at), x(end) - half));
    if (placed.some((other) => Math.abs(other.middle - middle) < other.half + half)) return null;
    placed.push({ middle, half });
    return { middle, half };
  };
}

// events marks where nodes went down and came back. Where labels collide, a failure
// wins over a return, and then the later over the earlier.
function events(frame, samples) {
  const { x, y, top } = frame, place = shelf(frame);
  const only = (a, b) => (a.down ?? []).filter((id) => !b.down?.includes(id));
  const changes = (word, nodes) => samples.slice(1).map((s, i) => ({ word, at: s.at, ids: nodes(samples[i], s) })).filter((e) => e.ids.length).reverse();
  return [...changes("down", (before, s) => only(s, before)), ...changes("back", only)].map(({ word, at, ids }) => {
    const label = `${ids.length === 1 ? `node ${ids[0]}` : `${ids.length} nodes`} ${word}`, room = place(label, at);
    return [svg("line", { class: "event", x1: x(at), x2: x(at), y1: y(0), y2: y(top) - 6 }),
      room && svg("text", { class: "note", x: room.middle, y: y(top) - 11, "text-anchor": "middle" }, label)];
  });
}

// gaps labels the larger runs of missing leases with how long they lasted. Leases that
// are merely moving would stretch a run, so a twentieth of the peak counts as none.
function gaps(frame, samples) {
  const { x, y } = frame, place = shelf(frame);
  const peak = (run) => Math.max(0, ...run.map((s) => s.missing));
  const floor = Math.max(peak(samples) / 20, (samples.at(-1)?.of ?? 0) / 500);
  const high = (s) => s.missing > floor;
  return runs(samples, (s, before) => high(s) && high(before) && s.at - before.at <= maxStep)
    .filter((run) => run.length >= 3)
    .sort((a, b) => peak(b) - peak(a))
    .map((run) => {
      const next = samples[samples.indexOf(run.at(-1)) + 1];
      const over = next && !high(next), until = over ? next.at : run.at(-1).at;
      const whole = over && run[0] !== samples[0];
      const label = `${count(peak(run))} missing${whole ? ` for ${((until - run[0].at) / 1000).toFixed(1)} s` : ""}`;
      const room = place(label, (run[0].at + until) / 2);
      if (!room) return null;
      const { middle, half } = room;
      const below = samples.filter((s) => Math.abs(x(s.at) - middle) < half);
      return svg("text", { class: "peak", x: middle, y: y(Math.max(peak(run), ...below.map((s) => s.missing + s.away))) - 7, "text-anchor": "middle" }, label);
    });
}
