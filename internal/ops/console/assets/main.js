import { byID, show } from "./dom.js";
import { poll } from "./poll.js";
import { Chart } from "./chart.js";
import { showCluster } from "./cluster.js";
import { Listing } from "./listing.js";
import { followRange, rangeLink } from "./range.js";
import { followTop } from "./top.js";

const chart = new Chart();
const listing = new Listing();

poll({
  url: () => `console/live?after=${chart.latest()?.at ?? 0}`,
  every: () => 250,
  onData(overview) {
    setOffline("");
    chart.add(overview.samples ?? [], overview.user);
    if (overview.counts && chart.latest()) showCluster(overview, chart.latest());
    listing.update(overview);
  },
  onError: setOffline,
});

// Figures that have stopped coming must not look current.
function setOffline(problem) {
  show(byID("offline"), problem);
  byID("offline").hidden = !problem;
  document.body.classList.toggle("stale", Boolean(problem));
}

function followOverview() {
  const stops = [listing.follow(), followTop()];
  return () => stops.forEach((stop) => stop());
}

let leave = () => {};

function route() {
  const find = new URLSearchParams(location.hash.slice(1)).get("find");
  leave();
  byID("overview").hidden = find !== null;
  byID("range").hidden = find === null;
  leave = find === null ? followOverview() : followRange(find);
}

byID("find").addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = rangeLink(event.target.elements.find.value);
});
addEventListener("hashchange", route);
route();
