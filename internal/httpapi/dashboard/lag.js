// A node's lag is how long it had lacked a change when it last reported. Only this browser's clock is used:
// it notes when each position first showed, and the leader says how old each report is.

const SILENCE_MS = 3000;
const KEPT_SIGHTINGS = 20000;

export const GRADES = [
  ["current", "under 0.25 s"], ["behind", "under 2 s"], ["late", "later"], ["failing", "not ready"], ["silent", "silent"],
];

// Positions in rising order, each with the time at which it was first known to exist.
const sightings = [];

export function sight(position) {
  if (sightings.length === 0 || position > sightings.at(-1).position) sightings.push({ position, at: performance.now() });
  if (sightings.length > 2 * KEPT_SIGHTINGS) sightings.splice(1, KEPT_SIGHTINGS);
}

export function forgetSightings() {
  sightings.length = 0;
}

// measure adds `lag`, in milliseconds, and `grade` to a member of the cluster.
export function measure(member) {
  const age = member.age_ns / 1e6;
  const silent = age < 0 || age >= SILENCE_MS;
  const firstLacked = sightings[sightings.findLastIndex((s) => s.position <= member.position) + 1];
  const lag = firstLacked ? Math.max(0, performance.now() - (silent ? 0 : age) - firstLacked.at) : 0;
  let grade = lag < 250 ? "current" : lag < 2000 ? "behind" : "late";
  if (member.state !== "ready") grade = "failing";
  return { ...member, lag, grade: silent ? "silent" : grade };
}
