// The walk's state, the alarms and the figures.

import { createElement, formatCount, formatDuration, formatLoss, getElement, setText, syncChildren } from "./dom.js";

const CERTIFICATE_WARNING_MS = 30 * 86400e3;

// A site without a majority cannot tell whether it or the other sites have failed.
export const isCutOff = (status) => 2 * status.reachable_count <= status.member_count;

// A site dates a commit from when it learned of it. Unless commits keep arriving, that may be far later.
const isAgeLowerBound = (status) => status.pause_reason !== null || !status.is_caught_up;

function describeRequiredSites({ required_sites: sites, required_site_count: count, has_alternative_sites: hasAlternatives }) {
  const quantifier = hasAlternatives ? "at most " : "all ";
  const selection = count < sites.length ? `any ${count} of these ${sites.length}` : `${count > 1 ? quantifier : ""}${count}`;
  return `${selection}: ${sites.join(", ")}${hasAlternatives ? ", or possibly others" : ""}`;
}

// Returns the label of the walk's state, followed by its explanations.
function describeWalk(status) {
  const { pause_reason: reason, pause_cause: cause, reachable_count: reachableCount } = status;
  const required = status.required_sites.length > 0 && describeRequiredSites(status);
  const subject = isCutOff(status) ? "As seen from here, the walk" : "The walk";
  const pause = [reason && `${subject} is paused: ${reason}`, required && `Required sites, ${required}`];
  if (cause === "removed") return ["Removed", reason];
  if (cause === "revoked") return ["Revoked", reason];
  if (status.has_fork || status.has_manifest_conflict) {
    return [status.has_fork ? "Fork" : "Manifest conflict", `This site has stopped: ${reason}`];
  }
  if (isCutOff(status) && status.live_neighbors.length === 0) {
    return [
      "Cut off",
      "This site has no link, so the walk may be running elsewhere. Run `parallax doctor` here. "
        + `Its neighbors are ${status.down_neighbors.join(", ")}.`,
      ...pause,
    ];
  }
  if (isCutOff(status)) {
    return [
      "Cut off",
      `This site reaches ${reachableCount} of ${status.member_count} sites, so the walk may be running among the others.`,
      ...pause,
    ];
  }
  if (!status.is_caught_up) return ["Catching up", ...pause];
  if (reason === null) return ["Running"];
  return ["Paused", ...pause];
}

function listAlarms(status) {
  const expiry = status.certificate_expiry;
  const isExpiring = expiry !== null && Date.parse(expiry) - Date.now() < CERTIFICATE_WARNING_MS;
  const { consecutive_held_count: heldCount, held_versions: held } = status;
  return [
    heldCount > 0 && `Versions held since the last publication: ${heldCount}. The newest: ${held.at(-1)?.reason}`,
    heldCount === 0 && status.publication_notice && `Publication: ${status.publication_notice}`,
    status.pacing_notice && `The walk is ${status.pacing_notice}`,
    status.trainer_error && `Trainer of this site: ${status.trainer_error}`,
    status.inference_error && `Inference at this site: ${status.inference_error}`,
    status.evaluation_error && `Evaluation at this site: ${status.evaluation_error}`,
    status.privacy_budget?.error && `Budget of this site: ${status.privacy_budget.error}`,
    status.storage_error && `Storage of this site: ${status.storage_error}`,
    status.certificate_error ?? (isExpiring && `A certificate of this site expires on ${expiry.slice(0, 10)}`),
  ];
}

// Returns the value and the detail of the figure.
function describeBudget({ privacy_budget: budget, training_idle_reason: idleReason }, limit) {
  if (limit === null) return ["Privacy off", idleReason];
  if (!budget || budget.error) return [budget ? "Unknown" : "-", idleReason];
  const relation = budget.epsilon > budget.epsilon_limit ? "is a loose bound under the current limit of" : "of";
  const cohort = budget.cohort ? `; ${budget.cohort.eligible_count} units eligible, ${budget.cohort.waiting_count} waiting` : "";
  const detail = `epsilon ${budget.epsilon.toFixed(2)} ${relation} ${budget.epsilon_limit}${cohort}`;
  return [`${(100 * budget.spent_share).toFixed(1)}% spent`, idleReason ? `${detail}; ${idleReason}` : detail];
}

export function showWalkState(label, alerts) {
  setText(getElement("walk-state"), label);
  getElement("walk-state").classList.toggle("running", label === "Running");
  syncChildren(getElement("alerts"), "p", alerts.filter(Boolean));
}

// `failure` is the label and the explanation of a page that is out of date.
export function showStatus(status, network, history, failure) {
  // The manifest names the next run's model before that run starts.
  const run = status.base_model ? `run ${status.run}, on ${status.base_model}` : network.base_model;
  setText(getElement("subtitle"), `${network.name} · ${run} · seen from ${status.site_id}`);
  const [label, ...alerts] = failure ?? describeWalk(status);
  showWalkState(label, [...alerts, ...listAlarms(status)]);
  const best = history?.versions.find((version) => version.is_best);
  const isWithdrawn = history?.withdrawn_steps.includes(status.published_step);
  const evaluation = status.evaluating_step && `evaluating ${formatCount(status.evaluating_step)}`;
  const figures = {
    "Step": [formatCount(status.step), `epoch ${formatCount(status.epoch)}`],
    "Published step": [formatCount(status.published_step), [isWithdrawn && "withdrawn", evaluation].filter(Boolean).join("; ")],
    "Best step": best ? [formatCount(best.step), `loss ${formatLoss(best.held_out_loss)}`] : ["-"],
    "Holder": [status.holder ?? "none", "as of the last commit"],
    "Last commit": [`${isAgeLowerBound(status) ? "≥ " : ""}${formatDuration(status.commit_age_s)} ago`],
    "Reachable sites": [`${status.reachable_count} / ${status.member_count}`],
    "Budget of this site": describeBudget(status, network.epsilon),
  };
  syncChildren(getElement("figures"), "div", Object.entries(figures), (figure, [name, [value, detail]]) => {
    if (!figure.firstChild) figure.append(createElement("dt", name), createElement("dd"), createElement("dd"));
    figure.dataset.name = name;
    figure.children[1].title = value;
    setText(figure.children[1], value);
    setText(figure.children[2], detail || "");
  });
}
