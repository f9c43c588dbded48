// A cluster of many small feeders, whose aggregators speak TLS, run by `nordlicht up`.

import { execFileSync, spawn } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:net";
import { availableParallelism, tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const COUNTS = { gateway: 3, aggregator: 2, controller: 2, relay: 2, coordinator: 3 };
/** With a page open, 2,400 feeders take two whole cores. */
export const FEEDERS = Number(process.env.FEEDERS ?? (availableParallelism() >= 4 ? 2400 : 240));
const EACH = FEEDERS > 1000 ? 5 : 10;
const FLEET = `[fleet]\nregions = 12\nfeeders = ${FEEDERS}\ndevices = ${FEEDERS * EACH}\n`;
const GRID =
  "[[grid]]\nat = 3\nuntil = 9\nhz = 49.85\n[[grid]]\nat = 15\nuntil = 25\nswing = { hz = 0.2, period_s = 5 }\n";

const binary = resolve(process.env.NORDLICHT ?? "../../../target/debug/nordlicht");
const dir = mkdtempSync(join(tmpdir(), "nordlicht-console-"));
let up;

export const run = (...args) =>
  execFileSync(binary, [...args, "--dir", join(dir, "cluster")], { stdio: "pipe" })
    .toString()
    .trim();
export const status = () => JSON.parse(run("status", "--json"));

/** Below the range that the kernel hands out by itself. */
async function freePorts(count) {
  const ports = new Set();
  while (ports.size < count) {
    const port = 10_000 + Math.floor(Math.random() * 20_000);
    const both = [createServer().listen(port, "127.0.0.1"), createSocket("udp4").bind(port, "127.0.0.1")];
    const bound = await Promise.allSettled(both.map((socket) => once(socket, "listening")));
    if (bound.every(({ status }) => status === "fulfilled")) ports.add(port);
    for (const socket of both) socket.close();
  }
  return [...ports];
}

/** Returns the first aggregator's URL. */
export async function start() {
  const ports = await freePorts(24);
  const nodes = Object.entries(COUNTS).flatMap(([role, count]) =>
    Array.from({ length: count }, (_, index) => {
      const port = ports.pop();
      const lines = ["[[node]]", `id = "${role}:${index}"`, `peer = "127.0.0.1:${ports.pop()}"`];
      if (!role.startsWith("co")) lines.push(`public = "127.0.0.1:${port}"`);
      // Only an address that is not loopback gets TLS.
      if (role === "aggregator") lines.push(`listen = "0.0.0.0:${port}"`);
      return lines.join("\n");
    }),
  );
  writeFileSync(join(dir, "cluster.toml"), FLEET + nodes.join("\n"));
  run("init", join(dir, "cluster.toml"));
  const counts = Object.entries(COUNTS).map(([role, count]) => `${role}s = ${count}\n`);
  const sizes = `sizes = [{ feeders = [${[...Array(FEEDERS - 1).keys()]}], devices = ${EACH} }]\n`;
  const scenario = `seed = 1\nduration_s = 30\n[cluster]\n${counts.join("")}${FLEET}${sizes}${GRID}`;
  writeFileSync(join(dir, "cluster", "fleet.toml"), scenario);
  up = spawn(binary, ["up", "--dir", join(dir, "cluster")], { stdio: ["ignore", "ignore", "inherit"] });
  for (const deadline = Date.now() + 60_000; ; await sleep(200)) {
    try {
      return `https://${status().nodes.find((node) => node.role === "aggregator").public}`;
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

export async function stop() {
  if (up?.kill("SIGINT")) await once(up, "exit");
  rmSync(dir, { recursive: true });
}

/** Runs `body` while the nodes that `which` picks are stopped. */
export async function whilePaused(which, body) {
  const pids = status()
    .nodes.filter(which)
    .map((node) => node.pid);
  for (const pid of pids) process.kill(pid, "SIGSTOP");
  try {
    await body();
  } finally {
    for (const pid of pids) process.kill(pid, "SIGCONT");
  }
}
