// The tables of members, collector rounds and followed members.

import { getRates } from "./bill.js";
import { createElement, formatTime } from "./chart.js";
import { formatBytes, formatCount, formatDollars, formatNumber, formatSeconds, formatTimeAgo } from "./format.js";

const SHOWN_ROUND_COUNT = 8;

export const getElement = (id) => document.getElementById(id);

/** Replaces only the nodes that differ, which keeps the user's selection and focus. */
function updateChildren(element, updated) {
  const children = [...updated.childNodes];
  for (const [index, child] of children.entries()) {
    const current = element.childNodes[index];
    if (!current) element.append(child);
    else if (current.cloneNode().isEqualNode(child.cloneNode())) updateChildren(current, child);
    else current.replaceWith(child);
  }
  while (element.childNodes.length > children.length) element.lastChild.remove();
}

export function setChildren(id, children) {
  updateChildren(getElement(id), createElement("div", {}, ...children));
}

export function showTable(id, header, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  getElement(id).hidden = rows.length === 0;
  setChildren(id, [createRow("th", header), ...rows.map((row) => createRow("td", row))]);
}

export const createBadge = (state, text = state) =>
  createElement("span", { class: "badge", "data-state": state }, text);

export const isHealthyTableState = (state) => ["writable", "current", "unfollowed"].includes(state);

function getMemberState({ condition, severity }) {
  const names = { critical: "unhealthy", warning: "degraded" };
  return (condition === "live" && names[severity]) || condition;
}

function formatLag(status, tables) {
  if (status?.unknown_sources.length > 0) return "unknown";
  const lags = status?.sources.map((source) => source.lag_seconds) ?? [];
  return lags.length > 0 ? formatSeconds(Math.max(...lags, tables?.max_lag_seconds ?? 0)) : "";
}

function createTableCounts(tables) {
  const counts = Object.entries(tables?.table_counts_by_state ?? {});
  const formatEntry = ([state, count]) => `${formatNumber(count)} ${state.replace("_", " ")}`;
  return createElement(
    "div",
    { class: "counts" },
    ...counts
      .filter(([state]) => !isHealthyTableState(state))
      .map((entry) => createBadge(entry[0].replace("_", " "), formatEntry(entry))),
    counts.filter(([state]) => isHealthyTableState(state)).reverse().map(formatEntry).join(" · "),
  );
}

function formatRates(rates) {
  if (!rates) return ["", "", ""];
  const formatTenths = (value) => formatNumber(+value.toFixed(1));
  return [formatTenths(rates.puts), formatTenths(rates.gets), formatDollars(rates.usdPerMonth)];
}

/** `memberTables` are the `members` of /v1/health/tables. */
export function showMembers(members, memberTables) {
  const createName = ({ name, address }) =>
    /^https?:\/\//.test(address) ? createElement("a", { href: address }, name) : name;
  const findTables = (member) => member.status && memberTables.find(({ name }) => name === member.name);
  const [puts, gets, dollars] = formatRates(getRates(members.map(({ name }) => name)));
  setChildren("bill", dollars ? [`All members: ${puts} PUT/s · ${gets} GET/s · ${dollars} a month`] : []);
  showTable(
    "members",
    ["Member", "State", "Lag", "Tables", "Parts", "PUT/s", "GET/s", "Bill a month", "Lease"],
    members.map((member) => [
      createName(member),
      createBadge(getMemberState(member)),
      formatLag(member.status, findTables(member)),
      createTableCounts(findTables(member)),
      member.retained_part_count > 0
        ? `alone retains ${formatBytes(member.retained_logical_bytes)}`
        : (member.status?.part_count.toLocaleString("en-US") ?? ""),
      ...formatRates(getRates([member.name])),
      member.stopped_seconds === null
        ? formatSeconds(member.lease_remaining_seconds)
        : `ended ${formatTimeAgo(member.stopped_seconds)}`,
    ]),
  );
}

export function showSources(status) {
  const rows = [
    ...status.sources.map((source) => [
      source.member,
      formatSeconds(source.lag_seconds),
      source.is_peer_connected ? "peer connection" : "bucket",
    ]),
    ...status.unknown_sources.map((member) => [member, "unknown", "not a member of the pool"]),
  ];
  getElement("sources-card").hidden = rows.length === 0;
  showTable("sources", ["Source", "Lag", "Changes arrive from"], rows);
}

export function showCollector(collector) {
  const { progress, lagging_members: laggingMembers } = collector;
  const facts = [
    collector.leader ? `leader ${collector.leader}` : "no leader",
    `generation ${collector.generation}`,
    progress.phase,
    `${formatCount(collector.backlog_key_count, "key")} to delete`,
    ...(laggingMembers.length > 0 ? [`waiting for ${laggingMembers.join(", ")}`] : []),
  ];
  setChildren("collector", [facts.join(" · ")]);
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
        `${round.generation}${round.is_full ? " (full)" : ""}${round.error ? " (failed)" : ""}`,
        formatTime(round.started_at),
        formatSeconds(round.duration_seconds),
        `${formatCount(round.deleted_blob_count, "blob")}, ${formatBytes(round.deleted_bytes)}`,
      ]),
  );
}
