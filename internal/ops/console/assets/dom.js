// Elements are built from nodes and strings, never from markup, so a key is always text.

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name === "style") Object.assign(element.style, value);
    else if (value !== undefined) element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) => fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
export const byID = (id) => document.getElementById(id);

// show makes parent's children equal to the given ones. It keeps the nodes that are
// there, since replacing one would lose a click, a selection or the focus.
export function show(parent, ...children) {
  const wanted = [...html("div", {}, children).childNodes];
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((next, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(next);
    else if (old.isEqualNode(next)) return;
    else if (old instanceof Element && old.cloneNode().isEqualNode(next.cloneNode())) show(old, [...next.childNodes]);
    else old.replaceWith(next);
  });
}

// tabs shows [value, ...label] choices. A click reaches onPick.
export function tabs(parent, choices, chosen, onPick) {
  parent.onclick = (event) => {
    const button = event.target.closest("button");
    if (button) onPick(button.value);
  };
  show(parent, choices.map(([value, ...label]) => html("button", { value, "aria-pressed": value === chosen }, label)));
}

// table aligns the columns whose heading starts with "#" as numbers.
export function table(headings, rows) {
  const kind = (i) => ({ class: headings[i].startsWith("#") ? "number" : undefined });
  return html("table", {},
    html("thead", {}, html("tr", {}, headings.map((heading, i) => html("th", kind(i), heading.replace("#", ""))))),
    html("tbody", {}, rows.map((cells) => html("tr", {}, cells.map((cell, i) => html("td", kind(i), cell))))));
}

// bar draws [tone, share] parts side by side.
export const bar = (...parts) =>
  html("div", { class: "bar" }, parts.filter(([, share]) => share > 0).map(([tone, share]) => html("i", { class: tone, style: { width: `${(100 * share).toFixed(1)}%` } })));

export const muted = (...text) => html("span", { class: "muted" }, text);
export const pill = (tone, text) => html("span", { class: `pill ${tone}` }, text);
export const count = (n) => Math.round(n).toLocaleString("en-US");
export const counted = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;
export const clock = (at, fractionalSecondDigits) =>
  new Date(at).toLocaleTimeString("en-GB", { hour: "2-digit", minute: "2-digit", second: "2-digit", fractionalSecondDigits });
