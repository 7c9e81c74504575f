// Calls the node's API. The key is kept for the lifetime of the tab.

const KEY_ITEM = "parallax-api-key";
const POLL_TIMEOUT_MS = 10000;

export const hasApiKey = () => sessionStorage.getItem(KEY_ITEM) !== null;
export const setApiKey = (apiKey) => sessionStorage.setItem(KEY_ITEM, apiKey);

async function sendRequest(path, options) {
  const headers = { "Content-Type": "application/json" };
  if (hasApiKey()) headers.Authorization = `Bearer ${sessionStorage.getItem(KEY_ITEM)}`;
  const response = await fetch(path, { ...options, headers });
  if (response.ok) return response;
  const { error } = await response.json();
  throw Object.assign(new Error(error.message), { status: response.status });
}

export async function fetchJson(path) {
  return (await sendRequest(path, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS) })).json();
}

export async function* streamCompletion(parameters) {
  const body = JSON.stringify({ ...parameters, stream: true });
  const response = await sendRequest("v1/completions", { method: "POST", body });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let buffer = "";
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    const events = (buffer + read.value).split("\n\n");
    buffer = events.pop();
    for (const event of events) {
      if (event === "data: [DONE]") return;
      const chunk = JSON.parse(event.slice("data: ".length));
      if (chunk.error) throw new Error(chunk.error.message);
      yield chunk;
    }
  }
  throw new Error("the connection closed before the answer was complete");
}
