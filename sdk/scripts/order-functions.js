// Usage: node order-functions.js MODULE
// Appends a name section under which `wasm-opt --reorder-functions-by-name` puts similar functions
// within gzip's window. Only names come from here, so no mistake can change what the module does.

import { appendFileSync, readFileSync } from "node:fs";

import { encodeCustomSection, encodeLeb128, prefixLength } from "./sections.js";

const CODE_SECTION_ID = 10;
const FUNCTION_NAMES_ID = 1;
const GRAM_BYTES = 6;
const WINDOW_BYTES = 30_000;

function readFunctionBodies(bytes) {
  let offset = 8;
  const readLeb128 = (byte = bytes[offset++]) =>
    byte < 128 ? byte : (byte & 127) + 128 * readLeb128();
  const readItem = (length = readLeb128()) => bytes.subarray(offset, (offset += length));
  while (bytes[offset++] !== CODE_SECTION_ID) readItem();
  readLeb128();
  return Array.from({ length: readLeb128() }, () => readItem());
}

/** Repeatedly takes the function that shares the most, and the rarest, substrings with the window. */
function orderBySimilarity(bodies) {
  const gramsByText = new Map();
  const functions = bodies.map((body, index) => ({ index, body, grams: new Set(), score: 0 }));
  for (const item of functions) {
    for (let offset = 0; offset + GRAM_BYTES <= item.body.length; offset++) {
      const text = item.body.toString("latin1", offset, offset + GRAM_BYTES);
      if (!gramsByText.has(text)) gramsByText.set(text, { users: new Set(), windowCount: 0 });
      item.grams.add(gramsByText.get(text));
      gramsByText.get(text).users.add(item);
    }
  }
  let [windowStart, windowBytes] = [0, 0];
  const changeWindow = ({ body, grams }, sign) => {
    windowBytes += sign * body.length;
    for (const gram of grams) {
      const isChanged = gram.windowCount === 0 || gram.windowCount + sign === 0;
      gram.windowCount += sign;
      if (isChanged) for (const user of gram.users) user.score += sign / Math.sqrt(gram.users.size);
    }
  };
  const getDensity = ({ score, grams }) => score / (grams.size + 10);
  const order = [];
  while (functions.length > 0) {
    const best = functions.reduce((a, b) => (getDensity(b) > getDensity(a) ? b : a));
    order.push(...functions.splice(functions.indexOf(best), 1));
    changeWindow(best, 1);
    while (windowBytes > WINDOW_BYTES) changeWindow(order[windowStart++], -1);
  }
  return order.map(({ index }) => index);
}

const path = process.argv[2];
const bytes = readFileSync(path);
const imports = WebAssembly.Module.imports(new WebAssembly.Module(bytes));
const firstIndex = imports.filter(({ kind }) => kind === "function").length;
const order = orderBySimilarity(readFunctionBodies(bytes));
const names = order.map((_, index) => {
  const name = `f${String(order.indexOf(index)).padStart(6, "0")}`;
  return Buffer.concat([encodeLeb128(firstIndex + index), prefixLength(name)]);
});
const nameMap = Buffer.concat([encodeLeb128(names.length), ...names]);
const content = Buffer.concat([Buffer.of(FUNCTION_NAMES_ID), prefixLength(nameMap)]);
appendFileSync(path, encodeCustomSection("name", content));
