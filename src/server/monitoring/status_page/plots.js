// Plots of the member's last half hour.

import { SECONDS_PER_MONTH } from "./bill.js";
import { Chart } from "./chart.js";
import { formatBytes, formatDollars, formatNumber, formatRate, formatSeconds } from "./format.js";

const HISTORY_SPAN_MS = 30 * 60 * 1000;
const RATE_WINDOW_SAMPLE_COUNT = 3;
// Several renewals of the lease, which are all that an idle member pays for.
const BILL_WINDOW_SAMPLE_COUNT = 30;

const formatByteRate = (value) => formatBytes(value) + "/s";

/** Returns a function that gives the per-second rate of a counter, which a restart resets. */
function makeRateGetter(field, windowSampleCount = RATE_WINDOW_SAMPLE_COUNT) {
  return (sample, index, samples) => {
    const earlier = samples[Math.max(index - windowSampleCount, 0)];
    const seconds = (sample.time_ms - earlier.time_ms) / 1000;
    return seconds > 0 ? Math.max(sample[field] - earlier[field], 0) / seconds : 0;
  };
}

const getCostRate = makeRateGetter("cost_usd", BILL_WINDOW_SAMPLE_COUNT);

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
    format: formatByteRate,
    minTop: 1024,
    isBinary: true,
  },
  {
    title: "Store requests",
    series: {
      sent: makeRateGetter("store_request_count"),
      throttled: makeRateGetter("throttled_request_count"),
      failed: makeRateGetter("failed_request_count"),
    },
    format: formatRate,
    minTop: 2,
  },
  {
    title: "PUTs and GETs",
    series: { PUT: makeRateGetter("put_count"), GET: makeRateGetter("get_count") },
    format: formatRate,
    minTop: 2,
  },
  {
    title: "Request bill",
    series: { "a month": (...parameters) => getCostRate(...parameters) * SECONDS_PER_MONTH },
    format: formatDollars,
    minTop: 20,
  },
  {
    title: "Transactions",
    series: { committed: makeRateGetter("transaction_count") },
    format: formatRate,
    minTop: 2,
  },
  {
    title: "Commit queue",
    series: { waiting: (sample) => sample.lane_depth },
    format: formatNumber,
    minTop: 2,
  },
  {
    title: "Deduplicated writes",
    series: { "already stored": makeRateGetter("deduplicated_bytes") },
    format: formatByteRate,
    minTop: 1024,
    isBinary: true,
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
].map((definition) => new Chart(document.getElementById("charts"), definition));

let samples = [];

export const getLastSampleTime = () => samples.at(-1)?.time_ms ?? 0;

export function addSamples(newSamples) {
  const lastTime = getLastSampleTime();
  samples.push(...newSamples.filter((sample) => sample.time_ms > lastTime));
  samples = samples.filter((sample) => sample.time_ms > getLastSampleTime() - HISTORY_SPAN_MS);
  for (const chart of charts) chart.setSamples(samples);
}
