// A line chart of up to three series over time.

const WIDTH = 320;
const HEIGHT = 130;
const MAX_SAMPLE_GAP_MS = 3000;
const PLOT = { left: 58, right: WIDTH - 2, top: 8, bottom: HEIGHT - 18 };

/** Strings among `children` become text nodes, never markup. */
export function createElement(name, attributes = {}, ...children) {
  const isSvg = ["svg", "line", "polyline", "polygon", "text"].includes(name);
  const element = isSvg
    ? document.createElementNS("http://www.w3.org/2000/svg", name)
    : document.createElement(name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  element.append(...children);
  return element;
}

export function formatTime(milliseconds) {
  return new Date(milliseconds).toLocaleTimeString([], { hour12: false });
}

/** Returns a round number of at least `value`: a power of two for bytes, else 1, 2 or 5 × 10ⁿ. */
function roundUp(value, isBinary) {
  if (isBinary) return 2 ** Math.ceil(Math.log2(value));
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 5, 10].find((factor) => factor * magnitude >= value);
}

/** Returns the runs of indices between which the process took no samples. */
function splitAtGaps(times) {
  const runs = [];
  times.forEach((time, index) => {
    if (index === 0 || time - times[index - 1] > MAX_SAMPLE_GAP_MS) runs.push([]);
    runs.at(-1).push(index);
  });
  return runs;
}

export class Chart {
  #definition;
  #legend = createElement("div", { class: "legend" });
  #svg;
  #times = [];
  #values = [];
  #cursorFraction = null;

  /**
   * `definition.series` maps each label to a function of (sample, index, samples).
   * `definition.minTop` is the least value of the axis's upper end.
   */
  constructor(parent, definition) {
    this.#definition = definition;
    const { title } = definition;
    this.#svg = createElement("svg", {
      viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
      role: "img",
      "aria-label": title,
    });
    this.#svg.onpointermove = (event) => {
      const x = (event.offsetX / this.#svg.clientWidth) * WIDTH;
      this.#cursorFraction = (x - PLOT.left) / (PLOT.right - PLOT.left);
      this.#draw();
    };
    this.#svg.onpointerleave = () => {
      this.#cursorFraction = null;
      this.#draw();
    };
    const caption = createElement("figcaption", {}, title);
    parent.append(createElement("figure", { class: "card" }, caption, this.#legend, this.#svg));
  }

  setSamples(samples) {
    this.#times = samples.map((sample) => sample.time_ms);
    this.#values = Object.values(this.#definition.series).map((getValue) => samples.map(getValue));
    this.#draw();
  }

  #draw() {
    const times = this.#times;
    if (times.length < 2) return;
    const { format, minTop, isBinary, series } = this.#definition;
    const top = roundUp(Math.max(minTop, ...this.#values.flat()), isBinary);
    const span = times.at(-1) - times[0];
    const getX = (time) => PLOT.left + ((time - times[0]) / span) * (PLOT.right - PLOT.left);
    const getY = (value) => PLOT.bottom - (value / top) * (PLOT.bottom - PLOT.top);
    const createLabel = (x, y, anchor, text) =>
      createElement("text", { x, y, "text-anchor": anchor }, text);

    const shapes = [0, top / 2, top].flatMap((value) => [
      createElement("line", { x1: PLOT.left, x2: PLOT.right, y1: getY(value), y2: getY(value) }),
      createLabel(PLOT.left - 6, getY(value) + 3, "end", format(value)),
    ]);
    shapes.push(createLabel(PLOT.left, HEIGHT - 3, "start", formatTime(times[0])));
    shapes.push(createLabel(PLOT.right, HEIGHT - 3, "end", formatTime(times.at(-1))));
    for (const run of splitAtGaps(times)) {
      const [left, right] = [run[0], run.at(-1)].map((index) => getX(times[index]));
      this.#values.forEach((values, seriesIndex) => {
        const points = run.map((index) => `${getX(times[index])},${getY(values[index])}`).join(" ");
        const area = `${left},${PLOT.bottom} ${points} ${right},${PLOT.bottom}`;
        shapes.push(createElement("polygon", { class: `series-${seriesIndex}`, points: area }));
        shapes.push(createElement("polyline", { class: `series-${seriesIndex}`, points }));
      });
    }

    const cursorTime = times[0] + Math.min(this.#cursorFraction ?? 1, 1) * span;
    const shownIndex = times.findIndex((time) => time >= cursorTime);
    const legend = Object.keys(series).map((label, seriesIndex) => {
      const text = `${label} ${format(this.#values[seriesIndex][shownIndex])}`;
      return createElement("span", { class: `series-${seriesIndex}` }, text);
    });
    if (this.#cursorFraction !== null) {
      const x = getX(times[shownIndex]);
      shapes.push(
        createElement("line", { class: "cursor", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom }),
      );
      legend.push(createElement("span", { class: "muted" }, formatTime(times[shownIndex])));
    }
    this.#svg.replaceChildren(...shapes);
    this.#legend.replaceChildren(...legend);
  }
}
