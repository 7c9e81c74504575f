// The learning curve.

import { appendShape, formatCount, getElement } from "./dom.js";

const PLOT = { left: 42, right: 535, top: 8, bottom: 288 };
const PRIVACY_HINT = "With differential privacy, sites with fewer than about 130 held-out notes report none";

// Returns the smallest of 1, 2 and 5 times a power of ten that splits `span` into at most 6 parts.
function computeTickInterval(span) {
  const magnitude = 10 ** Math.floor(Math.log10(span / 6));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((interval) => span / interval <= 6);
}

export function drawCurve(points) {
  const svg = getElement("curve");
  svg.replaceChildren();
  const losses = points.flatMap((point) => [point.loss, point.held_out_loss]).filter((loss) => loss !== null);
  if (points.length < 2 || losses.length === 0) {
    appendShape(svg, "text", { x: 280, y: 150, "text-anchor": "middle" }, "No losses reported yet");
    if (points.length >= 2) appendShape(svg, "text", { x: 280, y: 168, "text-anchor": "middle" }, PRIVACY_HINT);
    return;
  }
  const lossInterval = computeTickInterval(Math.max(0.01, Math.max(...losses) - Math.min(...losses)));
  const lowTick = Math.floor(Math.min(...losses) / lossInterval);
  const highTick = Math.floor(Math.max(...losses) / lossInterval) + 1;
  const firstStep = points[0].step;
  const stepSpan = Math.max(1, points.at(-1).step - firstStep);
  const scaleX = (step) => PLOT.left + ((step - firstStep) / stepSpan) * (PLOT.right - PLOT.left);
  const scaleY = (loss) =>
    PLOT.bottom - ((loss / lossInterval - lowTick) / (highTick - lowTick)) * (PLOT.bottom - PLOT.top);

  const digitCount = Math.max(0, -Math.floor(Math.log10(lossInterval)));
  for (let tick = lowTick; tick <= highTick; tick++) {
    const y = scaleY(tick * lossInterval);
    const label = (tick * lossInterval).toFixed(digitCount);
    appendShape(svg, "line", { class: "grid", x1: PLOT.left, x2: PLOT.right, y1: y, y2: y });
    appendShape(svg, "text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, label);
  }
  const stepInterval = Math.max(1, computeTickInterval(stepSpan));
  const firstTick = Math.ceil(firstStep / stepInterval) * stepInterval;
  for (let step = firstTick; step <= firstStep + stepSpan; step += stepInterval) {
    appendShape(svg, "text", { x: scaleX(step), y: PLOT.bottom + 16, "text-anchor": "middle" }, formatCount(step));
  }
  points.forEach((point, index) => {
    if (index === 0 || point.epoch === points[index - 1].epoch) return;
    const x = scaleX(point.step);
    appendShape(svg, "line", { class: "epoch", x1: x, x2: x, y1: PLOT.top, y2: PLOT.bottom });
  });
  for (const [field, className] of [["loss", "training"], ["held_out_loss", "held-out"]]) {
    const coordinates = points
      .filter((point) => point[field] !== null)
      .map((point) => `${scaleX(point.step)},${scaleY(point[field])}`);
    // A polyline with one point is not drawn; one with zero length is a dot.
    if (coordinates.length === 1) coordinates.push(coordinates[0]);
    appendShape(svg, "polyline", { class: className, points: coordinates.join(" ") });
  }
}
