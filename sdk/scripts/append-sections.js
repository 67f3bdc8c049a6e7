// Usage: node append-sections.js MODULE FILE...
// Appends each file to a WebAssembly module, as a custom section with the file's base name.

import { appendFileSync, readFileSync } from "node:fs";
import { parse } from "node:path";

import { encodeCustomSection } from "./sections.js";

const [modulePath, ...paths] = process.argv.slice(2);
for (const path of paths) {
  appendFileSync(modulePath, encodeCustomSection(parse(path).name, readFileSync(path)));
}
