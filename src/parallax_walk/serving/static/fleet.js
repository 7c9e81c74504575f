// The table of all members, which asks them only when its button is pressed.

import { describeError, fetchJson } from "./api.js";
import { fillTable, formatDuration, getElement, setText } from "./dom.js";

// Names the time of the rows, which stay while a later request runs or after it fails.
let rowsNotice = "";

getElement("ask-fleet").addEventListener("click", async () => {
  const state = getElement("fleet-state");
  setText(state, `Asking the sites…${rowsNotice}`);
  try {
    const sites = await fetchJson("admin/fleet");
    fillTable("fleet", sites.map((site) => [
      site.site_id,
      site.release ?? "-",
      site.update_age_s === null ? "none recent" : `${formatDuration(site.update_age_s)} ago`,
      site.spent_share === null ? "-" : `${(100 * site.spent_share).toFixed(1)}%`,
      site.certificate_expiry?.slice(0, 10) ?? "-",
      Object.values(site.problems).join("; "),
    ]));
    getElement("fleet").closest(".scroll").hidden = false;
    const problemCount = sites.filter((site) => Object.keys(site.problems).length).length;
    const time = new Date().toLocaleString();
    rowsNotice = ` The table is from ${time}.`;
    setText(state, `Sites with problems at ${time}: ${problemCount} of ${sites.length}.`);
  } catch (error) {
    setText(state, `The sites could not be asked: ${describeError(error)}.${rowsNotice}`);
  }
});
