// The paged list of ranges.
import { byID, count, html, muted, show, table, tabs } from "./dom.js";
import { poll } from "./poll.js";
import { holder, problemNames, problemPills, rangeLink, startKey } from "./range.js";

// The worst comes first.
const filters = { ...problemNames, all: "All" };

export class Listing {
  #counts = null;
  #every = 1000;
  // Until the reader chooses a filter, the list follows the worst problem.
  #chosen = null;
  #filter = null;
  // #trail has what was asked for each page up to this one, and #resume asks for the next.
  #trail = [""];
  #resume = "";
  #visible = false;
  #stop = () => {};

  constructor() {
    byID("previous").onclick = () => this.#turn(this.#trail.slice(0, -1));
    byID("next").onclick = () => this.#turn([...this.#trail, this.#resume]);
  }

  update({ counts, refresh_ms }) {
    if (!counts) return;
    [this.#counts, this.#every] = [counts, 2 * refresh_ms];
    this.#choose(this.#chosen);
  }

  // follow keeps the list current until the function that it returns is called.
  follow() {
    this.#visible = true;
    this.#load();
    return () => {
      this.#visible = false;
      this.#stop();
    };
  }

  #choose(chosen) {
    this.#chosen = chosen;
    const filter = chosen ?? Object.keys(filters).find((name) => this.#counts[name] > 0) ?? "all";
    const choices = Object.entries(filters).map(([name, label]) =>
      [name, label, html("span", { class: `badge ${this.#counts[name] ? name : ""}` }, count(this.#counts[name]))]);
    tabs(byID("filters"), choices, filter, (picked) => this.#choose(picked));
    if (filter !== this.#filter) {
      [this.#filter, this.#trail] = [filter, [""]];
      this.#load();
    }
  }

  #turn(trail) {
    [this.#chosen, this.#trail] = [this.#filter, trail];
    this.#load();
  }

  #load() {
    this.#stop();
    if (!this.#visible || !this.#filter) return;
    byID("next").disabled = true;
    byID("previous").disabled = this.#trail.length === 1;
    byID("ranges").ariaBusy = true;
    this.#stop = poll({
      url: () => `console/ranges?filter=${this.#filter}&resume=${this.#trail.at(-1)}`,
      every: () => this.#every,
      onData: ({ ranges, resume }) => this.#show(ranges ? rows(ranges) : note("No range is in this state."), resume),
      onError: (problem) => this.#show(note(problem), ""),
    });
  }

  #show(content, resume) {
    this.#resume = resume;
    byID("next").disabled = !resume;
    byID("ranges").ariaBusy = false;
    show(byID("page"), `Page ${this.#trail.length}`);
    show(byID("ranges"), content);
  }
}

const note = (text) => html("p", { class: "empty" }, text);

const rows = (ranges) =>
  table(["Range", "First key", "State", "Holder", "Home", "The keeper's reason"], ranges.map((r) => [
    [html("a", { href: rangeLink(r.id) }, r.id), r.system && muted(" system")],
    startKey(r), problemPills(r), holder(r), r.preferred?.[0] ?? muted("anywhere"), r.reason,
  ]));
