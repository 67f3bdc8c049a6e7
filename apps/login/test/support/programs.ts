import { execFile } from "node:child_process";
import { promisify } from "node:util";

/**
 * Runs a program, and rejects with its `stderr` unless it exits with status 0. The browsers' proxies
 * and the SMTP server run in this process, so a synchronous call would stall every concurrent test.
 */
export const runProgram = promisify(execFile);
