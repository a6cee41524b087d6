// The busiest callers and key groups.
import { byID, count, counted, html, muted, show, table } from "./dom.js";
import { poll } from "./poll.js";

const note = (text) => html("p", { class: "empty" }, text);
const rate = (n) => (n > 0 && n < 10 ? n.toFixed(1) : count(n));

const listed = (headings, rows, cells) =>
  rows ? table([...headings, "#Reads/s", "#Writes/s"], rows.map((r) => [...cells(r), rate(r.reads), rate(r.writes)])) : note("No requests in the last few seconds.");

// followTop keeps both lists current until the function that it returns is called.
export const followTop = () =>
  poll({
    url: () => "console/top",
    every: () => 2500,
    onData({ callers, groups, silent }) {
      show(byID("top-note"), silent > 0 && `Without ${counted(silent, "silent node")}`);
      show(byID("top-callers"), listed(["Caller", "Host"], callers, (r) => [r.name || muted("no certificate"), r.host]));
      show(byID("top-groups"), listed(["Key group"], groups, (r) => [html("code", {}, r.name)]));
    },
    onError(problem) {
      for (const id of ["top-callers", "top-groups"]) show(byID(id), note(problem));
    },
  });
