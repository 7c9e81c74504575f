// The evaluation on this site's own notes. The node gives it to operators only.

import { describeError, fetchJson } from "./api.js";
import { fillTable, formatCount, formatLoss, getElement, setText } from "./dom.js";

const formatShare = (share) => `${(100 * share).toFixed(1)}%`;

function formatMetric(name, metric, formatValue) {
  const formatEstimate = (field) => `${formatValue(metric[field])} ±${formatValue(metric[`${field}_error`])}`;
  return [name, formatEstimate("base"), formatEstimate("version"), `${metric.change > 0 ? "+" : ""}${formatEstimate("change")}`];
}

// `evaluation` is null before the first one, and undefined for a key without the operator role.
export function showEvaluation(evaluation) {
  getElement("evaluation-card").hidden = evaluation === undefined;
  const scores = evaluation?.scores;
  setText(getElement("evaluation-conclusion"), evaluation?.conclusion ?? "Compare the newest version with the base model on this site's held-out notes.");
  getElement("evaluation-conclusion").className = evaluation?.state ?? "";
  getElement("evaluation-scores").closest("table").hidden = !scores;
  fillTable("evaluation-scores", [
    scores && formatMetric("Loss", scores.loss, formatLoss),
    scores?.accuracy && formatMetric("Accuracy", scores.accuracy, formatShare),
  ].filter(Boolean));
  setText(getElement("evaluation-details"), scores
    ? `${formatCount(scores.note_count)} held-out notes, ${new Date(evaluation.start_time).toLocaleString()}. ± is one standard error.`
    : "");
}

export async function startEvaluation() {
  setText(getElement("evaluation-error"), "");
  await fetchJson("admin/evaluation", "POST").catch((error) => {
    setText(getElement("evaluation-error"), `The evaluation did not start: ${describeError(error)}.`);
  });
}
