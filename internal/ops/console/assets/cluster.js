// The verdict, the totals, and the regions with their nodes.
import { bar, byID, count, counted, html, muted, pill, show } from "./dom.js";

const tones = { serving: "home", silent: "missing", "not ready": "missing" };

export function showCluster(overview, now) {
  const nodes = overview.nodes ?? [];
  const self = nodes.find((n) => n.id === overview.self);
  show(byID("viewpoint"), self && `as seen from node ${self.id} in ${self.region}`);

  const [tone, words] = verdict(overview, now);
  byID("verdict").className = `pill ${tone}`;
  show(byID("verdict"), words);

  const share = (n) => `${(Math.floor((1000 * n) / now.of) / 10 || 0)}%`;
  show(byID("totals"),
    total("home", "At home", now.home, share(now.home)),
    total("away", "Away", now.away, share(now.away)),
    total("missing", "No lease", now.missing, share(now.missing)),
    html("p", { class: "muted" }, counted(overview.user, "user range"), html("br", {}),
      html("span", { class: now.system < overview.system ? "alarm" : undefined }, `${Math.min(now.system, overview.system)} of ${overview.system} system ranges leased`)));

  const most = Math.max(1, ...nodes.map((n) => n.home + n.away));
  show(byID("regions"), [...Map.groupBy(nodes, (n) => n.region)].map(([name, members]) => region(name, members, most)));
}

function verdict({ system, counts, missing_spans, findings }, now) {
  const down = now.down?.length ?? 0;
  const nodes = down ? ` · ${counted(down, "node")} down` : "";
  const missing = now.missing + Math.max(0, system - now.system);
  if (missing_spans) return ["missing", `No copy of some keys answers${nodes}`];
  // A lease on the move is missing from one sample, and from no survey.
  if (missing && (down || counts["no-lease"])) return ["missing", `${counted(missing, "range")} without a lease${nodes}`];
  if (counts["at-risk"]) return ["away", `${counted(counts["at-risk"], "range")} one failure from unavailable${nodes}`];
  if (counts["region-bound"]) return ["away", `${counted(counts["region-bound"], "range")} would not survive a lost region${nodes}`];
  if (now.away) return ["away", `${counted(now.away, "lease")} away from home${nodes}`];
  if (findings) return ["away", `${counted(findings, "problem")} that leasekeeper status explains${nodes}`];
  if (missing) return ["plain", `${counted(missing, "lease")} changing hands`];
  return [down ? "away" : "home", `Every lease is at home${nodes}`];
}

const total = (tone, label, n, share) =>
  html("div", { class: `total ${tone} ${n ? "" : "zero"}` }, html("span", { class: "label" }, label), html("b", {}, count(n)), muted(share));

function region(name, nodes, most) {
  const sum = (figure) => nodes.reduce((all, n) => all + figure(n), 0);
  const up = sum((n) => tones[n.state] !== "missing");
  // Rows for 30 nodes would push everything else off the screen.
  const dense = nodes.length > 8;
  return html("div", { class: "card" },
    html("div", { class: "heading" },
      html("h2", {}, name),
      html("span", { class: up < nodes.length ? "alarm" : "muted" }, `${up} of ${nodes.length} up`),
      html("span", { class: "muted end" }, `${counted(sum((n) => n.home + n.away), "lease")} · ${count(sum((n) => n.load))} req/s`)),
    html("div", { class: dense ? "tiles" : "rows" }, nodes.map((n) => (dense ? tile : row)(n, most))));
}

const leaseBar = (n, most) => bar(["home", n.home / most], ["away", n.away / most]);

const describe = (n) => `node ${n.id} at ${n.addr}: ${n.state}${n.why && `: ${n.why}`}`;

function row(n, most) {
  const tone = tones[n.state] ?? "away";
  return html("div", { class: `node ${tone}`, title: describe(n) },
    html("span", { class: "label" }, `Node ${n.id}`),
    n.why
      ? html("div", { class: "state wide" }, pill(tone, n.state), html("span", { class: "why" }, n.state === "silent" ? `no answer from ${n.addr}` : n.why))
      : [
        html("div", { class: "state" }, n.state !== "serving" && pill(tone, n.state), leaseBar(n, most)),
        html("span", { class: "system", title: "System leases" }, n.system > 0 && `+${n.system} sys`),
        html("b", {}, count(n.home + n.away)),
      ]);
}

const tile = (n, most) =>
  html("div", { class: `tile ${tones[n.state] ?? "away"}`, title: describe(n) },
    muted(n.id), html("b", {}, n.state === "silent" ? "?" : count(n.home + n.away)), leaseBar(n, most));
