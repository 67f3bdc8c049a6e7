// The server under test. SPLITPASS_LOGIN_BINARY names its program.

import { join, resolve } from "node:path";

import {
  createTemporaryDirectory,
  runCommand,
  startServer,
} from "../../../../sdk/test/support/processes.js";
import { runProgram } from "./programs.js";

export const APP_DIRECTORY = resolve(import.meta.dirname, "../..");
/** The working directory of `serve`, which finds its page from there. */
export const ROOT_DIRECTORY = resolve(APP_DIRECTORY, "../..");
export const SERVER_PROGRAM = resolve(
  ROOT_DIRECTORY,
  process.env.SPLITPASS_LOGIN_BINARY ?? "target/debug/splitpass-login",
);

/** Runs a command in `directory`, and rejects with its `code` and `stderr` unless it succeeds. */
export function runServerCommand(directory: string, ...args: string[]) {
  return runProgram(SERVER_PROGRAM, args, { cwd: directory });
}

export type Instance = Awaited<ReturnType<typeof startServer>>;

/** Runs `serve` with a wall clock that is `clockOffsetMs` ahead, and waits until it listens. */
export function startInstance(configPath: string, logDescriptor: number, clockOffsetMs = 0) {
  return startServer(SERVER_PROGRAM, ["serve", "--config", configPath], /Serving/, {
    cwd: ROOT_DIRECTORY,
    stdio: ["ignore", "pipe", logDescriptor],
    env: { ...process.env, ...(clockOffsetMs !== 0 && createClockEnvironment(clockOffsetMs)) },
  });
}

let clockLibrary: string | undefined;

function createClockEnvironment(offsetMs: number) {
  if (!clockLibrary) {
    clockLibrary = join(createTemporaryDirectory(), "shift-clock.so");
    runCommand(
      "cc",
      ["-shared", "-fPIC", "-o", clockLibrary, join(import.meta.dirname, "shift-clock.c")],
      {},
    );
  }
  return { LD_PRELOAD: clockLibrary, CLOCK_OFFSET_SECONDS: String(Math.round(offsetMs / 1000)) };
}
