import { showAge, showProblem, showReport } from "./view.js";

const POLL_INTERVAL_MILLIS = 1000;
const REQUEST_TIMEOUT_MILLIS = 20_000;
/** A node answers within its report's timeout, which this extends for the network. */
const REPLY_MARGIN_MILLIS = 1000;

const form = document.getElementById("token-form");
// The token lives only in this variable.
let headers = {};
let overdueMillis = REQUEST_TIMEOUT_MILLIS;

form.addEventListener("submit", (event) => {
  event.preventDefault();
  headers = { authorization: `Bearer ${form.elements.token.value.trim()}` };
  form.reset();
  form.hidden = true;
  pollReport();
});

async function pollReport() {
  const overdueTimer = setTimeout(showProblem, overdueMillis, "This node does not answer.");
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
    else if (!body.diagnosis) showProblem("This node has not joined a cluster yet.");
    else showReport(body);
    if (response.ok) overdueMillis = body.timeoutMillis + REPLY_MARGIN_MILLIS;
  } catch (error) {
    showProblem(`This node does not answer: ${error.message}.`);
  } finally {
    clearTimeout(overdueTimer);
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

setInterval(showAge, POLL_INTERVAL_MILLIS);
pollReport();
