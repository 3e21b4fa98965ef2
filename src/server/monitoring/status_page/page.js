// Polls the member's read-only routes and shows their replies.

import { Chart, createElement, formatTime } from "./chart.js";

const MEMBER_POLL_INTERVAL_MS = 2000;
// Each poll of the pool reads every member's head from the bucket.
const POOL_POLL_INTERVAL_MS = 10000;
const REQUEST_TIMEOUT_MS = 15000;
const HISTORY_SPAN_MS = 30 * 60 * 1000;
const RATE_WINDOW_SAMPLE_COUNT = 3;
const SHOWN_ROUND_COUNT = 8;

const getElement = (id) => document.getElementById(id);
const formatNumber = (value) =>
  value.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 2 : 0 });
const formatSeconds = (value) =>
  value > 0 && value < 1 ? `${Math.round(value * 1000)} ms` : `${+value.toFixed(1)} s`;
const formatRate = (value) => `${formatNumber(+value.toFixed(1))}/s`;
const formatRatio = (value) => `${formatNumber(value)}×`;

function formatBytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const index = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), units.length - 1);
  return `${+(value / 1024 ** index).toFixed(index === 0 ? 0 : 1)} ${units[index]}`;
}

/** Returns a function that gives the per-second rate of a counter, which a restart resets. */
function makeRateGetter(field) {
  return (sample, index, samples) => {
    const earlier = samples[Math.max(index - RATE_WINDOW_SAMPLE_COUNT, 0)];
    const seconds = (sample.time_ms - earlier.time_ms) / 1000;
    return seconds > 0 ? Math.max(sample[field] - earlier[field], 0) / seconds : 0;
  };
}

function getDeduplicationRatio(sample) {
  const storedBytes = sample.written_bytes - sample.deduplicated_bytes;
  return storedBytes > 0 ? sample.written_bytes / storedBytes : 1;
}

const charts = [
  {
    title: "Lease margin",
    series: { remaining: (sample) => sample.lease_margin_seconds },
    format: formatSeconds,
    minTop: 5,
  },
  {
    title: "Replica lag",
    series: { "slowest source": (sample) => sample.replica_lag_seconds },
    format: formatSeconds,
    minTop: 0.1,
  },
  {
    title: "Client traffic",
    series: { written: makeRateGetter("written_bytes"), read: makeRateGetter("read_bytes") },
    format: (value) => `${formatBytes(value)}/s`,
    minTop: 1024,
    isBinary: true,
  },
  {
    title: "Store requests",
    series: {
      sent: makeRateGetter("store_request_count"),
      throttled: makeRateGetter("throttled_request_count"),
    },
    format: formatRate,
    minTop: 2,
  },
  {
    title: "Transactions",
    series: { committed: makeRateGetter("transaction_count") },
    format: formatRate,
    minTop: 2,
  },
  {
    title: "Ref lane depth",
    series: { waiting: (sample) => sample.lane_depth },
    format: formatNumber,
    minTop: 2,
  },
  {
    title: "Deduplication ratio",
    series: { "written ÷ uploaded": getDeduplicationRatio },
    format: formatRatio,
    minTop: 2,
  },
  {
    title: "Pool at the last round",
    series: {
      reachable: (sample) => sample.pool_physical_bytes,
      "to delete": (sample) => sample.gc_backlog_bytes,
    },
    format: formatBytes,
    minTop: 1024,
    isBinary: true,
  },
].map((definition) => new Chart(getElement("charts"), definition));

let samples = [];

async function fetchDocument(path) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(body.error.message), { code: body.error.code });
  return body;
}

function showAlert(id, message) {
  Object.assign(getElement(id), { textContent: message, hidden: !message });
}

function showState(badge, state) {
  badge.textContent = badge.dataset.state = state;
  return badge;
}

function showTable(id, header, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  getElement(id).hidden = rows.length === 0;
  getElement(id).replaceChildren(createRow("th", header), ...rows.map((row) => createRow("td", row)));
}

function showStatus(status) {
  document.title = `${status.member} · blobpool`;
  getElement("member").textContent = status.member;
  showState(getElement("state"), status.state);
  getElement("details").textContent =
    `epoch ${status.epoch} · generation ${status.generation} · version ${status.version}`;
  showAlert("error", status.mount_error?.message ?? "");
  const figures = {
    Tables: formatNumber(status.table_count),
    Parts: formatNumber(status.part_count),
    "Logical size": formatBytes(status.bytes),
    Deduplication: formatRatio(samples.length > 0 ? getDeduplicationRatio(samples.at(-1)) : 1),
    "Lease margin": formatSeconds(status.lease_margin_seconds),
    "Lease lapses": formatNumber(status.lease_lapse_count),
  };
  getElement("summary").replaceChildren(
    ...Object.entries(figures).map(([label, value]) =>
      createElement(
        "div",
        { class: "card" },
        createElement("dt", {}, label),
        createElement("dd", {}, value),
      ),
    ),
  );
  const sourceRows = [
    ...status.sources.map((source) => [
      source.member,
      formatSeconds(source.lag_seconds),
      source.is_peer_connected ? "peer connection" : "bucket",
    ]),
    ...status.unknown_sources.map((member) => [member, "unknown", "not a member of the pool"]),
  ];
  getElement("sources-card").hidden = sourceRows.length === 0;
  showTable("sources", ["Source", "Lag", "Changes arrive from"], sourceRows);
}

function showMembers(members) {
  const createName = ({ name, address }) =>
    /^https?:\/\//.test(address) ? createElement("a", { href: address }, name) : name;
  showTable(
    "members",
    ["Member", "State", "Lease", "Epoch", "Generation", "Transactions", "Retains"],
    members.map((member) => [
      createName(member),
      showState(createElement("span", { class: "badge" }), member.state),
      member.state === "live" ? formatSeconds(member.lease_remaining_seconds) : "",
      ...[member.epoch, member.generation, member.sequence].map(formatNumber),
      member.stopped_seconds === null
        ? ""
        : `${formatBytes(member.retained_logical_bytes)}, stopped for ${formatSeconds(member.stopped_seconds)}`,
    ]),
  );
}

function showCollector(collector) {
  const { progress, lagging_members: laggingMembers } = collector;
  getElement("collector").textContent = [
    collector.leader ? `leader ${collector.leader}` : "no leader",
    `generation ${collector.generation}`,
    progress.phase,
    `${formatNumber(collector.backlog_key_count)} keys to delete`,
    ...(laggingMembers.length > 0 ? [`waiting for ${laggingMembers.join(", ")}`] : []),
  ].join(" · ");
  Object.assign(getElement("collector-progress"), {
    hidden: progress.total_count === 0,
    max: Math.max(progress.total_count, 1),
    value: progress.done_count,
  });
  showTable(
    "rounds",
    ["Round", "Started", "Duration", "Deleted"],
    collector.rounds
      .slice(-SHOWN_ROUND_COUNT)
      .reverse()
      .map((round) => [
        `${round.generation}${round.is_full ? " (full)" : ""}`,
        formatTime(round.started_at),
        formatSeconds(round.duration_seconds),
        round.error ||
          `${formatNumber(round.deleted_blob_count)} blobs, ${formatBytes(round.deleted_bytes)}`,
      ]),
  );
}

async function refreshMember() {
  try {
    const [status, history] = await Promise.all([
      fetchDocument("v1/status"),
      fetchDocument(`v1/history?after=${samples.at(-1)?.time_ms ?? 0}`),
    ]);
    const lastTime = samples.at(-1)?.time_ms ?? 0;
    samples.push(...history.samples.filter((sample) => sample.time_ms > lastTime));
    samples = samples.filter((sample) => sample.time_ms > samples.at(-1).time_ms - HISTORY_SPAN_MS);
    getElement("login").hidden = true;
    document.querySelector("main").hidden = false;
    showStatus(status);
    for (const chart of charts) chart.setSamples(samples);
  } catch (error) {
    const needsToken = error.code === "unauthorized";
    getElement("login").hidden = !needsToken;
    showState(getElement("state"), needsToken ? "" : "unreachable");
    showAlert("error", needsToken && !sessionStorage.getItem("token") ? "" : error.message);
  }
}

async function refreshPool() {
  try {
    const [{ members }, collector] = await Promise.all(["v1/members", "v1/gc"].map(fetchDocument));
    showMembers(members);
    showCollector(collector);
    showAlert("pool-error", "");
  } catch (error) {
    showAlert("pool-error", `The pool's state could not be refreshed: ${error.message}`);
  }
}

/** A hidden tab makes no requests. */
async function pollForever(refresh, intervalMs) {
  for (;;) {
    if (!document.hidden) await refresh();
    await new Promise((resolve) => setTimeout(resolve, intervalMs));
  }
}

getElement("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  refreshMember();
  refreshPool();
};

pollForever(refreshMember, MEMBER_POLL_INTERVAL_MS);
pollForever(refreshPool, POOL_POLL_INTERVAL_MS);
