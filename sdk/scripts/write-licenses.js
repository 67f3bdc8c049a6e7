// Writes dist/THIRD-PARTY-LICENSES: the notices of the crates and the data in the WebAssembly module.

import { execFileSync } from "node:child_process";
import { existsSync, readdirSync, readFileSync, writeFileSync } from "node:fs";
import { dirname, join } from "node:path";

const TARGET = "wasm32-unknown-unknown";
const runCargo = (line) =>
  execFileSync("cargo", line.split(" "), { encoding: "utf8", maxBuffer: Infinity });

const { packages } = JSON.parse(
  runCargo(`metadata --format-version 1 --filter-platform ${TARGET}`),
);
const tree = runCargo(
  `tree --package splitpass-wasm --package splitpass-wasm-argon2 --target ${TARGET} --edges normal,no-proc-macro --prefix none`,
);
const linkedNames = new Set(tree.split("\n").map((line) => line.split(" ", 2).join(" ")));

/** Returns a crate's licence texts. Of a crate that offers it, the package takes Apache-2.0. */
function readNotices({ name, license, manifest_path: manifestPath, source }) {
  // The project's own crates keep others' data, with its licence, in `data`.
  const directory = join(dirname(manifestPath), source ? "" : "data");
  if (source && !license.includes("AND") && /Apache-2\.0(?! WITH)/.test(license)) {
    return ["See LICENSE-APACHE.\n"];
  }
  const texts = (existsSync(directory) ? readdirSync(directory) : [])
    .filter((fileName) => /^LICEN[CS]E/.test(fileName) && !fileName.includes("APACHE"))
    .map((fileName) => readFileSync(join(directory, fileName), "utf8"));
  if (source && texts.length === 0) throw new Error(`the crate ${name} has no licence file`);
  return texts;
}

const namesByNotice = new Map();
for (const crate of packages.filter(({ name, version }) =>
  linkedNames.has(`${name} v${version}`),
)) {
  for (const text of readNotices(crate)) {
    namesByNotice.set(text, [...(namesByNotice.get(text) ?? []), crate.name]);
  }
}
const sections = [...namesByNotice].map(([text, names]) => `# ${names.join(", ")}\n\n${text}`);
writeFileSync(join(import.meta.dirname, "../dist/THIRD-PARTY-LICENSES"), sections.join("\n"));
