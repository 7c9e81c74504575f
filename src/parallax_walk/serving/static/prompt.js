// The prompt box.

import { describeError, streamCompletion } from "./api.js";
import { formatCount, getElement, setText } from "./dom.js";

const UNCONFIRMED = "This site cannot confirm that its version is the newest. Its own may be older than other sites' versions.";

let controller = null;
let highestStep = 0;
let hasNodeError = false;

// Removes the messages of failures that the node's recovery has outdated.
export function clearNodeErrors() {
  for (const id of ["download-error", "evaluation-error"]) setText(getElement(id), "");
  if (!hasNodeError) return;
  hasNodeError = false;
  setText(getElement("answer-error"), "");
  hideButton(getElement("complete-locally"));
}

// A hidden element cannot keep the focus.
function hideButton(button) {
  if (document.activeElement === button) getElement("complete").focus();
  button.hidden = true;
}

// With `isLocal`, the site answers without a quorum's confirmation.
async function completePrompt(isLocal) {
  const [answer, version, message] = ["answer", "answer-version", "answer-error"].map(getElement);
  controller = new AbortController();
  hasNodeError = false;
  answer.replaceChildren();
  setText(message, "");
  setText(version, "waiting for the first token");
  getElement("complete").ariaDisabled = "true";
  hideButton(getElement("complete-locally"));
  getElement("cancel").hidden = false;
  try {
    const parameters = {
      prompt: getElement("prompt").value,
      max_tokens: getElement("max-tokens").valueAsNumber,
      temperature: getElement("temperature").valueAsNumber,
      min_step: isLocal ? highestStep : null,
    };
    for await (const chunk of streamCompletion(parameters, controller.signal)) {
      highestStep = Math.max(highestStep, chunk.step);
      answer.append(chunk.choices[0].text);
      setText(version, `answered by step ${formatCount(chunk.step)}${isLocal ? ", unconfirmed" : ""}`);
    }
  } catch (error) {
    const isUnconfirmed = error.code === "version_unavailable" && !isLocal;
    const failure = `${answer.textContent ? "The answer is incomplete" : "No answer"}: ${describeError(error)}.`;
    setText(message, controller.signal.aborted ? "Cancelled." : isUnconfirmed ? UNCONFIRMED : failure);
    getElement("complete-locally").hidden = !isUnconfirmed;
    // A partial answer keeps the message that it is incomplete.
    hasNodeError = !answer.textContent && !controller.signal.aborted;
    if (!answer.textContent) setText(version, "");
  }
  getElement("complete").ariaDisabled = "false";
  hideButton(getElement("cancel"));
}

getElement("cancel").addEventListener("click", () => controller.abort());
getElement("prompt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (getElement("complete").ariaDisabled !== "true") completePrompt(event.submitter?.id === "complete-locally");
});
