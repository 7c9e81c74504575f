// The learning curve. Its coordinates are CSS pixels, so text has one size at every width.

import { appendShape, formatCount, formatLoss, getElement, setText } from "./dom.js";

const MIN_TICK_SPACING = 80;

let labeledPoints = [];
let selectedPoint = null;

// Returns the smallest of 1, 2 and 5 times a power of ten that splits `span` into at most `count` parts.
function computeTickInterval(span, count) {
  const magnitude = 10 ** Math.floor(Math.log10(span / count));
  return [1, 2, 5, 10].map((factor) => factor * magnitude).find((interval) => span / interval <= count);
}

function getErrorRange({ loss, error }) {
  return [Math.max(0, loss - 2 * error), loss + 2 * error];
}

// A recovery that may have lost updates adds an offset to the steps.
function getUpdateCount(step, stepOffsets) {
  return step - Math.max(0, ...stepOffsets.filter((offset) => offset <= step));
}

// Draws the axes, and returns the functions that map a step and a loss to coordinates.
function drawAxes(svg, plot, points, stepOffsets) {
  const losses = points.flatMap(getErrorRange);
  const steps = points.map((point) => getUpdateCount(point.step, stepOffsets));
  const lossInterval = computeTickInterval(Math.max(0.01, Math.max(...losses) - Math.min(...losses)), 6);
  const lowTick = Math.floor(Math.min(...losses) / lossInterval);
  const highTick = Math.floor(Math.max(...losses) / lossInterval) + 1;
  const firstStep = Math.min(...steps);
  const stepSpan = Math.max(1, Math.max(...steps) - firstStep);
  const scaleX = (step) => plot.left + ((getUpdateCount(step, stepOffsets) - firstStep) / stepSpan) * (plot.right - plot.left);
  const scaleY = (loss) =>
    plot.bottom - ((loss / lossInterval - lowTick) / (highTick - lowTick)) * (plot.bottom - plot.top);
  const digitCount = Math.max(0, -Math.floor(Math.log10(lossInterval)));
  for (let tick = lowTick; tick <= highTick; tick++) {
    const y = scaleY(tick * lossInterval);
    const label = (tick * lossInterval).toFixed(digitCount);
    appendShape(svg, "line", { class: "grid", x1: plot.left, x2: plot.right, y1: y, y2: y });
    appendShape(svg, "text", { x: plot.left - 8, y: y + 4, "text-anchor": "end" }, label);
  }
  const stepInterval = Math.max(1, computeTickInterval(stepSpan, (plot.right - plot.left) / MIN_TICK_SPACING));
  for (let step = Math.ceil(firstStep / stepInterval) * stepInterval; step <= firstStep + stepSpan; step += stepInterval) {
    appendShape(svg, "text", { x: scaleX(step), y: plot.bottom + 16, "text-anchor": "middle" }, formatCount(step));
  }
  return [scaleX, scaleY];
}

// Returns each line's class, name and points.
function listSeries({ ledger, versions, withdrawn_steps: withdrawnSteps }) {
  const versionLosses = { ...ledger.version_losses };
  // The losses of different runs are not comparable.
  for (const version of versions.filter(({ run }) => run === ledger.run)) {
    versionLosses[version.step] = [version.held_out_loss, version.loss_error];
  }
  for (const step of withdrawnSteps) delete versionLosses[step];
  return [
    ["training", "training loss", ledger.curve.map((point) => [point.step, point.loss])],
    ["held-out", "held-out loss", ledger.curve.map((point) => [point.step, point.held_out_loss])],
    ["version", "version's loss", Object.entries(versionLosses).map((entry) => entry.flat())],
  ].map(([className, name, rows]) => ({
    className,
    points: rows
      .filter(([, loss]) => loss !== null)
      .map(([step, loss, error]) => ({ step: Number(step), loss, error: error ?? 0, name })),
  }));
}

function findNearestPoint(computeDistance) {
  return labeledPoints.reduce((a, b) => (computeDistance(a) < computeDistance(b) ? a : b));
}

function showValue(point) {
  setText(getElement("curve-value"), `step ${formatCount(point.step)}: ${point.name} ${formatLoss(point.loss)}`);
  document.querySelector("#curve .cursor")?.remove();
  appendShape(getElement("curve"), "circle", { class: "cursor", cx: point.x, cy: point.y, r: 3.5 });
}

export function drawCurve(history) {
  const svg = getElement("curve");
  const plot = { left: 44, right: svg.clientWidth - 26, top: 8, bottom: svg.clientHeight - 22 };
  const series = listSeries(history);
  setText(getElement("curve-title"), history.ledger.run > 1 ? `Learning curve of run ${history.ledger.run}` : "Learning curve");
  svg.replaceChildren();
  labeledPoints = series.flatMap(({ points }) => points);
  for (const { className, points } of series) document.querySelector(`.legend .${className}`).hidden = points.length === 0;
  if (labeledPoints.length === 0) {
    setText(getElement("curve-value"), "");
    appendShape(svg, "text", { x: "50%", y: "50%", "text-anchor": "middle" }, "No loss has been measured yet");
    return;
  }
  const [scaleX, scaleY] = drawAxes(svg, plot, labeledPoints, history.ledger.step_offsets);
  for (const point of labeledPoints) Object.assign(point, { x: scaleX(point.step), y: scaleY(point.loss) });
  history.ledger.curve.forEach((point, index, points) => {
    const x = scaleX(point.step);
    if (index === 0 || point.epoch === points[index - 1].epoch || x < plot.left || x > plot.right) return;
    appendShape(svg, "line", { class: "epoch", x1: x, x2: x, y1: plot.top, y2: plot.bottom });
  });
  for (const point of labeledPoints.filter(({ error }) => error > 0)) {
    const [y1, y2] = getErrorRange(point).map(scaleY);
    appendShape(svg, "line", { class: "error-bar", x1: point.x, x2: point.x, y1, y2 });
  }
  for (const { className, points } of series) {
    // A polyline with one point is not drawn; one with zero length is a dot.
    const coordinates = [...points, ...points.slice(-1)].map(({ x, y }) => `${x},${y}`);
    appendShape(svg, "polyline", { class: className, points: coordinates.join(" ") });
  }
  const best = history.versions.find((version) => version.is_best && version.run === history.ledger.run);
  if (best?.held_out_loss != null) {
    const [x, y] = [scaleX(best.step), scaleY(best.held_out_loss)];
    const anchor = x > (plot.left + plot.right) / 2 ? "end" : "start";
    appendShape(svg, "circle", { class: "best", cx: x, cy: y, r: 6 });
    appendShape(svg, "text", { class: "best", x, y: y - 12, "text-anchor": anchor }, `best ${formatLoss(best.held_out_loss)}`);
  }
  const { name, step } = selectedPoint ?? labeledPoints.at(-1);
  showValue(findNearestPoint((point) => (point.name === name ? Math.abs(point.step - step) : Infinity)));
}

function selectPoint({ clientX, clientY }) {
  if (labeledPoints.length === 0) return;
  const { left, top } = getElement("curve").getBoundingClientRect();
  selectedPoint = findNearestPoint(({ x, y }) => Math.hypot(left + x - clientX, top + y - clientY));
  showValue(selectedPoint);
}

for (const type of ["pointermove", "pointerdown"]) getElement("curve").addEventListener(type, selectPoint);
getElement("curve").addEventListener("mouseleave", () => (selectedPoint = null));
