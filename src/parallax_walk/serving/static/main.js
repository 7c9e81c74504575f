// Polls the node and fills the page.

import { describeError, fetchJson, hasApiKey, setApiKey } from "./api.js";
import { drawCurve } from "./curve.js";
import { formatCount, formatDuration, getElement, setText } from "./dom.js";
import { showEvaluation, startEvaluation } from "./evaluation.js";
import "./fleet.js";
import { NetworkMap } from "./map.js";
import { clearNodeErrors, setConsortium } from "./prompt.js";
import { isCutOff, showStatus, showWalkState } from "./status.js";
import { showSites, showTables, updateSites } from "./tables.js";

// Data that is this much older than its polling interval is marked as out of date.
const MAX_DELAY_MS = 5000;

const main = document.querySelector("main");
const statusPoll = { intervalMs: 1000, fetchValue: fetchStatus };
const historyPoll = { intervalMs: 2500, fetchValue: fetchHistory };
let network = null;
// From 0, for no connection, to 3, for a running walk.
let lastHealth = 0;
let needsFocus = false;

async function fetchHistory() {
  const history = await fetchJson("dashboard/history");
  return { ...history, evaluation: history.role === "operator" ? await fetchJson("admin/evaluation") : undefined };
}

async function fetchStatus() {
  const status = await fetchJson("admin/status");
  if (network?.serial !== status.manifest_serial) {
    const topology = await fetchJson("dashboard/topology");
    const sitesByIndex = topology.sites.map(([id, region, removed], index) => ({ id, region, removed, index }));
    const sites = sitesByIndex.filter((site) => !site.removed);
    const links = topology.links
      .map((link) => link.map((index) => sitesByIndex[index]))
      .filter(([a, b]) => !a.removed && !b.removed);
    setConsortium(topology.genesis_hash);
    network = { ...topology, sitesByIndex, sites, map: new NetworkMap(sites, links) };
  }
  return status;
}

// Returns null while `poll` is current, and else a label and an explanation.
function describeStaleness(poll, subject) {
  const ageMs = Date.now() - poll.receivedTime;
  if (!poll.error && !(ageMs > poll.intervalMs + MAX_DELAY_MS)) return null;
  const label = poll.error?.status === 429 ? "Rate limited" : poll.error?.code ? "Refused" : poll.error ? "No connection" : "Waiting";
  const cause = poll.error ? describeError(poll.error) : "the node has not answered yet";
  if (!poll.value) return [label, `${subject} could not be loaded: ${cause}.`];
  const time = new Date(poll.receivedTime).toLocaleTimeString();
  return [label, `${subject} was last updated ${formatDuration(ageMs / 1000)} ago, at ${time}: ${cause}.`];
}

function describeHistory() {
  const missingCount = historyPoll.value?.ledger.missing_slot_count;
  if (!historyPoll.value && !historyPoll.error) return "Reading the ledger…";
  return describeStaleness(historyPoll, "The history")?.[1] ?? (missingCount
    ? `This site is still copying the ledger. Recent slots missing: ${formatCount(missingCount)}. Visits and events in them are not shown yet.`
    : "");
}

function showPage(hasNewHistory) {
  const [status, history] = [statusPoll.value, historyPoll.value];
  const failure = describeStaleness(statusPoll, "This page");
  const needsKey = !getElement("login").hidden;
  main.hidden = needsKey || !status;
  if (main.hidden) return showWalkState(needsKey ? "" : failure?.[0] ?? "", needsKey ? [] : [failure?.[1]]);
  main.classList.toggle("stale", failure !== null);
  showStatus(status, network, history, failure);
  const health = failure ? 0 : isCutOff(status) ? 1 : status.pause_reason !== null || !status.is_caught_up ? 2 : 3;
  if (health > lastHealth) clearNodeErrors();
  lastHealth = health;
  if (needsFocus) getElement("prompt").focus({ preventScroll: true });
  needsFocus = false;
  setText(getElement("history-state"), failure ? "" : describeHistory());
  const hasNewLayout = network.map.fitToWidth();
  network.map.drawToken(status);
  if (history && (hasNewHistory || hasNewLayout)) {
    updateSites(network.sites, history, status);
    network.map.drawVisits();
    drawCurve(history);
    showTables(network, history, status);
    showEvaluation(history.evaluation);
  }
}

// The next user may be another one, so a reload discards all that the page holds.
function askForKey(error) {
  if (statusPoll.value || historyPoll.value) {
    getElement("prompt-form").reset();
    location.reload();
    return;
  }
  getElement("login").hidden = false;
  getElement("api-key").focus();
  setText(getElement("login-error"), !hasApiKey() ? "" : error.status === 401 ? "The key is unknown." : `The key is refused: ${error.message}.`);
}

async function runPoll(poll) {
  if (!document.hidden && getElement("login").hidden && !poll.isRunning) {
    poll.isRunning = true;
    try {
      Object.assign(poll, { value: await poll.fetchValue(), receivedTime: Date.now(), error: null });
    } catch (error) {
      // Every role may read the status.
      const needsKey = error.status === 401 || (poll === statusPoll && error.code === "role_required");
      poll.error = needsKey ? null : error;
      if (needsKey) askForKey(error);
    }
    poll.isRunning = false;
  }
  if (!document.hidden) showPage(poll === historyPoll);
}

getElement("site-filter").addEventListener("input", () => historyPoll.value && showSites(network.sites));
getElement("evaluate").addEventListener("click", () => startEvaluation().then(() => runPoll(historyPoll)));
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  setApiKey(getElement("api-key").value.trim());
  event.target.reset();
  event.target.hidden = needsFocus = true;
  [statusPoll, historyPoll].forEach(runPoll);
});
for (const poll of [statusPoll, historyPoll]) {
  runPoll(poll);
  setInterval(runPoll, poll.intervalMs, poll);
}
