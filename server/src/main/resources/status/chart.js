import { createElement, formatNumber } from "./dom.js";
import uPlot from "./uPlot.esm.js";

const COLORS = ["#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#444444"];
const HEIGHT_PIXELS = 160;
const MIN_SPAN_SECONDS = 60;
const MAX_SPAN_SECONDS = 600;
const formatTime = uPlot.fmtDate("{HH}:{mm}:{ss}");

const LINEAR_SCALE = { range: (_, __, max) => [0, Math.max(1, 1.1 * max)] };
const LOGARITHMIC_SCALE = {
  distr: 3,
  range: (_, min, max) => uPlot.rangeLog(min ?? 1, max ?? 10, 10, true),
};

/** A time series plot. A series appears with its first value. */
export class Chart {
  #plot;
  #columns = [[]];
  #labels = [];

  constructor(parent, title, logarithmic) {
    const container = createElement("div");
    parent.append(createElement("section", "", createElement("h2", "", title), container));
    const grid = { stroke: "#e8ebef", width: 1 };
    const filterTicks = (_, ticks) =>
      ticks.map((tick) => (!logarithmic || Number.isInteger(Math.log10(tick)) ? tick : null));
    const options = {
      width: container.clientWidth,
      height: HEIGHT_PIXELS,
      cursor: { drag: { x: false } },
      padding: [8, 24, 0, 0],
      scales: {
        x: { range: (_, min, max) => [Math.min(min, max - MIN_SPAN_SECONDS), max] },
        y: logarithmic ? LOGARITHMIC_SCALE : LINEAR_SCALE,
      },
      axes: [
        {
          grid,
          size: 30,
          space: 80,
          values: (_, times) => times.map((time) => formatTime(new Date(time * 1000))),
        },
        {
          grid: { ...grid, filter: filterTicks },
          ticks: { show: false },
          filter: filterTicks,
          size: 56,
        },
      ],
      series: [
        {
          label: "time",
          value: (_, time) => formatTime(new Date(1000 * (time ?? this.#columns[0].at(-1) ?? 0))),
        },
      ],
    };
    this.#plot = new uPlot(options, this.#columns, container);
    new ResizeObserver(() => {
      this.#plot.setSize({ width: container.clientWidth, height: HEIGHT_PIXELS });
    }).observe(container);
  }

  /** Appends values, which are keyed by label. A missing value leaves a gap. */
  addPoint(timeSeconds, values) {
    const [times] = this.#columns;
    for (const [label, value] of Object.entries(values)) {
      if (Number.isFinite(value) && !this.#labels.includes(label)) this.#addSeries(label);
    }
    times.push(timeSeconds);
    this.#labels.forEach((label, index) => this.#columns[index + 1].push(values[label] ?? null));
    while (times[0] < timeSeconds - MAX_SPAN_SECONDS) {
      this.#columns.forEach((column) => column.shift());
    }
    this.#plot.setData(this.#columns);
  }

  /** Ends the lines, so that they do not bridge a period without data. */
  addGap() {
    if (this.#columns.slice(1).some((column) => column.at(-1) !== null)) {
      this.addPoint(this.#columns[0].at(-1) + 0.001, {});
    }
  }

  #addSeries(label) {
    const column = this.#columns[0].map(() => null);
    this.#columns.push(column);
    this.#plot.addSeries({
      label: label.replaceAll("_", " "),
      stroke: COLORS[this.#labels.length % COLORS.length],
      width: 2,
      points: { size: 3 },
      // Without a cursor, the legend shows the latest value.
      value: (_, value, __, index) => formatNumber(index === null ? column.at(-1) : value),
    });
    this.#labels.push(label);
  }
}
