// The chart of user leases: missing at the bottom, then away, then at home.
import { byID, clock, count, show, svg, tabs } from "./dom.js";

// Each span has its length and the distance between its labels, in seconds.
const spans = { "15 s": [15, 3], "1 min": [60, 10], "10 min": [600, 120] };
const kept = 600_000;
// Samples that are further apart have a hole between them: nobody was watching.
const maxStep = 2500;
const margin = { left: 52, right: 8, top: 26, bottom: 22 };

export class Chart {
  #samples = [];
  #span = "1 min";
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
    if (!width || !this.latest()) return;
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
      axes(frame, every), events(frame, samples), worstGap(frame, samples),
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
  return Math.min(total, unit * [1, 2, 4, 6, 8, 10].find((n) => n * unit >= wanted));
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
  for (let at = Math.ceil(start / every) * every; x(at) < x(end) - 20; at += every) {
    marks.push(svg("text", { x: x(at), y: y(0) + 17, "text-anchor": "middle" }, clock(at)));
  }
  return marks;
}

// events marks where nodes went down and came back. The later of two labels that
// would collide is left out.
function events({ x, y, end, top }, samples) {
  const name = (ids) => (ids.length === 1 ? `node ${ids[0]}` : `${ids.length} nodes`);
  const only = (a, b) => (a.down ?? []).filter((id) => !b.down?.includes(id));
  let free = 0;
  return samples.slice(1).map((s, i) => {
    const went = only(s, samples[i]), came = only(samples[i], s);
    if (!went.length && !came.length) return null;
    const label = went.length ? `${name(went)} down` : `${name(came)} back`;
    const left = Math.min(x(s.at) - 4, x(end) - 6.6 * label.length), fits = left >= free;
    if (fits) free = left + 7 * label.length;
    return [svg("line", { class: "event", x1: x(s.at), x2: x(s.at), y1: y(0), y2: y(top) - 6 }),
      fits && svg("text", { class: "note", x: left, y: y(top) - 11 }, label)];
  });
}

// worstGap labels the highest peak of missing leases with how long it lasted. Leases
// that are merely moving would stretch it, so it ends when 98% are back.
function worstGap({ x, y, start, end }, samples) {
  const peak = Math.max(0, ...samples.map((s) => s.missing));
  const high = (s) => s.missing > peak / 50;
  const run = runs(samples, (s, before) => high(s) && high(before) && s.at - before.at <= maxStep).find((r) => r.some((s) => s.missing === peak));
  if (!peak || run.length < 5) return null;
  const after = samples[samples.indexOf(run.at(-1)) + 1];
  const until = after && !high(after) ? after.at : run.at(-1).at;
  const onLeft = until > (start + 3 * end) / 4;
  return svg("text", { class: "peak", x: onLeft ? x(run[0].at) - 10 : x(until) + 8, y: y(peak) + 12, "text-anchor": onLeft ? "end" : "start" },
    `${count(peak)} missing for ${((until - run[0].at) / 1000).toFixed(1)} s${after ? "" : " so far"}`);
}
