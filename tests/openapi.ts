import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Ajv2020 } from "ajv/dist/2020.js";
import { parse } from "yaml";

interface Operation {
  responses: Record<string, { $ref?: string } | undefined>;
}

export const description = parse(readFileSync("docs/openapi.yaml", "utf8")) as {
  paths: Record<string, Record<string, Operation | undefined>>;
};
const ajv = new Ajv2020({ strict: false, validateFormats: false }).addSchema(description, "api");

function checkJson(pointer: string, text: string): void {
  const valid = ajv.validate(`api${pointer}/content/application~1json/schema`, JSON.parse(text));
  assert.ok(valid, `${text.slice(0, 300)} violates ${pointer}: ${ajv.errorsText()}`);
}

/** Throws unless docs/openapi.yaml describes a response, and its request if that was accepted. */
export function checkExchange(
  url: string,
  request: RequestInit,
  code: number,
  responseText: string,
): void {
  const { pathname } = new URL(url);
  const method = (request.method ?? "GET").toLowerCase();
  const path = Object.keys(description.paths).find((template) =>
    new RegExp(`^${template.replace(/\{\w+\}/g, "[^/]+")}$`).test(pathname),
  );
  const operation = path && description.paths[path]?.[method];
  assert.ok(operation, `${method} ${pathname} is not described`);
  const pointer = `#/paths/${encodeURIComponent(path.replaceAll("/", "~1"))}/${method}`;
  const responseName = code in operation.responses ? String(code) : "default";
  checkJson(
    operation.responses[responseName]?.$ref ?? `${pointer}/responses/${responseName}`,
    responseText,
  );
  if (typeof request.body === "string" && code === 200)
    checkJson(`${pointer}/requestBody`, request.body);
}
