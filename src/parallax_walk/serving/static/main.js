// Polls the node and fills the page.

import { fetchJson, hasApiKey, setApiKey, streamCompletion } from "./api.js";
import { drawCurve } from "./curve.js";
import {
  createElement, fillTable, formatCount, formatDuration, formatLoss, getElement, setText, syncChildren,
} from "./dom.js";
import { NetworkMap } from "./map.js";

const STATUS_INTERVAL_MS = 500;
const HISTORY_INTERVAL_MS = 2500;
const WORST_SITE_COUNT = 50;

const main = document.querySelector("main");
let network = null;
let historyDueTime = 0;

async function loadNetwork() {
  const topology = await fetchJson("dashboard/topology");
  const sitesByIndex = topology.sites.map(([id, region, removed], index) => ({ id, region, removed, index }));
  const sites = sitesByIndex.filter((site) => !site.removed);
  const links = topology.links
    .map((link) => link.map((index) => sitesByIndex[index]))
    .filter(([a, b]) => !a.removed && !b.removed);
  return { ...topology, sitesByIndex, sites, map: new NetworkMap(sites, links) };
}

function showWalkState(label, alerts) {
  setText(getElement("walk-state"), label);
  getElement("walk-state").classList.toggle("running", label === "Running");
  syncChildren(getElement("alerts"), "p", alerts.filter(Boolean));
}

function showStatus(status) {
  setText(getElement("subtitle"), `${network.name} · ${network.base_model} · seen from ${status.site_id}`);
  const isPaused = status.pause_reason !== null;
  showWalkState(isPaused ? "Paused" : status.is_caught_up ? "Running" : "Catching up", [
    isPaused && `The walk is paused: ${status.pause_reason}`,
    status.required_sites.length && `Required sites: ${status.required_sites.join(", ")}`,
    status.trainer_error && `Trainer of this site: ${status.trainer_error}`,
    status.storage_error && `Storage of this site: ${status.storage_error}`,
  ]);
  const figures = {
    "Step": formatCount(status.step),
    "Published step": formatCount(status.published_step),
    "Holder": status.holder ?? "none",
    "Last commit": `${formatDuration(status.commit_age_s)} ago`,
    "Epoch": formatCount(status.epoch),
    "Reachable sites": `${status.reachable_count} / ${status.member_count}`,
  };
  syncChildren(getElement("figures"), "div", Object.entries(figures), (figure, [label, value]) => {
    if (!figure.firstChild) figure.append(createElement("dt", label), createElement("dd"));
    setText(figure.lastChild, value);
  });
  network.map.drawToken(status);
}

function showSites() {
  const filter = getElement("site-filter").value.trim().toLowerCase();
  const rows = network.sites
    .filter((site) => `${site.id} ${site.region}`.toLowerCase().includes(filter))
    .sort((a, b) => b.waitS - a.waitS || 0)
    .map((site) => [site.id, site.state, site.visit ? `${formatDuration(site.waitS)} ago` : "none recent"]);
  fillTable("sites", rows);
}

function showHistory({ ledger, versions, unreachable, untrainable }, status) {
  const computeAgeS = (item) => (ledger.walk_time_ms - item.walk_time_ms) / 1000 + status.commit_age_s;
  const states = new Map([
    ...untrainable.map((id) => [id, "not ready"]),
    ...unreachable.map((id) => [id, "unreachable"]),
  ]);
  for (const site of network.sites) {
    site.visit = ledger.last_visits[site.index];
    site.waitS = site.visit ? computeAgeS(site.visit) : Infinity;
    site.state = states.get(site.id) ?? "ready";
  }
  network.map.drawVisits();
  drawCurve(ledger.curve);
  showSites();
  fillTable("worst-sites", network.sites
    .filter((site) => site.visit?.held_out_loss != null)
    .sort((a, b) => b.visit.held_out_loss - a.visit.held_out_loss)
    .slice(0, WORST_SITE_COUNT)
    .map((site) => [site.id, site.region, formatLoss(site.visit.held_out_loss)]));
  fillTable("versions", versions.reverse().map((version) => [
    formatCount(version.step) + (version.is_best ? " (best)" : ""),
    version.weights_hash.slice(0, 12),
    formatLoss(version.held_out_loss),
  ]));
  fillTable("events", ledger.events.map((event) => [
    event.kind, event.epoch, network.sitesByIndex[event.author]?.id ?? "", formatDuration(computeAgeS(event)),
  ]));
}

async function refreshPage() {
  const status = await fetchJson("admin/status");
  if (network?.serial !== status.manifest_serial) {
    network = await loadNetwork();
    historyDueTime = 0;
  }
  showStatus(status);
  main.hidden = false;
  main.classList.remove("stale");
  if (performance.now() >= historyDueTime) {
    showHistory(await fetchJson("dashboard/history"), status);
    historyDueTime = performance.now() + HISTORY_INTERVAL_MS;
  }
}

async function pollNode() {
  try {
    if (!document.hidden) await refreshPage();
  } catch (error) {
    if (error.status === 401) {
      main.hidden = true;
      getElement("login").hidden = false;
      showWalkState("", []);
      setText(getElement("login-error"), hasApiKey() ? "The key is unknown." : "");
      return;
    }
    main.classList.add("stale");
    showWalkState("No connection", [`The node does not answer, so this page is out of date: ${error.message}`]);
  }
  setTimeout(pollNode, STATUS_INTERVAL_MS);
}

async function completePrompt() {
  const answer = getElement("answer");
  answer.replaceChildren();
  answer.className = "";
  getElement("complete").disabled = true;
  setText(getElement("answer-version"), "waiting; the first prompt loads the model");
  try {
    const chunks = streamCompletion({
      prompt: getElement("prompt").value,
      max_tokens: getElement("max-tokens").valueAsNumber,
      temperature: getElement("temperature").valueAsNumber,
    });
    for await (const chunk of chunks) {
      answer.append(chunk.choices[0].text);
      setText(getElement("answer-version"), `answered by step ${formatCount(chunk.step)}`);
    }
  } catch (error) {
    setText(getElement("answer-version"), "");
    answer.className = "error";
    answer.textContent = error.message;
  }
  getElement("complete").disabled = false;
}

getElement("site-filter").addEventListener("input", showSites);
getElement("prompt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  completePrompt();
});
getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  setApiKey(getElement("api-key").value.trim());
  event.target.reset();
  event.target.hidden = true;
  pollNode();
});
pollNode();
