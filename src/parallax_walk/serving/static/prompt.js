// The prompt box.

import { ApiError, describeError, streamCompletion } from "./api.js";
import { formatCount, getElement, setText } from "./dom.js";

const UNCONFIRMED = "This site cannot confirm that its version is the newest. Its own may be older than other sites' versions.";

let controller = null;
let stepItem = null;
let hasNodeError = false;

// The highest step that has answered is kept for each consortium, across reloads and tabs.
export function setConsortium(genesisHash) {
  stepItem = `parallax-min-step-${genesisHash}`;
}

const readHighestStep = () => Number(localStorage.getItem(stepItem));

// Throws if `step` is below the highest step, which another tab can raise during the request.
function recordStep(step) {
  const highestStep = readHighestStep();
  if (step < highestStep) {
    throw new ApiError({ message: `the site answered from step ${formatCount(step)}, and you have seen step ${formatCount(highestStep)}` });
  }
  localStorage.setItem(stepItem, step);
}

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
      min_step: isLocal ? readHighestStep() : null,
    };
    let isRecorded = false;
    for await (const chunk of streamCompletion(parameters, controller.signal)) {
      if (!isRecorded) recordStep(chunk.step);
      isRecorded = true;
      answer.append(chunk.choices[0].text);
      setText(version, `answered by step ${formatCount(chunk.step)}${isLocal ? ", unconfirmed" : ""}`);
    }
  } catch (error) {
    // The node advises `min_step` only if the missing confirmation is the sole cause.
    const isUnconfirmed = error.code === "version_unavailable" && error.message.includes("min_step") && !isLocal;
    const failure = `${answer.textContent ? "The answer is incomplete" : "No answer"}: ${describeError(error)}.`;
    setText(message, controller.signal.aborted ? "Cancelled." : isUnconfirmed ? UNCONFIRMED : failure);
    getElement("complete-locally").hidden = !isUnconfirmed;
    // A partial answer keeps the message that it is incomplete.
    hasNodeError = !answer.textContent && !controller.signal.aborted;
    if (!answer.textContent) setText(version, "");
  }
  // Ends the generation of an answer that was not accepted.
  controller.abort();
  getElement("complete").ariaDisabled = "false";
  hideButton(getElement("cancel"));
}

getElement("cancel").addEventListener("click", () => controller.abort());
getElement("prompt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  if (getElement("complete").ariaDisabled !== "true") completePrompt(event.submitter?.id === "complete-locally");
});
