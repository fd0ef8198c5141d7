// All that the reader has chosen is in the address, so a reload keeps it and a link can be sent.

import { html } from "./dom.js";

// route has any of node, database, branch and position.
export const route = () => Object.fromEntries(new URLSearchParams(location.hash.slice(1)));

// linkTo is the present address with some choices changed. An empty value drops a choice.
export const linkTo = (changes) =>
  `#${new URLSearchParams(Object.entries({ ...route(), ...changes }).filter(([, value]) => value !== ""))}`;

export const nodeLink = (name) =>
  html("a", { href: linkTo({ node: name }), "data-key": name, "data-reveals": "node" }, name);

export const nodeLinks = (names) => html("span", { class: "names" }, ...names.flatMap((name) => [nodeLink(name), " "]));
