// One range: its lease's timeline, its replicas and its traffic.
import { bar, byID, clock, count, html, muted, pill, show, table } from "./dom.js";
import { poll } from "./poll.js";

export const problemNames = { "no-lease": "No lease", "at-risk": "At risk", away: "Away", "under-replicated": "Under-replicated", "region-bound": "Region-bound" };
const stageNames = { lease_wait: "Waiting for a lease", replication: "Replication", apply: "Apply", read: "Read" };

export const rangeLink = (find) => `#${new URLSearchParams({ find })}`;
export const holder = (r) => (r.holder ? [`Node ${r.holder} `, muted(r.region)] : muted("none"));
export const startKey = (r) => (r.start ? key(r.start) : muted("(start)"));
export const problemPills = (r) =>
  r.problems.length ? Object.keys(problemNames).filter((p) => r.problems.includes(p)).map((p) => pill(p, problemNames[p])) : pill("home", "OK");

const key = (text) => html("code", { title: text }, text);
const card = (title, aside, ...content) => html("section", { class: "card" }, html("div", { class: "heading" }, html("h2", {}, title), muted(aside)), content);
const empty = (text) => html("p", { class: "empty" }, text);
const scrolled = (content) => html("div", { class: "scroll" }, content);

// followRange keeps the page current until the function that it returns is called.
export function followRange(find) {
  const page = (...content) => show(byID("range"), html("a", { href: "#", class: "back" }, "← Cluster"), content);
  page();
  return poll({
    url: () => `console/range?${new URLSearchParams({ find })}`,
    every: () => 1000,
    onData: (r) => page(summary(r), timeline(r), replicas(r), html("div", { class: "pair" }, stages(r), groups(r))),
    onError: (problem) => page(html("section", { class: "card" }, empty(problem))),
  });
}

function summary(r) {
  const fact = (name, value) => html("div", {}, html("dt", {}, name), html("dd", {}, value));
  return html("section", { class: "card" },
    html("div", { class: "heading" }, html("h1", {}, `${r.system ? "System range" : "Range"} ${r.id}`), problemPills(r),
      html("span", { class: "bounds" }, startKey(r), muted(" up to "), r.end ? key(r.end) : muted("(end)"))),
    html("dl", {},
      fact("Holder", holder(r)), fact("Leader", r.leader ? `Node ${r.leader}` : muted("none known")), fact("Sequence", r.seq),
      fact("Preferred", r.preferred?.join(", then ") ?? muted("anywhere")), fact("Load", `${count(r.load)} req/s`), fact("The keeper's reason", r.reason)));
}

// timeline gives each tenure a column of the same width. On a true scale, a
// handover of 50 ms would vanish beside a tenure of a day.
function timeline(r) {
  const history = r.history ?? [];
  const tenures = [...Map.groupBy(history, (c) => c.seq).values()];
  if (!tenures.length) return card("Lease timeline", "", empty("No replica has seen the lease change since it started."));
  const regions = new Map(r.replicas.map((m) => [m.node, m.region]));
  const nodes = [...new Set([...regions.keys(), ...history.map((c) => c.holder)])];

  const tenure = (changes, i) => {
    const [first] = changes, next = tenures[i + 1]?.[0];
    const released = changes.find((c) => c.event === "released");
    const ending = released ? "released" : next || !r.holder ? "lost" : "held";
    const lasted = first.event === "acquired" && (released ?? next) && duration(new Date((released ?? next).time) - new Date(first.time));
    const region = regions.get(first.holder);
    const tone = !region ? "gone" : !r.preferred || r.preferred[0] === region ? "home" : "away";
    return html("div", { class: `tenure ${tone} ${ending}`, style: { gridRow: nodes.indexOf(first.holder) + 1, gridColumn: i + 2 } },
      html("b", {}, `#${first.seq}`), ending === "held" ? "holds it now" : ending === "lost" ? "lost" : `released${lasted ? ` after ${lasted}` : ""}`);
  };
  const lanes = html("div", { class: "lanes", style: { gridTemplateColumns: `130px repeat(${tenures.length}, minmax(90px, 1fr))` } },
    nodes.map((node, i) => html("div", { class: "lane", style: { gridRow: i + 1 } }, node ? `Node ${node} ` : "", muted(regions.get(node) ?? "removed"))),
    tenures.map(tenure),
    tenures.map(([first], i) => html("time", { style: { gridRow: nodes.length + 1, gridColumn: i + 2 } }, clock(first.time, 1))));

  return card("Lease timeline", "one column for each tenure", scrolled(lanes),
    scrolled(table(["Time", "#Sequence", "Event", "Cause"], history.toReversed().map((c) => [
      clock(c.time, 3), c.seq, `Node ${c.holder} ${c.event} it${c.target ? ` to node ${c.target}` : ""}`,
      c.cause || muted("unknown: that node is silent, or has restarted"),
    ]))));
}

function duration(ms) {
  const [unit, size] = [["days", 86_400_000], ["h", 3_600_000], ["min", 60_000]].find(([, size]) => ms >= 2 * size) ?? ["s", 1000];
  return `${(ms / size).toFixed(unit === "s" ? 1 : 0)} ${unit}`;
}

const replicas = (r) =>
  card("Replicas", "", scrolled(table(["Node", "Role", "#Lag", "State", "The keeper's reason"], r.replicas.map((m) => [
    [`Node ${m.node} `, muted(m.region)], m.role, m.lag ?? muted("?"),
    html("span", { class: ["serving", "caught up", "answered"].includes(m.state) ? undefined : "alarm" }, m.state), m.reason,
  ]))));

const traffic = (r, title, headings, rows) =>
  card(title, `last ${r.window_s} s, from a sample`, rows ? scrolled(table(headings, rows)) : empty("No request was sampled."));
const share = (part) => html("div", { class: "share" }, bar(["plain", part]), `${Math.round(100 * part)}%`);

const stages = (r) =>
  traffic(r, "Where requests spend their time", ["Stage", "#Requests", "#Mean", "#Longest", "Share of time"],
    r.stages?.map((s) => [stageNames[s.stage], count(s.requests), `${s.mean_ms.toFixed(2)} ms`, `${s.longest_ms.toFixed(1)} ms`, share(s.share)]));

const groups = (r) =>
  traffic(r, "Busiest key groups", ["Group", "#Requests", "Share"], r.groups?.map((g) => [key(g.group), count(g.requests), share(g.share)]));
