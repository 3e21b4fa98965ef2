// Each member's request rates and bill, from the totals in the last minute's health documents.

const WINDOW_MS = 60_000;
const MIN_WINDOW_MS = 1000;
export const SECONDS_PER_MONTH = 30 * 24 * 3600;

const samplesByMember = new Map();

export function recordTotals({ members }) {
  for (const { name, status } of members) {
    const operations = status?.store.operations;
    if (!operations) {
      samplesByMember.delete(name);
      continue;
    }
    const getCount = (kind) => operations.find(({ operation }) => operation === kind).request_count;
    const sample = {
      timeMs: Date.now(),
      puts: getCount("PUT"),
      gets: getCount("GET"),
      usd: operations.reduce((sum, operation) => sum + operation.cost_usd, 0),
    };
    let samples = samplesByMember.get(name) ?? [];
    // A restart resets the totals.
    if (samples.some((earlier) => earlier.puts > sample.puts || earlier.gets > sample.gets)) samples = [];
    samplesByMember.set(name, [...samples.filter(({ timeMs }) => timeMs > sample.timeMs - WINDOW_MS), sample]);
  }
}

/** Returns the sum for the members `names`, or null if none has two samples. */
export function getRates(names) {
  const windows = names
    .map((name) => samplesByMember.get(name))
    .filter((samples) => samples && samples.at(-1).timeMs - samples[0].timeMs >= MIN_WINDOW_MS);
  if (windows.length === 0) return null;
  const getRate = (field) =>
    windows.reduce((sum, samples) => {
      const [first, last] = [samples[0], samples.at(-1)];
      return sum + (1000 * (last[field] - first[field])) / (last.timeMs - first.timeMs);
    }, 0);
  return { puts: getRate("puts"), gets: getRate("gets"), usdPerMonth: getRate("usd") * SECONDS_PER_MONTH };
}
