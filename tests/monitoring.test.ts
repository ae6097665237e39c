import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { parse } from "yaml";
import { fetchText } from "./cluster.js";
import { runCommand } from "./commands.js";

const readText = (path: string) => readFileSync(path, "utf8");
const rules = (
  parse(readText("deploy/prometheus/alerts.yml")) as {
    groups: { rules: { alert: string; expr: string }[] }[];
  }
).groups.flatMap((group) => group.rules);
const queries = (
  JSON.parse(readText("deploy/grafana/cedartx.json")) as {
    panels: { targets: { expr: string }[] }[];
  }
).panels.flatMap((panel) => panel.targets.map((target) => target.expr));
const manual = readText("docs/monitoring.md");
const metrics = await fetchText(0, "/metrics");

test("promtool accepts the metrics, the rules and the dashboard's queries", (context) => {
  const ownMetrics = metrics.split("\n").filter((line) => line.includes("cedartx_"));
  execFileSync("promtool", ["check", "metrics"], { input: `${ownMetrics.join("\n")}\n` });

  const directory = mkdtempSync(join(tmpdir(), "cedartx-rules-"));
  context.after(() => {
    rmSync(directory, { recursive: true });
  });
  const queryRules = queries.map((query, index) => ({
    record: `query_${index}`,
    expr: query.replaceAll("$__rate_interval", "1m"),
  }));
  writeFileSync(
    join(directory, "queries.yml"),
    JSON.stringify({ groups: [{ name: "dashboard", rules: queryRules }] }),
  );
  execFileSync("promtool", [
    "check",
    "rules",
    "deploy/prometheus/alerts.yml",
    join(directory, "queries.yml"),
  ]);
  execFileSync("promtool", [
    "check",
    "config",
    "--syntax-only",
    "deploy/prometheus/prometheus.yml",
  ]);
});

test("every alert fires for its fault, and has instructions", async () => {
  await runCommand("promtool", "test", "rules", "tests/alerts.test.yml");
  for (const { alert } of rules) {
    assert.ok(readText("tests/alerts.test.yml").includes(alert), `${alert} has no test`);
    assert.ok(manual.includes(`| \`${alert}\``), `${alert} is not in docs/monitoring.md`);
  }
});

test("a node exports every metric and label value that a rule or a query names", () => {
  const series = metrics.split("\n").filter((line) => !line.startsWith("#"));
  const expressions = [...rules.map((rule) => rule.expr), ...queries].join("\n");
  const selectors = [...expressions.matchAll(/\b((?:cedartx|jvm|process)_\w+)(?:\{([^}]*)\})?/g)];
  assert.ok(selectors.length > rules.length + queries.length / 2);
  for (const [selector, name = "", matchers = ""] of selectors) {
    // ContinuousBackupTest reads this one from the backup process.
    if (name === "cedartx_backup_restorable_end_seconds") continue;
    const lines = series.filter((line) => line.split(/[{ ]/)[0] === name);
    assert.notEqual(lines.length, 0, `${selector} does not exist`);
    for (const [, label = "", values = ""] of matchers.matchAll(/\b(?!job)(\w+)=~?"([^"]*)"/g)) {
      for (const value of values.split("|")) {
        assert.ok(
          lines.some((line) => line.includes(`${label}="${value}"`)),
          `${name} has no ${label}="${value}"`,
        );
      }
    }
  }
});

test("docs/monitoring.md lists every metric", () => {
  for (const [, name = ""] of metrics.matchAll(/^# TYPE (cedartx_\w+)/gm)) {
    assert.ok(manual.includes(`\`${name}\``), `${name} is not in docs/monitoring.md`);
  }
});
