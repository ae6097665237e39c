import { execFile } from "node:child_process";
import { promisify } from "node:util";

/** Returns the standard output, or throws if the exit code is not 0. Paths are from the root. */
export async function runCommand(command: string, ...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(command, commandArguments)).stdout;
}

export function runCedartx(...commandArguments: string[]): Promise<string> {
  return runCommand("bin/cedartx", ...commandArguments);
}
