// Turns numbers into text.

export const formatNumber = (value) =>
  value.toLocaleString("en-US", { maximumFractionDigits: value < 100 ? 2 : 0 });
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatRate = (value) => `${formatNumber(+value.toFixed(1))}/s`;
export const formatDollars = (value) => `$${value < 10 ? value.toFixed(2) : formatNumber(Math.round(value))}`;

export function formatSeconds(value) {
  if (value > 0 && value < 1) return `${Math.round(value * 1000)} ms`;
  if (value < 120) return `${+value.toFixed(1)} s`;
  return value < 7200 ? `${Math.round(value / 60)} min` : `${Math.round(value / 3600)} h`;
}

export const formatAge = (timeMs) => formatSeconds(Math.round((Date.now() - timeMs) / 1000));
export const formatTimeAgo = (seconds) =>
  seconds < 1 ? "just now" : `${formatSeconds(Math.round(seconds))} ago`;

export function formatBytes(value) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const index = Math.min(Math.floor(Math.log2(Math.max(value, 1)) / 10), units.length - 1);
  return `${+(value / 1024 ** index).toFixed(index === 0 ? 0 : 1)} ${units[index]}`;
}
