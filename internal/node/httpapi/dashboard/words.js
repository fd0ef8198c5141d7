// How numbers, times and names are written.

export const count = (n) => n.toLocaleString("en");

// brief keeps the last six digits of a number from after a promotion, since a table has no room for all sixteen.
export const brief = (n, write = count) => (n < 1e12 ? write(n) : `…${write(n).match(/\d{3},?\d{3}$/)[0]}`);

export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function duration(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120e3) return `${+(ms / 1000).toFixed(ms < 10e3 ? 1 : 0)} s`;
  return ms < 7200e3 ? `${Math.round(ms / 60e3)} min` : `${Math.round(ms / 3600e3)} h`;
}

export function bytes(n) {
  const power = Math.min(4, Math.max(1, Math.floor(Math.log2(n) / 10)));
  return `${+(n / 1024 ** power).toPrecision(3)} ${["KiB", "MiB", "GiB", "TiB"][power - 1]}`;
}

// utc reads the same to everyone who is sent a link, wherever they are.
export const utc = (time) => new Date(time).toISOString().slice(0, 19).replace("T", " ");

export const shortRef = (ref) => ref.replace(/^refs\/heads\/(?!refs\/)/, "");

export const compareNames = new Intl.Collator("en", { numeric: true }).compare;
