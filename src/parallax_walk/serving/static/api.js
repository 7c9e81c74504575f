// Calls the node's API. The key is kept for the lifetime of the tab.

const KEY_ITEM = "parallax-api-key";
const POLL_TIMEOUT_MS = 20000;

export const hasApiKey = () => sessionStorage.getItem(KEY_ITEM) !== null;
export const setApiKey = (apiKey) => sessionStorage.setItem(KEY_ITEM, apiKey);

// `status` and `code` are those of the node's response. A proxy's response has no `code`.
export class ApiError extends Error {
  constructor({ message, code }, status) {
    super(message);
    Object.assign(this, { code, status });
  }
}

export function describeError(error) {
  if (error instanceof ApiError) return error.message;
  return error.name === "TimeoutError" ? "the node did not answer in time" : "the connection to the node failed";
}

async function sendRequest(path, options) {
  const headers = { "Content-Type": "application/json" };
  if (hasApiKey()) headers.Authorization = `Bearer ${sessionStorage.getItem(KEY_ITEM)}`;
  const response = await fetch(path, { ...options, headers });
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  const fields = body?.error?.message ? body.error : { message: `HTTP status ${response.status}` };
  throw new ApiError(fields, response.status);
}

export async function fetchJson(path, method = "GET") {
  return (await sendRequest(path, { method, signal: AbortSignal.timeout(POLL_TIMEOUT_MS) })).json();
}

// A link cannot send the key, so the file passes through a blob.
export async function downloadFile(path) {
  const response = await sendRequest(path);
  const [, download] = response.headers.get("Content-Disposition").match(/filename="(.*)"/);
  const href = URL.createObjectURL(await response.blob());
  Object.assign(document.createElement("a"), { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60000);
}

export async function* streamCompletion(parameters, signal) {
  const body = JSON.stringify({ ...parameters, stream: true });
  const response = await sendRequest("v1/completions", { method: "POST", body, signal });
  const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
  let buffer = "";
  for (let read = await reader.read(); !read.done; read = await reader.read()) {
    const events = (buffer + read.value).split("\n\n");
    buffer = events.pop();
    for (const event of events) {
      if (event === "data: [DONE]") return;
      const chunk = JSON.parse(event.slice("data: ".length));
      if (chunk.error) throw new ApiError(chunk.error);
      yield chunk;
    }
  }
  throw new Error("the stream ended early");
}
