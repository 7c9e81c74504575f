// The prompt box.

import { describeError, streamCompletion } from "./api.js";
import { formatCount, getElement, setText } from "./dom.js";

const UNCONFIRMED = "This site cannot confirm that its version is the newest. Its own may be older than other sites' versions.";

let controller = null;
let highestStep = 0;

// With `isLocal`, the site answers without a quorum's confirmation.
async function completePrompt(isLocal) {
  const [answer, version, message] = ["answer", "answer-version", "answer-error"].map(getElement);
  controller = new AbortController();
  answer.replaceChildren();
  setText(message, "");
  setText(version, "waiting for the first token");
  getElement("complete").disabled = getElement("complete-locally").hidden = true;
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
    if (!answer.textContent) setText(version, "");
  }
  getElement("complete").disabled = false;
  getElement("cancel").hidden = true;
}

getElement("cancel").addEventListener("click", () => controller.abort());
getElement("prompt-form").addEventListener("submit", (event) => {
  event.preventDefault();
  completePrompt(event.submitter?.id === "complete-locally");
});
