// The picture is what the page knows of the cluster, and how far that can be trusted. Every panel draws from it.

import { get, sleep, isFresh, refusesLogin, FRESH_MS } from "./api.js";
import { LATE_MS } from "./lag.js";
import { compareNames, count } from "./words.js";

const POLL_MS = 500;
// The leader calls a node silent after SILENCE_MS. The page stops vouching for it a poll earlier.
const SILENCE_MS = 3000,
  OVERDUE_MS = SILENCE_MS - POLL_MS - 100;
// A node that is cut off waits this long for the leader before each answer.
const LEADER_PATIENCE_MS = 3000;
// The log that this node serves is behind if it lacks what the leader had this long ago.
const SETTLED_MS = 1500;

export const GRADES = {
  current: "lag under 0.25 s",
  behind: "under 2 s",
  late: "more",
  failing: "not ready",
  silent: "silent",
  unknown: "unknown",
};

const openedAt = Date.now();
let answer = null,
  answeredAt = openedAt,
  aliveAt = 0,
  failure = null;
// These outlast an answer without a cluster, so that an election does not empty the page.
let members = [],
  history = "";
// heads has the leader's latest positions with their times, the oldest first.
let heads = [];

// headAt is a position that the leader already had at a time.
const headAt = (time) => heads.findLast((head) => head.time <= time)?.position ?? 0;

function gradeOf({ silent, overdue, state, lag }) {
  if (silent) return "silent";
  if (overdue) return "unknown";
  if (state !== "ready") return "failing";
  if (!lag) return "unknown";
  if (lag.worst_ns / 1e6 >= LATE_MS) return "late";
  return lag.worst_ns / 1e6 < 250 ? "current" : "behind";
}

// share estimates how much of its data a node has fetched, from the disks of the whole nodes of its role.
function share(member, { nodes }) {
  const isWhole = (node) => node.disk_bytes > 0 && node.whole > 0 && node.whole >= node.position && !node.partial;
  const sizes = nodes.filter((node) => node.role === member.role && isWhole(node)).map((node) => node.disk_bytes);
  const wholeBytes = sizes.sort((a, b) => a - b)[sizes.length >> 1];
  return wholeBytes && !member.partial ? { wholeBytes, share: Math.min(0.95, member.disk_bytes / wholeBytes) } : {};
}

// A node that the leader has not heard from is silent only once the leader says so. Until then it is unknown.
function assess(member, cluster, calledSilent) {
  const unheard = member.age_ns < 0,
    silent = unheard ? calledSilent.has(member.name) : member.age_ns / 1e6 >= SILENCE_MS,
    overdue = unheard || member.age_ns / 1e6 >= OVERDUE_MS;
  const filling = !overdue && (member.whole < member.position || (member.position === 0 && cluster.position > 0));
  const node = { ...member, unheard, silent, overdue, filling };
  return { ...node, ...(filling ? share(member, cluster) : {}), grade: gradeOf(node) };
}

// A status is late if the node has stopped, and also while it waits for a leader that has. /healthz tells which.
async function getStatus() {
  const probe = () => get("/healthz").then(() => (aliveAt = Date.now()));
  const probing = setInterval(() => probe().catch(() => {}), POLL_MS);
  return get("/v1/status").finally(() => clearInterval(probing));
}

// A new leader has no address for a node that fell silent just before the election.
function withAddresses(member, earlier) {
  const { sql, http, peer } = member.sql ? member : (earlier.get(member.name) ?? member);
  return { ...member, sql, http, peer };
}

async function poll() {
  const askedAt = Date.now(),
    status = await getStatus(),
    { cluster } = status;
  if (cluster) {
    if (history && history !== `${cluster.id} ${cluster.epoch}`) heads = [];
    history = `${cluster.id} ${cluster.epoch}`;
    heads = [...heads.slice((-2 * SETTLED_MS) / POLL_MS), { time: cluster.unix_ms, position: cluster.position }];
    const calledSilent = new Set(cluster.problems?.map((problem) => problem.about));
    const earlier = new Map(members.map((member) => [member.name, member]));
    members = cluster.nodes
      .map((member) => assess(withAddresses(member, earlier), cluster, calledSilent))
      .sort((a, b) => compareNames(a.name, b.name));
  }
  [answer, answeredAt, failure] = [status, cluster ? askedAt : Date.now(), null];
}

export async function followStatus(redraw) {
  for (; ; await sleep(POLL_MS)) {
    await poll().catch((error) => {
      failure = error;
    });
    redraw();
  }
}

// trust is "live", "partial" if the node answers but reaches no leader, "old" if it does not answer, or "none" yet.
export function trust() {
  const mayWait = answer?.cluster === null || isFresh(aliveAt);
  if (failure || !isFresh(answeredAt, mayWait ? FRESH_MS + LEADER_PATIENCE_MS : FRESH_MS)) return "old";
  if (!answer) return "none";
  return answer.cluster && isFresh(answeredAt) ? "live" : "partial";
}

// picture has `cluster` only while it is live. Otherwise every node is of unknown grade.
export function picture() {
  const now = trust(),
    live = now === "live";
  const lastKnown = members.length > 0 || !answer ? members : [{ ...answer.node, age_ns: 0 }];
  return {
    trust: now,
    answer: now === "partial" && answer.cluster ? { ...answer, cluster: null, findings: [] } : answer,
    answeredAt,
    failure,
    history,
    cluster: live ? answer.cluster : null,
    nodes: live
      ? members
      : lastKnown.map((node) => ({ ...node, grade: "unknown", filling: false, lag: null, hop: null })),
  };
}

// feedsOf names the upstreams from which a node is known to take entries now, the parent first.
export const feedsOf = (node) => (["unknown", "silent"].includes(node?.grade) ? [] : (node?.feeds ?? []));

// doubtOf says why a reader of the log, which is {position, answeredAt, failure}, may lack changes. It may be empty.
export function doubtOf(reader, { trust, answer, cluster, failure }) {
  if (refusesLogin(failure)) return "Not up to date: the node refuses your login.";
  if (reader.failure) return `Not up to date: ${reader.failure}. Trying again.`;
  if (trust === "old" || !isFresh(reader.answeredAt)) return "Not up to date: the node does not answer.";
  if (trust === "none" || reader.position === undefined) return "Reading the log.";
  if (!cluster) return `Later changes may be missing: ${answer.node.name} cannot reach the leader.`;
  if (reader.position >= headAt(cluster.unix_ms - SETTLED_MS) && answer.node.epoch === cluster.epoch) return "";
  return `Later changes are missing: this is up to position ${count(reader.position)} of ${count(cluster.position)}.`;
}
