// Runs the event sequences that the Java client passes too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { EndpointHealth } from "../clients/typescript/src/endpoint-health.js";

/** Returns the event's result, or the empty string if it has none. */
function applyEvent(words: string[], getEndpoint: (name: string) => EndpointHealth): string {
  const [millis, name = "", event, argument = ""] = words;
  const [health, nowMillis] = [getEndpoint(name), Number(millis)];
  if (event === "send") health.recordSend(nowMillis);
  else if (event === "reply") health.recordReply(argument === "degraded", nowMillis);
  else if (event === "progress") health.recordProgress(nowMillis);
  else if (event === "round-trip") health.recordRoundTrip(Number(argument));
  else if (event === "failure") health.recordFailure(nowMillis);
  else if (event === "move")
    return health.shouldMoveRequestsTo(getEndpoint(argument)) ? "MOVE" : "STAY";
  else {
    assert.equal(event, "poll");
    const action = health.pollAction(Number(argument), nowMillis);
    if (action === "PROBE") health.recordProbe(nowMillis);
    else if (action === "RECONNECT") health.recordFailure(nowMillis);
    return action;
  }
  return "";
}

for (const sequence of readFileSync("clients/endpoint-health.txt", "utf8").split("\n\n").slice(1)) {
  const [title = "", ...lines] = sequence.trim().split("\n");
  test(title.slice("# ".length), () => {
    const endpoints = new Map<string, EndpointHealth>();
    const getEndpoint = (name: string) => {
      const health = endpoints.get(name) ?? new EndpointHealth();
      endpoints.set(name, health);
      return health;
    };
    for (const line of lines) {
      const event = line.slice(0, line.indexOf(" -> "));
      const words = event.split(" ");
      const result = applyEvent(words, getEndpoint);
      assert.equal(`${event} -> ${getEndpoint(words[1] ?? "").state} ${result}`.trim(), line);
    }
  });
}
