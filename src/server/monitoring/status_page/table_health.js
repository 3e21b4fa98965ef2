// The pool's tables, with the members on which each is not healthy.

import { createElement } from "./chart.js";
import { formatBytes, formatCount, formatNumber, formatSeconds } from "./format.js";
import { createBadge, getElement, isHealthyTableState, setChildren, showTable } from "./tables.js";

const SHOWN_CAUSE_COUNT = 3;
const SHOWN_MEMBER_COUNT = 4;

function formatMembers(names) {
  const hiddenCount = names.length - SHOWN_MEMBER_COUNT;
  return names.slice(0, SHOWN_MEMBER_COUNT).join(", ") + (hiddenCount > 0 ? ` and ${hiddenCount} more` : "");
}

/** Returns one line for each cause, with the members that share it. */
function createDetails({ cause, copies }) {
  const membersByCause = new Map();
  for (const copy of copies.filter(({ state }) => !isHealthyTableState(state))) {
    membersByCause.set(copy.cause, [...(membersByCause.get(copy.cause) ?? []), copy.member]);
  }
  const lines = [...membersByCause].map(([text, names]) => [
    createElement("b", {}, formatMembers(names)),
    `: ${text}`,
  ]);
  if (cause && !membersByCause.has(cause)) lines.unshift([cause]);
  const hiddenCount = lines.length - SHOWN_CAUSE_COUNT;
  if (hiddenCount > 0) lines.splice(SHOWN_CAUSE_COUNT, hiddenCount, [formatCount(hiddenCount, "more cause")]);
  return createElement("div", { class: "causes" }, ...lines.map((line) => createElement("div", {}, ...line)));
}

function formatReaders({ copies, writers }) {
  const readers = copies.filter(({ member }) => !writers.includes(member));
  const currentCount = readers.filter(({ state }) => state === "current").length;
  return readers.length > 0 ? `${currentCount} of ${readers.length}` : "none";
}

function formatSummary({ table_count: tableCount, tables, members }, search) {
  const total = formatCount(tableCount, search ? "matching table" : "table");
  const unknownMembers = members.filter(({ error }) => error).map(({ name }) => name);
  return [
    tables.length < tableCount ? `${tables.length} of ${total}, the unhealthy ones first` : total,
    ...(unknownMembers.length > 0 ? [`no report from ${formatMembers(unknownMembers)}`] : []),
  ].join(" · ");
}

export function showTableHealth(list, search, maxLimit) {
  setChildren("tables-summary", [formatSummary(list, search)]);
  getElement("more-tables").hidden = list.tables.length >= Math.min(list.table_count, maxLimit);
  const hasCause = list.tables.some(({ cause }) => cause);
  showTable(
    "tables",
    ["Table", "State", "Writer", "Lag", "Current readers", "Parts", "Size", ...(hasCause ? ["Cause"] : [])],
    list.tables.map((table) => [
      createElement("div", { class: "name" }, table.name),
      createBadge(table.state.replace("_", " ")),
      formatMembers(table.writers),
      formatSeconds(table.lag_seconds),
      formatReaders(table),
      formatNumber(table.part_count),
      formatBytes(table.bytes),
      ...(hasCause ? [createDetails(table)] : []),
    ]),
  );
}
