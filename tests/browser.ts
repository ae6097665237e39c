import { isDeepStrictEqual } from "node:util";
import { chromium, type Browser, type Page } from "playwright-core";
import { runCommand, waitUntil } from "./commands.js";

const BROWSER_ARGUMENTS = [
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
];

export async function launchBrowser(): Promise<Browser> {
  const executablePath =
    process.env.CHROMIUM ?? (await runCommand("sh", "-c", "command -v chromium")).trim();
  return chromium.launch({ executablePath, args: BROWSER_ARGUMENTS });
}

export async function waitForText(
  page: Page,
  selector: string,
  hasText: RegExp | string,
): Promise<void> {
  await page.locator(selector, { hasText }).first().waitFor();
}

export async function submitToken(page: Page, token: string): Promise<void> {
  await page.getByLabel("Token").fill(token);
  await page.getByRole("button", { name: "Show status" }).click();
}

export async function waitForSameProblems(
  page: Page,
  getStatusText: () => Promise<string>,
): Promise<void> {
  await waitUntil("the page has the problems of the status command", async () => {
    const { problems } = JSON.parse(await getStatusText()) as { problems: string[] };
    return isDeepStrictEqual(await page.locator("#problems li").allTextContents(), problems);
  });
}
