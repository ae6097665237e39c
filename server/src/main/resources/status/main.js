import { showProblem, showReport } from "./view.js";

const POLL_INTERVAL_MILLIS = 2000;
const REQUEST_TIMEOUT_MILLIS = 10_000;

const form = document.getElementById("token-form");
// The token lives only in this variable.
let headers = {};

form.addEventListener("submit", (event) => {
  event.preventDefault();
  headers = { authorization: `Bearer ${form.elements.token.value.trim()}` };
  form.reset();
  form.hidden = true;
  pollReport();
});

async function pollReport() {
  try {
    const response = await fetch("../status.json", {
      headers,
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
    });
    if (response.status === 401 || response.status === 403) {
      requestToken(response.status === 401 ? "is unknown or revoked" : "lacks the right to read");
      return;
    }
    const body = await response.json();
    if (!response.ok) showProblem(`${body.error}: ${body.message}`);
    else if (body.map.shards.length === 0) showProblem("This node has not joined a cluster yet.");
    else showReport(body);
  } catch (error) {
    showProblem(`No data from this node: ${error.message}. Retrying; every node serves this page.`);
  }
  setTimeout(pollReport, POLL_INTERVAL_MILLIS);
}

function requestToken(refusalReason) {
  if (location.protocol !== "https:") {
    showProblem(`This node requires TLS. Open https://${location.host}/status/`);
    return;
  }
  showProblem(
    headers.authorization ? `The token ${refusalReason}.` : "This node requires a token.",
  );
  form.hidden = false;
}

pollReport();
