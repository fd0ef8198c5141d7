// An answer is old after this long, which leaves time to show that within three seconds.
export const FRESH_MS = 2500;

export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));

// isFresh uses the wall clock, which also runs while a laptop sleeps.
export const isFresh = (since, limit = FRESH_MS) => Math.abs(Date.now() - since) < limit;

// get throws an error whose `status` is the HTTP code, if the node refused.
export async function get(path, query = {}, signal = undefined) {
  const timeout = AbortSignal.timeout(10e3);
  const response = await fetch(`${location.origin}${path}?${new URLSearchParams(query)}`, {
    signal: signal ? AbortSignal.any([signal, timeout]) : timeout,
    cache: "no-store",
  }).catch(() => {
    throw new Error("the node does not answer");
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error), { status: response.status });
  return body;
}

// back returns the position that leaves n entries up to that of an answer. It steps over what promotions have skipped.
export function back({ position, holes = [] }, n) {
  for (const { after, next } of holes.toReversed()) {
    if (position - n >= next) break;
    [position, n] = [after, n - (position - next + 1)];
  }
  return Math.max(0, position - n);
}

export const refusesLogin = (error) => [401, 403].includes(error?.status);

// A request that is malformed, or beyond the user's rights, would only be refused again.
export const isFinal = (error) => [400, 403].includes(error.status);
