/** A ledger under `kedge dev`, and further tellers of it. */

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import process from "node:process";
import { createInterface } from "node:readline";

const running = new Set();

export function kedge(...words) {
  return execFileSync(process.env.KEDGE, words, { encoding: "utf8" }).trim();
}

export async function startLedger() {
  const small = ["--set", "block.interval_ms=50", "--set", "store.log_segment_bytes=1048576"];
  await start("stdout", "dev", "--custodial", "--credit", "--accounts", "100", "--balance", String(2n ** 55n), "--proof-ms", "5", ...small);
  const { url, token } = JSON.parse(readFileSync(".kedge/dev/teller.json", "utf8"));
  return { url, token };
}

export async function startTeller(...flags) {
  const { child, line } = await start("stderr", "teller", "--listen", "127.0.0.1:0", "--threads", "2", ...flags);
  return { url: line.match(/https?:\/\/[\d.:]+/)[0], kill: () => child.kill("SIGKILL") };
}

export async function stopAll() {
  await Promise.all([...running].map((child) => child.kill() && once(child, "exit")));
}

/** Runs `kedge`, and waits for its first line on `stream`. */
async function start(stream, ...words) {
  const child = spawn(process.env.KEDGE, words, { stdio: ["ignore", "pipe", "pipe"] });
  child.stderr.pipe(process.stderr);
  running.add(child);
  child.on("exit", () => running.delete(child));
  for await (const line of createInterface(child[stream])) {
    return { child, line };
  }
  throw new Error(`kedge ${words[0]} did not start`);
}
