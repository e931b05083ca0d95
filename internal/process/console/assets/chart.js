// Draws samples as a line chart.

/** @import {Sample} from "./series.js" */
import { createElement, formatNumber } from "./dom.js";

const PLOT = { left: 48, right: 590, top: 10, bottom: 160 };
/** A longer interval between two samples is drawn as a gap. */
const MAX_INTERVAL_MS = 10_000;

/** @param {string} tag @param {Record<string, string | number>} attributes @param {...(Node | string)} children */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, String(value)));
  shape.append(...children);
  return shape;
}

/** Returns the least 1, 2 or 5 times a power of ten that is at least minimum. @param {number} minimum */
function computeAxisStep(minimum) {
  const power = 10 ** Math.floor(Math.log10(minimum));
  return power * ([1, 2, 5].find((factor) => power * factor >= minimum) ?? 10);
}

/**
 * @param {Sample[]} samples
 * @param {string} unit
 * @param {{label: string, color: "accent" | "good" | "warning" | "error", getValue: (sample: Sample) => number}[]} lines
 */
export function createChart(samples, unit, lines) {
  const newest = samples.at(-1);
  const windowMs = 60_000 * Math.max(Math.ceil(((newest?.timeMs ?? 0) - (samples[0]?.timeMs ?? 0)) / 60_000), 1);
  const maximum = Math.max(1, ...lines.flatMap((line) => samples.map(line.getValue).filter(Number.isFinite)));
  const step = computeAxisStep(maximum / 5);
  const stepCount = Math.ceil(maximum / step);
  const getX = (/** @type {number} */ ageMs) => PLOT.right - ((PLOT.right - PLOT.left) * ageMs) / windowMs;
  const getY = (/** @type {number} */ value) => PLOT.bottom - ((PLOT.bottom - PLOT.top) * value) / (stepCount * step);

  const chart = createShape("svg", { viewBox: "0 0 600 182", class: "chart", role: "img", "aria-label": lines.map((line) => line.label).join(", ") });
  for (let index = 0; index <= stepCount; index++) {
    const y = getY(index * step);
    chart.append(createShape("line", { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createShape("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatNumber(index * step)));
  }
  for (let ageMs = 0; ageMs <= windowMs; ageMs += 60_000) {
    chart.append(createShape("text", { x: getX(ageMs), y: PLOT.bottom + 18, "text-anchor": ageMs ? "middle" : "end" }, ageMs ? `−${ageMs / 60_000} min` : "now"));
  }
  for (const sample of samples.filter(({ isPartial }) => isPartial)) {
    const x = getX((newest?.timeMs ?? 0) - sample.timeMs);
    chart.append(createShape("line", { x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom, class: "partial" }));
  }
  for (const line of lines.toReversed()) {
    const segments = samples.map((sample, index) => {
      const earlier = samples[index - 1];
      const isJoined = earlier && Number.isFinite(line.getValue(earlier)) && sample.timeMs - earlier.timeMs <= MAX_INTERVAL_MS;
      const point = `${getX((newest?.timeMs ?? 0) - sample.timeMs).toFixed(1)} ${getY(line.getValue(sample)).toFixed(1)}`;
      return !Number.isFinite(line.getValue(sample)) ? "" : isJoined ? `L${point}` : `M${point}h0`;
    });
    chart.append(createShape("path", { d: segments.join(""), class: line.color }));
  }
  const legend = lines.map((line) => {
    const value = newest ? line.getValue(newest) : NaN;
    return createElement("span", {}, createElement("i", { className: line.color }), `${line.label} `,
      createElement("b", {}, Number.isFinite(value) ? formatNumber(value) + unit : newest?.isPartial ? "unknown" : "–"));
  });
  if (samples.some(({ isPartial }) => isPartial)) {
    legend.push(createElement("span", { className: "warning" }, "Not all partitions are counted at the dashed lines"));
  }
  return createElement("div", {}, createElement("div", { className: "legend" }, ...legend), chart);
}
