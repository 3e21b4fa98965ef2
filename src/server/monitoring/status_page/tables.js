// The tables of members, collector rounds and followed members.

import { createElement, formatTime } from "./chart.js";
import { formatBytes, formatCount, formatSeconds, formatTimeAgo } from "./format.js";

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

function showTable(id, header, rows) {
  const createRow = (tag, cells) =>
    createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  getElement(id).hidden = rows.length === 0;
  setChildren(id, [createRow("th", header), ...rows.map((row) => createRow("td", row))]);
}

function createBadge({ condition, severity }) {
  const names = { critical: "unhealthy", warning: "degraded" };
  const state = (condition === "live" && names[severity]) || condition;
  return createElement("span", { class: "badge", "data-state": state }, state);
}

function formatLag(status) {
  if (status?.unknown_sources.length > 0) return "unknown";
  const lags = status?.sources.map((source) => source.lag_seconds) ?? [];
  return lags.length > 0 ? formatSeconds(Math.max(...lags)) : "";
}

export function showMembers(members) {
  const createName = ({ name, address }) =>
    /^https?:\/\//.test(address) ? createElement("a", { href: address }, name) : name;
  showTable(
    "members",
    ["Member", "State", "Lag", "Parts", "Lease"],
    members.map((member) => [
      createName(member),
      createBadge(member),
      formatLag(member.status),
      member.retained_part_count > 0
        ? `alone retains ${formatBytes(member.retained_logical_bytes)}`
        : (member.status?.part_count.toLocaleString("en-US") ?? ""),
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
