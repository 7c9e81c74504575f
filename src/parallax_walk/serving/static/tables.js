// The tables of sites, versions and events.

import { describeError, downloadFile } from "./api.js";
import { createElement, fillTable, formatCount, formatDuration, formatLoss, getElement, setText, syncChildren } from "./dom.js";
import { isCutOff } from "./status.js";

const WORST_SITE_COUNT = 50;
const EVENT_NAMES = { regenerate: "token lost at", start: "walk started by", manifest: "new manifest applied by", run: "new run started by", rollback: "rollback by", recover: "recovery by" };

const formatAge = ([seconds, isLowerBound]) => `${isLowerBound ? "≥ " : ""}${formatDuration(seconds)}`;

// Sets `state`, `visit`, `waitS` and `waitText` of each site.
export function updateSites(sites, { ledger, ages, unreachable, untrainable }, status) {
  const states = new Map([
    ...untrainable.map((id) => [id, "not ready"]),
    ...unreachable.map((id) => [id, isCutOff(status) ? "unknown" : "unreachable"]),
  ]);
  for (const site of sites) {
    site.visit = ledger.last_visits[site.index];
    site.waitS = site.visit ? ages[site.visit.slot][0] : Infinity;
    site.state = states.get(site.id) ?? "ready";
    // A newer visit can be in a slot that this site lacks.
    if (isCutOff(status) || ledger.newest_missing_slot > (site.visit?.slot ?? 0)) site.waitText = "unknown";
    else if (!site.visit) site.waitText = "none recent";
    else site.waitText = `${formatAge(ages[site.visit.slot])} ago`;
  }
}

export function showSites(sites) {
  const filter = getElement("site-filter").value.trim().toLowerCase();
  fillTable("sites", sites
    .filter((site) => `${site.id} ${site.region}`.toLowerCase().includes(filter))
    .sort((a, b) => b.waitS - a.waitS || 0)
    .map((site) => [site.id, site.state, site.waitText]));
}

export function showTables(network, { ledger, ages, versions }, status) {
  showSites(network.sites);
  const sitesWithLoss = network.sites.filter((site) => site.visit?.held_out_loss != null);
  getElement("worst-sites").closest(".card").hidden = sitesWithLoss.length === 0;
  fillTable("worst-sites", sitesWithLoss
    .sort((a, b) => b.visit.held_out_loss - a.visit.held_out_loss)
    .slice(0, WORST_SITE_COUNT)
    .map((site) => [site.id, site.region, formatLoss(site.visit.held_out_loss)]));
  // Each row stays with its version, so that a new version does not change what a focused button downloads.
  const rows = new Map([...getElement("versions").children].map((row) => [Number(row.dataset.step), row]));
  getElement("versions").closest("table").classList.toggle("one-run", versions.every((version) => version.run === 1));
  for (const version of versions) {
    const row = rows.get(version.step) ?? insertVersionRow(version.step);
    rows.delete(version.step);
    const error = version.loss_error ? ` \u00b1${version.loss_error.toFixed(2)}` : "";
    const accuracy = version.accuracy == null ? "" : `, ${(100 * version.accuracy).toFixed(1)}% exact`;
    const loss = version.held_out_loss === null && version.distance != null
      ? `close to ${formatCount(version.compared_step)}`
      : formatLoss(version.held_out_loss) + error + accuracy + (version.is_best ? " (best)" : "");
    row.classList.toggle("earlier-run", version.run !== ledger.run);
    [formatCount(version.step), version.run ?? "-", version.weights_hash.slice(0, 8), loss].forEach((text, index) => setText(row.cells[index], text));
  }
  for (const row of rows.values()) row.remove();
  getElement("held").closest(".card").hidden = status.held_versions.length === 0;
  fillTable("held", status.held_versions.toReversed().map((held) => [formatCount(held.step), held.reason]));
  fillTable("events", ledger.events.map((event) => [
    formatCount(event.step),
    `${EVENT_NAMES[event.kind]} ${network.sitesByIndex[event.site]?.id ?? "an unknown site"}`,
    formatAge(ages[event.slot]),
  ]));
}

function insertVersionRow(step) {
  const table = getElement("versions");
  const row = table.insertRow([...table.rows].filter((other) => Number(other.dataset.step) > step).length);
  row.dataset.step = step;
  syncChildren(row, "td", ["", "", "", "", ""]);
  const button = row.lastChild.appendChild(createElement("button", "Download"));
  button.addEventListener("click", async () => {
    if (button.ariaDisabled === "true") return;
    button.ariaDisabled = "true";
    setText(getElement("download-error"), "");
    await downloadFile(`v1/versions/${step}/adapter.zip`).catch((error) => {
      setText(getElement("download-error"), `The download failed: ${describeError(error)}.`);
    });
    button.ariaDisabled = "false";
  });
  return row;
}
