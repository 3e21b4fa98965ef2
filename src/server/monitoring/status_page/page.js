// Polls the member's read-only routes, and shows their replies with their age.

import { recordTotals } from "./bill.js";
import { createElement } from "./chart.js";
import { formatAge, formatBytes, formatNumber, formatSeconds, formatTimeAgo } from "./format.js";
import { addSamples, getLastSampleTime } from "./plots.js";
import { showTableHealth } from "./table_health.js";
import { getElement, setChildren, showCollector, showMembers, showSources } from "./tables.js";

// Together they show an outage within 3 s, even on a member that makes no other request.
const STATUS_POLL_INTERVAL_MS = 400;
const HEALTH_POLL_INTERVAL_MS = 1500;
const HISTORY_POLL_INTERVAL_MS = 2000;
const TABLES_POLL_INTERVAL_MS = 3000;
const MAX_STATUS_DELAY_MS = 2500;
const MAX_HEALTH_DELAY_MS = 4500;
const MAX_TABLES_DELAY_MS = 7000;
const REQUEST_TIMEOUT_MS = 15000;
const SHOWN_PROBLEM_COUNT = 8;
const TABLE_LIMITS = [15, 100, 1000];
const SEARCH_DELAY_MS = 200;
// A measurement reads every manifest, so in a larger pool it waits for a click.
const MAX_AUTOMATIC_USAGE_PART_COUNT = 2000;
const USAGE_POLL_INTERVAL_MS = 10000;

/** The newest reply of a route, and the error of the newest request. */
class Resource {
  document = null;
  error = null;
  receivedAt = Date.now();
  requestedAt = Date.now();
  isLoading = false;

  constructor(getPath, { hasTimeout = true, onReply = () => {} } = {}) {
    Object.assign(this, { getPath, hasTimeout, onReply });
  }

  async refresh() {
    const token = sessionStorage.getItem("token");
    const path = this.getPath();
    Object.assign(this, { isLoading: true, requestedAt: Date.now(), path });
    try {
      const response = await fetch(path, {
        headers: token ? { Authorization: `Bearer ${token}` } : {},
        signal: this.hasTimeout ? AbortSignal.timeout(REQUEST_TIMEOUT_MS) : null,
      });
      const body = await response.json();
      // The reply to an earlier search can arrive last.
      if (path !== this.path) return;
      this.error = response.ok ? (body.pool_error ?? null) : body.error;
      if (!this.error) Object.assign(this, { document: body, receivedAt: Date.now() });
    } catch {
      this.error = { code: "unreachable", message: "the member does not answer" };
    }
    this.isLoading = false;
    if (!this.error) this.onReply(this.document);
    renderPage();
  }

  /** Only a failed or overdue request counts, because a hidden tab makes none. */
  isStale(maxDelayMs) {
    return this.error !== null || (this.isLoading && Date.now() - this.requestedAt > maxDelayMs);
  }

  getAgeSeconds() {
    return (Date.now() - this.receivedAt) / 1000;
  }
}

const status = new Resource(() => "v1/status");
const health = new Resource(() => "v1/health", {
  onReply: (reply) => [recordTotals, refreshUsageIfSmall].forEach((handleReply) => handleReply(reply)),
});
const tableQuery = { search: "", limit: TABLE_LIMITS[0] };
const tables = new Resource(() => `v1/health/tables?${new URLSearchParams(tableQuery)}`, {
  // Up to 1,000 rows are too many for each call of renderPage().
  onReply: (list) => showTableHealth(list, tableQuery.search, TABLE_LIMITS.at(-1)),
});
const usage = new Resource(() => "v1/usage", { hasTimeout: false });
const history = new Resource(() => `v1/history?after=${getLastSampleTime()}`, {
  onReply: ({ samples }) => addSamples(samples),
});
let tokenError = "";

function refreshUsageIfSmall({ members, collector }) {
  const counts = members.map((member) => member.status?.part_count ?? member.retained_part_count);
  const isSmall = Math.max(collector.indexed_blob_count, ...counts) <= MAX_AUTOMATIC_USAGE_PART_COUNT;
  const isDue = !(usage.document || usage.error) || Date.now() - usage.requestedAt > USAGE_POLL_INTERVAL_MS;
  if (isSmall && isDue && !usage.isLoading) usage.refresh();
}

function listProblems() {
  const makeCritical = (message) => ({ severity: "critical", message });
  if (status.isStale(MAX_STATUS_DELAY_MS)) {
    const age = status.document ? `; this page is ${formatAge(status.receivedAt)} old` : "";
    return [makeCritical(`${status.document?.member ?? "the member"} does not answer${age}`)];
  }
  const { member, state, problems } = status.document;
  if (health.isStale(MAX_HEALTH_DELAY_MS)) {
    const age = formatAge(health.receivedAt);
    const cause = health.error?.message ?? "the request is pending";
    return [...problems, makeCritical(`the pool's state has been unavailable for ${age}: ${cause}`)];
  }
  // The status has this process's own problems sooner.
  const ownStatus = health.document?.members.find(({ name }) => name === member)?.status;
  const ownProblems = [...problems, ...(state === "standby" ? [] : (ownStatus?.problems ?? []))];
  const isOther = (problem) =>
    problem.member !== member || !ownProblems.some(({ kind }) => kind === problem.kind);
  return [...problems, ...(health.document?.problems.filter(isOther) ?? [])];
}

function showHealth() {
  const problems = listProblems().sort((left, right) => left.severity.localeCompare(right.severity));
  const severity = problems[0]?.severity ?? (health.document ? "healthy" : "unknown");
  const headlines = {
    critical: "The pool is unhealthy",
    warning: "The pool is degraded",
    healthy: "The pool is healthy",
    unknown: "Checking the pool",
  };
  const lines = problems.slice(0, SHOWN_PROBLEM_COUNT).map((problem) => problem.message);
  if (problems.length > lines.length) {
    lines.push(`blobpool status lists ${problems.length - lines.length} more`);
  }
  getElement("health").dataset.severity = severity;
  setChildren("health", [
    createElement("h2", {}, headlines[severity]),
    createElement("ul", {}, ...lines.map((line) => createElement("li", {}, line))),
  ]);
}

function showFigures(id, figures) {
  const createCard = ([label, value]) =>
    createElement(
      "div",
      { class: "card" },
      createElement("dt", {}, label),
      createElement("dd", {}, value),
    );
  setChildren(id, Object.entries(figures).map(createCard));
}

const getMemberTables = () => (tables.isStale(MAX_TABLES_DELAY_MS) ? [] : (tables.document?.members ?? []));

function showStatus(member) {
  document.title = `${member.member} · blobpool`;
  setChildren("member", [member.member]);
  const hasOutage = member.state === "live" && ["unavailable", "stalled"].includes(member.store.state);
  const ownState = hasOutage ? "storage outage" : member.state;
  const state = status.isStale(MAX_STATUS_DELAY_MS) ? "unreachable" : ownState;
  getElement("state").textContent = getElement("state").dataset.state = state;
  setChildren("details", [
    `epoch ${member.epoch} · generation ${member.generation} · version ${member.version}`,
  ]);
  // The status also counts the tables that hold a mount's own files.
  const counts = getMemberTables().find(({ name, error }) => name === member.member && !error)?.table_counts_by_state;
  const tableCount = counts ? Object.values(counts).reduce((sum, count) => sum + count, 0) : member.table_count;
  showFigures("summary", {
    Tables: formatNumber(tableCount),
    Parts: formatNumber(member.part_count),
    "Logical size": formatBytes(member.bytes),
    "Lease margin": formatSeconds(member.lease_margin_seconds),
    "Lease lapses": formatNumber(member.lease_lapse_count),
  });
  showSources(member);
}

function formatUsage(pool) {
  const ratio = pool.physical_bytes > 0 ? pool.logical_bytes / pool.physical_bytes : 1;
  return [
    `Deduplication ${formatNumber(+ratio.toFixed(1))}×`,
    `${formatBytes(pool.logical_bytes)} in all members`,
    `${formatBytes(pool.physical_bytes)} stored`,
    `${formatBytes(pool.reclaimable_bytes)} reclaimable`,
    ...(pool.retained_bytes > 0 ? [`${formatBytes(pool.retained_bytes)} only in stopped members`] : []),
    `measured ${formatTimeAgo(usage.getAgeSeconds())}`,
  ].join(" · ");
}

function showTablesAge() {
  const isStale = tables.isStale(MAX_TABLES_DELAY_MS);
  getElement("tables").classList.toggle("stale", isStale);
  const age = tables.document ? `as of ${formatTimeAgo(tables.getAgeSeconds())}` : "unknown";
  setChildren("tables-age", isStale ? [`${age}: ${tables.error?.message ?? "the request is pending"}`] : []);
}

function showPool() {
  const isStale = health.isStale(MAX_HEALTH_DELAY_MS);
  for (const id of ["pool", "collector-card"]) getElement(id).classList.toggle("stale", isStale);
  const age = health.document ? `as of ${formatTimeAgo(health.getAgeSeconds())}` : "unknown";
  for (const id of ["members-age", "collector-age"]) setChildren(id, isStale ? [age] : []);
  if (health.document) {
    showMembers(health.document.members, getMemberTables());
    showCollector(health.document.collector);
  }
  setChildren("usage", [usage.document ? formatUsage(usage.document) : "The pool is not measured yet"]);
  setChildren("usage-error", usage.error ? [`The measurement failed: ${usage.error.message}`] : []);
  // A disabled button would lose the focus.
  getElement("measure").ariaDisabled = usage.isLoading;
}

function renderPage() {
  const needsToken = status.error?.code === "unauthorized";
  const hasToken = sessionStorage.getItem("token") !== null;
  const message = tokenError || (needsToken && hasToken ? "The token is not valid." : "");
  Object.assign(getElement("error"), { textContent: message, hidden: !message });
  getElement("login").hidden = !needsToken;
  getElement("sign-out").hidden = needsToken || !hasToken;
  getElement("health").hidden = needsToken || !(status.document || status.error);
  const main = document.querySelector("main");
  main.hidden = needsToken || !status.document;
  main.classList.toggle("stale", status.isStale(MAX_STATUS_DELAY_MS));
  if (!getElement("health").hidden) showHealth();
  if (main.hidden) return;
  showStatus(status.document);
  showPool();
  showTablesAge();
}

function refreshResources() {
  for (const resource of [status, health, tables, history]) resource.refresh();
}

/** A hidden tab makes no requests. */
async function pollForever(resource, intervalMs) {
  for (;;) {
    if (!document.hidden) await resource.refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  const code = token.match(/[^ -~]/u)?.[0].codePointAt(0).toString(16).toUpperCase();
  tokenError = code ? `The token is not valid: it has the character U+${code.padStart(4, "0")}.` : "";
  if (!code) sessionStorage.setItem("token", token);
  refreshResources();
};
getElement("sign-out").onclick = () => {
  sessionStorage.removeItem("token");
  location.reload();
};
getElement("measure").onclick = () => usage.isLoading || usage.refresh();
let searchTimer;
getElement("search").oninput = ({ target }) => {
  clearTimeout(searchTimer);
  searchTimer = setTimeout(() => {
    Object.assign(tableQuery, { search: target.value.trim(), limit: TABLE_LIMITS[0] });
    tables.refresh();
  }, SEARCH_DELAY_MS);
};
getElement("more-tables").onclick = () => {
  tableQuery.limit = TABLE_LIMITS.find((limit) => limit > tableQuery.limit) ?? tableQuery.limit;
  tables.refresh();
};
document.onvisibilitychange = () => document.hidden || refreshResources();

pollForever(status, STATUS_POLL_INTERVAL_MS);
pollForever(health, HEALTH_POLL_INTERVAL_MS);
pollForever(tables, TABLES_POLL_INTERVAL_MS);
pollForever(history, HISTORY_POLL_INTERVAL_MS);
// Ages grow while no reply arrives.
setInterval(renderPage, STATUS_POLL_INTERVAL_MS);
